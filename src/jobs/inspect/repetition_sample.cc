#include "jobs/inspect/repetition_sample.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

namespace exactsplit {
namespace {

struct OutcomeSums {
  double row_count = 0;
  double sum = 0;
  double square_sum = 0;

  OutcomeSums& operator+=(const OutcomeSums& other) {
    return *this = {row_count + other.row_count, sum + other.sum, square_sum + other.square_sum};
  }
  [[nodiscard]] double compute_mean() const { return sum / row_count; }
  [[nodiscard]] double sum_squared_residuals(double mean) const {
    return std::max(0.0, square_sum - 2 * mean * sum + mean * mean * row_count);
  }
};

// The rows of one value, by treatment.
using ValueCounts = std::map<uint32_t, OutcomeSums>;

uint64_t count_majority_rows(const std::vector<ValueCounts>& values) {
  std::array<double, kMaxTreatmentCount> row_counts{};
  for (const auto& [treatment, counts] : values | std::views::join) row_counts[treatment] += counts.row_count;
  return static_cast<uint64_t>(std::ranges::max(row_counts));
}

void add_treatment_statistics(const std::vector<ValueCounts>& values, RepetitionStatistics& statistics) {
  std::array<double, kMaxTreatmentCount> share_sums{};
  double agreement_sum = 0;
  for (const ValueCounts& value : values) {
    double row_count = 0;
    for (const auto& [treatment, counts] : value) row_count += counts.row_count;
    statistics.row_count += static_cast<uint64_t>(row_count);
    if (row_count < 2) continue;
    ++statistics.repeated_value_count;
    statistics.control_value_count += value.count(0);
    for (const auto& [treatment, counts] : value) {
      const double share = counts.row_count / row_count;
      share_sums[treatment] += share;
      agreement_sum += share * (counts.row_count - 1) / (row_count - 1);
    }
  }
  if (statistics.repeated_value_count == 0) return;
  const double value_count = statistics.repeated_value_count;
  statistics.treatment_agreement = agreement_sum / value_count;
  statistics.expected_agreement =
      std::inner_product(share_sums.begin(), share_sums.end(), share_sums.begin(), 0.0) / (value_count * value_count);
}

// Multiplies the outcome residuals of each two rows that have one value and one treatment.
void add_label_statistics(const std::vector<ValueCounts>& values, RepetitionStatistics& statistics) {
  std::array<OutcomeSums, kMaxTreatmentCount> totals{};
  for (const auto& [treatment, counts] : values | std::views::join) totals[treatment] += counts;
  double covariance_sum = 0;
  double variance_sum = 0;
  double null_variance = 0;
  double total_pair_count = 0;
  for (const auto& [treatment, counts] : values | std::views::join) {
    const double row_count = counts.row_count;
    if (row_count < 2) continue;
    const double pair_count = row_count * (row_count - 1);
    const double mean = totals[treatment].compute_mean();
    const double residual_sum = counts.sum - mean * row_count;
    const double square_sum = counts.sum_squared_residuals(mean);
    const double variance = totals[treatment].sum_squared_residuals(mean) / totals[treatment].row_count;
    covariance_sum += (residual_sum * residual_sum - square_sum) / pair_count;
    variance_sum += variance;
    null_variance += 2 * variance * variance / pair_count;
    total_pair_count += pair_count;
  }
  // A constant outcome leaves only rounding errors.
  constexpr double kMinVariance = 0x1p-44;
  if (variance_sum <= kMinVariance * static_cast<double>(values.size())) return;
  statistics.label_z_score = covariance_sum / std::sqrt(null_variance);
  statistics.design_effect = 1 + covariance_sum / variance_sum * total_pair_count / statistics.row_count;
}

}  // namespace

RepetitionStatistics RepetitionSample::compute_statistics(const OutcomeLevels& levels) const {
  const DistinctSample::Entries entries = pairs_.list_entries();
  std::map<uint64_t, ValueCounts> counts_by_hash;
  std::set<uint64_t> selected_hashes;
  for (const auto& [hash, row_count] : entries) {
    const uint32_t row_class = hash % kLinkedRowOffset;
    const double value = levels.get_scaled_value(row_class);
    const auto count = static_cast<double>(row_count);
    counts_by_hash[hash / kRowClassCount][row_class / levels.get_level_count()] +=
        {count, count * value, count * value * value};
    if (hash % kRowClassCount < kLinkedRowOffset) selected_hashes.insert(hash / kRowClassCount);
  }
  // A full sample may lack some classes of its last value.
  if (entries.size() == kCapacity) selected_hashes.erase(entries.back().first / kRowClassCount);
  std::vector<ValueCounts> values;
  values.reserve(selected_hashes.size());
  for (const uint64_t hash : selected_hashes) values.push_back(std::move(counts_by_hash[hash]));

  RepetitionStatistics statistics{.value_count = values.size()};
  add_treatment_statistics(values, statistics);
  statistics.minority_row_count = statistics.row_count - count_majority_rows(values);
  add_label_statistics(values, statistics);
  return statistics;
}

}  // namespace exactsplit
