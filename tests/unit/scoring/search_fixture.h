#pragma once

#include <hwy/aligned_allocator.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "encoding/histogram_view.h"
#include "model/column.h"
#include "scoring/class_counts.h"

// Settings and histograms for the tests and benchmarks of the split and cutoff search.
namespace exactsplit {

inline constexpr std::array kAllCriteria = {Criterion::kEuclidean,  Criterion::kChiSquared, Criterion::kKl,
                                            Criterion::kPayoff,     Criterion::kGini,       Criterion::kDeltaDeltaP,
                                            Criterion::kInteraction};

inline Settings create_search_settings(Criterion criterion, uint32_t treatment_count) {
  Settings settings{.format = uses_interaction(criterion) ? 2U : 1U};
  settings.treatment.values.clear();
  for (uint32_t index = 0; index < treatment_count; ++index)
    settings.treatment.values.push_back("offer_" + std::to_string(index));
  settings.payoffs.assign(treatment_count, {0, 1});
  settings.min_treatment_rows = 1;
  settings.tree = TreeSettings{.criterion = criterion, .min_leaf_rows = 1};
  return settings;
}

// The counts of each bin of a column. The last bin holds missing values.
using BinCounts = std::vector<ClassCounts>;

inline ClassCounts sum_bins(const BinCounts& bins) {
  return std::accumulate(bins.begin(), bins.end(), ClassCounts(bins[0].size()), add_counts);
}

template <typename Count>
class TestHistogram {
 public:
  explicit TestHistogram(const BinCounts& bins)
      : shape_{static_cast<uint32_t>(bins[0].size()), static_cast<uint32_t>(bins.size())},
        counts_(shape_.get_cell_count()) {
    for (size_t bin = 0; bin < bins.size(); ++bin) {
      for (size_t index = 0; index < shape_.class_count; ++index)
        counts_[index * shape_.get_stride() + bin] = bins[bin][index];
    }
  }

  [[nodiscard]] HistogramView<const Count> get_view() const { return {shape_, counts_.data()}; }

 private:
  HistogramShape shape_;
  hwy::AlignedVector<Count> counts_;
};

}  // namespace exactsplit
