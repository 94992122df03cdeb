#include "jobs/evaluate/group_counter.h"

#include <algorithm>
#include <ranges>

#include "common/canonical_json.h"
#include "jobs/evaluate/routed_chunks.h"
#include "jobs/policy/decision_counts.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// Returns the index of the first group with the highest rate among those that are large enough. The rate of a smaller
// group is mostly noise, which would scale all ratios.
size_t find_reference_group(const std::vector<Rational>& rates, const Counters& group_sizes) {
  constexpr uint64_t kMinRowCount = 100;
  constexpr uint64_t kMaxSizeRatio = 50;
  const uint64_t max_size = std::ranges::max(group_sizes);
  const uint64_t min_size = std::min(max_size, std::max(kMinRowCount, max_size / kMaxSizeRatio));
  return std::ranges::max(std::views::iota(size_t{0}, rates.size()), {},
                          [&](size_t index) { return std::pair(group_sizes[index] >= min_size, rates[index]); });
}

}  // namespace

GroupCounter::GroupCounter(const Policy& policy, const PolicyRouter& router, const std::string& column_name,
                           std::span<const std::string> values)
    : policy_(policy), router_(router), values_(values), binner_(column_name, values) {
  constexpr size_t kMaxGroupCount = 256;
  if (values.size() <= kMaxGroupCount) return;
  throw_refused("cannot group by column {}: it has more than {} distinct values; add a column with coarser groups",
                quote_text(column_name), kMaxGroupCount);
}

Counters GroupCounter::count_shard(const JobContext& context, RowRange shard) const {
  const Dataset& dataset = *context.dataset;
  const size_t bin_count = binner_.get_bin_count();
  const size_t treatment_count = policy_.settings.get_treatment_count();
  const size_t cutoff_count = policy_.settings.cutoffs.size();
  const auto count_chunk = [&](const RoutedChunk& routed, Counters& counters) {
    const auto& [rows, classes, leaves] = routed;
    const std::vector<uint32_t> offsets = list_unfiltered_offsets(classes);
    std::vector<uint16_t> bins(rows.size());
    binner_.read_bins(dataset, rows, classes,
                      [&](uint64_t offset, auto batch) { std::ranges::copy(batch, &bins[offset]); });
    const std::vector<uint8_t> treatments = router_.decide_treatments(dataset, rows, classes, leaves);
    for (const uint32_t offset : offsets) ++counters[treatments[offset] * bin_count + bins[offset]];
    for (size_t index = 0; index < cutoff_count; ++index) {
      const std::vector<ScoreResult> results = router_.compare_scores(dataset, rows, classes, index, leaves);
      for (const uint32_t offset : offsets) {
        counters[(treatment_count + index) * bin_count + bins[offset]] += results[offset] == ScoreResult::kSelected;
      }
    }
  };
  return sum_routed_counters(context, router_, shard, (treatment_count + cutoff_count) * bin_count, count_chunk,
                             {binner_.get_name()});
}

Counters GroupCounter::get_decision_row_counts(const Counters& counters, size_t decision_index) const {
  Counters row_counts(values_.size());
  std::ranges::transform(values_, row_counts.begin(), [&](const std::string& value) {
    return counters[decision_index * binner_.get_bin_count() + binner_.find_text_bin(value)];
  });
  return row_counts;
}

nlohmann::json GroupCounter::describe_groups(const Counters& counters) const {
  using Json = nlohmann::json;
  Counters group_sizes;
  for (size_t treatment = 0; treatment < policy_.settings.get_treatment_count(); ++treatment) {
    accumulate_counts(get_decision_row_counts(counters, treatment), group_sizes);
  }
  Json decisions = Json::array();
  const auto add_decision = [&](const char* kind, const std::string& name) {
    const Counters row_counts = get_decision_row_counts(counters, decisions.size());
    std::vector<Rational> rates(row_counts.size());
    std::ranges::transform(row_counts, group_sizes, rates.begin(), divide_counts);
    const size_t reference = find_reference_group(rates, group_sizes);
    Json decision = {{kind, name}, {"row_counts", row_counts}, {"reference", values_[reference]}};
    for (const Rational& rate : rates) {
      decision["rates"].push_back(round_to_double(rate));
      decision["ratios"].push_back(rates[reference] == 0 ? Json() : Json(round_to_double(rate / rates[reference])));
    }
    decisions.push_back(std::move(decision));
  };
  for (const std::string& name : policy_.settings.treatment.values) add_decision("treatment", name);
  for (const CutoffSettings& cutoff : policy_.settings.cutoffs) add_decision("cutoff", cutoff.name);
  return {{"column", binner_.get_name()}, {"values", values_}, {"row_counts", group_sizes}, {"decisions", decisions}};
}

}  // namespace exactsplit
