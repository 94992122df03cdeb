#pragma once

#include <cstdint>
#include <span>
#include <variant>

#include "counting/statistic.h"
#include "model/sums.h"

namespace exactsplit {

// Reads the counts and sums of one stratum's treatments in a decoded histogram. Treatment indices are the stratum's.
// Thread-safe.
class SumHistogram {
 public:
  // The memory of both arguments must outlive the object. `treatments` are the stratum's declared indices.
  SumHistogram(const DecodedHistogram& decoded, std::span<const uint32_t> treatments)
      : decoded_(decoded), treatments_(treatments) {}

  [[nodiscard]] uint32_t get_treatment_count() const { return treatments_.size(); }
  // The last bin has the missing values.
  [[nodiscard]] uint32_t get_bin_count() const { return decoded_.sums.bin_count; }
  // Returns the column's bin. It differs from `bin` if bins without rows were omitted.
  [[nodiscard]] uint32_t get_original_bin(uint32_t bin) const {
    return decoded_.original_bins.empty() ? bin : decoded_.original_bins[bin];
  }

  [[nodiscard]] Totals create_empty_totals() const {
    return {ClassCounts(count_classes(treatments_.size())), SumVector(treatments_.size())};
  }

  // Adds the bins [begin, end) to `totals`, and returns their row count.
  uint64_t add_bins(uint32_t begin, uint32_t end, Totals& totals) const;
  [[nodiscard]] Totals sum_bins(uint32_t begin, uint32_t end) const;

  // Calls visit(counts of rows with y = 0, counts of other rows, cells) with pointers to the first bin of `treatment`.
  // A cell is a TreatmentSums or an AmountSums.
  template <typename Visitor>
  void visit_treatment(uint32_t treatment, const Visitor& visit) const {
    const uint32_t declared_index = treatments_[treatment];
    const size_t offset = size_t{declared_index} * get_bin_count();
    const auto visit_counts = [&](auto counts) {
      const auto* negatives = counts.get_class_counts(get_class_index(declared_index, kNegativeLabel)).data();
      const auto* positives = counts.get_class_counts(get_class_index(declared_index, kPositiveLabel)).data();
      if (decoded_.sums.weighted_cells != nullptr) {
        visit(negatives, positives, decoded_.sums.weighted_cells + offset);
      } else {
        visit(negatives, positives, decoded_.sums.unweighted_cells + offset);
      }
    };
    std::visit(visit_counts, decoded_.cells);
  }

 private:
  DecodedHistogram decoded_;
  std::span<const uint32_t> treatments_;
};

// Throws kInternal unless the totals of a histogram's bins are those of its node.
void check_sum_conservation(TotalsView bins, TotalsView node);

}  // namespace exactsplit
