#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "encoding/histogram_view.h"
#include "model/sums.h"
#include "scoring/class_counts.h"

namespace exactsplit {

// Counts over the declared treatments, by stratum text. A job without strata has one entry, without a text.
using StratumCounts = std::map<std::optional<std::string>, ClassCounts>;

// Rows whose treatments were randomized with the same probabilities. They are scored as a job that declares only the
// treatments that they have. Immutable.
struct Stratum {
  std::optional<std::string> text;
  std::vector<uint32_t> treatments;          // The ascending declared indices of its treatments.
  std::shared_ptr<const Settings> settings;  // For scoring, over `treatments`. Without cutoffs.

  // Convert counts from the declared treatments to the stratum's, and back.
  [[nodiscard]] ClassCounts compact_counts(CountSpan declared_counts) const;
  [[nodiscard]] ClassCounts expand_counts(CountSpan counts, uint32_t declared_class_count) const;
  // The same for sums, which stay empty if they are.
  [[nodiscard]] SumVector compact_sums(SumSpan declared_sums) const;
  [[nodiscard]] SumVector expand_sums(SumSpan sums, uint32_t declared_treatment_count) const;
  [[nodiscard]] Totals compact_totals(TotalsView declared) const {
    return {compact_counts(declared.counts), compact_sums(declared.sums)};
  }

  // In a job with sums, completes `settings` from the stratum's totals over the declared treatments.
  void set_variance_prior(TotalsView declared);

  // Calls `visit` with a view of the stratum's classes of `histogram`, which is permuted until it returns.
  template <typename Count, typename Visitor>
  void visit_compacted_histogram(HistogramView<Count> histogram, const Visitor& visit) const {
    const auto swap_treatment = [&](size_t index) {
      if (treatments[index] == index) return;
      for (size_t label = 0; label < kLabelCount; ++label) {
        std::ranges::swap_ranges(histogram.get_class_counts(get_class_index(index, label)),
                                 histogram.get_class_counts(get_class_index(treatments[index], label)));
      }
    };
    for (size_t index = 0; index < treatments.size(); ++index) swap_treatment(index);
    visit(HistogramView<const Count>{{settings->get_class_count(), histogram.shape.bin_count}, histogram.counts});
    for (size_t index = treatments.size(); index > 0; --index) swap_treatment(index - 1);
  }
};

using StratumSpan = std::span<const Stratum>;

// Returns the strata in byte order. Each has the control and the treatments with rows in `counts`.
std::vector<Stratum> create_strata(const Settings& settings, const StratumCounts& counts);

}  // namespace exactsplit
