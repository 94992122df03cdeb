#include "jobs/inspect/repetition_sample.h"

#include <array>
#include <map>
#include <numeric>
#include <ranges>

namespace exactsplit {

RepetitionStatistics RepetitionSample::compute_statistics() const {
  using TreatmentValues = std::array<double, kMaxTreatmentCount>;
  const DistinctSample::Entries entries = pairs_.list_entries();
  std::map<uint64_t, TreatmentValues> row_counts_by_value;
  for (const auto& [hash, row_count] : entries)
    row_counts_by_value[hash / kMaxTreatmentCount][hash % kMaxTreatmentCount] = row_count;
  // A full sample may lack some treatments of its last value.
  if (entries.size() == kCapacity) row_counts_by_value.erase(std::prev(row_counts_by_value.end()));

  RepetitionStatistics statistics{.value_count = row_counts_by_value.size()};
  TreatmentValues share_sums{};
  double agreement_sum = 0;
  for (const TreatmentValues& row_counts : std::views::values(row_counts_by_value)) {
    const double row_count = std::accumulate(row_counts.begin(), row_counts.end(), 0.0);
    statistics.row_count += static_cast<uint64_t>(row_count);
    if (row_count < 2) continue;
    ++statistics.repeated_value_count;
    for (size_t treatment = 0; treatment < row_counts.size(); ++treatment) {
      const double share = row_counts[treatment] / row_count;
      share_sums[treatment] += share;
      agreement_sum += share * (row_counts[treatment] - 1) / (row_count - 1);
    }
  }
  if (statistics.repeated_value_count == 0) return statistics;
  const double value_count = statistics.repeated_value_count;
  statistics.treatment_agreement = agreement_sum / value_count;
  statistics.expected_agreement =
      std::inner_product(share_sums.begin(), share_sums.end(), share_sums.begin(), 0.0) / (value_count * value_count);
  return statistics;
}

}  // namespace exactsplit
