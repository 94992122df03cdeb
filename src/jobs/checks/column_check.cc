#include "jobs/checks/column_check.h"

#include <algorithm>

#include "model/job.h"
#include "scoring/class_counts.h"
#include "shard/row_strata.h"

namespace exactsplit {
namespace {

// A histogram briefly holds three times as many, which fit in kMaxUnchargedScratchBytes.
constexpr size_t kMaxCounterCount = size_t{1} << 18;

}  // namespace

std::vector<uint8_t> ColumnCheck::list_stratum_indices(const JobContext& context, RowRange shard) const {
  if (strata.size() == 1) return {};
  std::vector<std::string> texts(strata.size());
  std::ranges::transform(strata, texts.begin(), [](const auto& stratum) { return stratum.value(); });
  return list_row_strata(context, shard, texts);
}

CellKeyHistogram ColumnCheck::create_histogram(const JobContext& context) const {
  const size_t counter_count = strata.size() * context.job->settings.get_treatment_count() * levels.get_level_count();
  return {counter_count, std::min(CellKeyHistogram::kMaxBinCount, kMaxCounterCount / counter_count)};
}

std::vector<KeyBin> ColumnCheck::select_stratum_bins(std::span<const KeyBin> bins, size_t stratum_index) const {
  std::vector<KeyBin> stratum_bins;
  for (const KeyBin& bin : bins) {
    const size_t counter_count = bin.counters.size() / strata.size();
    const CountSpan counts = std::span(bin.counters).subspan(stratum_index * counter_count, counter_count);
    if (count_rows(counts) > 0) stratum_bins.push_back({bin.first_key, {counts.begin(), counts.end()}});
  }
  return stratum_bins;
}

}  // namespace exactsplit
