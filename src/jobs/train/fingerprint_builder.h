#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <vector>

#include "counting/fingerprint.h"
#include "model/policy.h"
#include "shard/column_sums.h"
#include "step/step.h"

namespace exactsplit {

// Builds a job's data fingerprint (docs/fingerprint.md) from decisions. Version 2 shares the reads of the first pass.
// Version 1, and a job without a pass, take a step of their own. Not thread-safe.
class FingerprintBuilder {
 public:
  // `source` and `manifest` must outlive the builder. `stratum_counts` has the class counts of each stratum, and
  // `stratum_sums` their sums, if the job has any.
  FingerprintBuilder(const BinSource& source, const Manifest& manifest, std::span<const ClassCounts> stratum_counts,
                     std::span<const SumVector> stratum_sums = {});

  // Returns what the next pass must sum its features with, or null.
  [[nodiscard]] const ColumnSums* get_column_sums() const { return column_sums_ ? &*column_sums_ : nullptr; }
  // Returns that `pass` with tiles for the columns that are no features. Any other pass, or null, is unchanged.
  [[nodiscard]] std::unique_ptr<Step> extend_pass(std::unique_ptr<Step> pass);
  // Returns the step that completes the fingerprint, or null if a pass has.
  [[nodiscard]] std::unique_ptr<Step> create_step(double progress);
  // Takes the decision of the last created step, and ignores it unless that has completed the fingerprint.
  void apply_decision(const ResultEntries& decision);

  // Sets the outcome's `details` of the complete fingerprint.
  void write_details(nlohmann::json& details) const;

 private:
  enum class State { kIncomplete, kAwaitingDecision, kComplete };

  // Returns the job's columns in the order in which their reads merge best.
  [[nodiscard]] std::vector<const ManifestColumn*> list_columns(bool includes_features) const;

  const BinSource& source_;
  const Manifest& manifest_;
  uint32_t version_;
  State state_ = State::kIncomplete;
  std::optional<ColumnSums> column_sums_;  // Of version 2, until it is complete.
  Fingerprint fingerprint_;
};

}  // namespace exactsplit
