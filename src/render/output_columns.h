#pragma once

#include <string>
#include <string_view>

#include "model/settings.h"

// The names of the decision columns that `apply` and the exported SQL produce.
namespace exactsplit {

// Only with strata. Text: the row's stratum.
inline constexpr std::string_view kStratumColumn = "stratum";
// An integer: the id of the row's leaf.
inline constexpr std::string_view kLeafColumn = "leaf";
// Text: that leaf's treatment.
inline constexpr std::string_view kTreatmentColumn = "treatment";

// A boolean: whether `cutoff` selects the row.
inline std::string get_cutoff_column(const CutoffSettings& cutoff) { return "cutoff_" + cutoff.name; }

// Only for the objective `uplift`. Text: the treatment for which `cutoff` selects the row, or null if it does not.
inline std::string get_cutoff_treatment_column(const CutoffSettings& cutoff) { return "treatment_" + cutoff.name; }

// These two are only in the output of `apply --reasons`. Text: the rule of the row's leaf.
inline constexpr std::string_view kReasonColumn = "reason";
// Text: why `cutoff` selects the row or does not.
inline std::string get_cutoff_reason_column(const CutoffSettings& cutoff) { return "reason_" + cutoff.name; }

}  // namespace exactsplit
