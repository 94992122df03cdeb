#include "jobs/checks/joint_scorer.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "binning/numeric_binner.h"
#include "common/hash.h"
#include "jobs/memory/memory_demand.h"
#include "jobs/policy/row_chunks.h"
#include "model/job.h"
#include "shard/row_classes.h"
#include "step/known_results.h"

namespace exactsplit {
namespace {

// Each further range adds more noise than signal to a weak effect.
constexpr uint64_t kEffectRangeCount = 8;

// Returns the index of the last of `first_keys` that is at most `key`, or 0. It has no unpredictable branch.
size_t find_group(std::span<const CellKey> first_keys, CellKey key) {
  size_t index = 0;
  for (size_t count = first_keys.size(); count > 1; count -= count / 2) {
    index += (first_keys[index + count / 2] <= key) * (count / 2);
  }
  return index;
}

// A value that most rows have would merge all greater values into one range, so the others get their own ranges.
std::vector<KeyBin> merge_into_effect_ranges(std::span<const KeyBin> bins, uint64_t row_count) {
  const auto mode =
      std::ranges::find_if(bins, [&](const KeyBin& bin) { return 2 * count_rows(bin.counters) > row_count; });
  if (mode == bins.end() || get_cell_kind(mode->first_key) != CellKind::kNumber)
    return merge_into_ranges(bins, kEffectRangeCount);
  std::vector<KeyBin> ranges = merge_into_ranges({bins.begin(), mode}, kEffectRangeCount / 2);
  ranges.push_back(*mode);
  std::ranges::move(merge_into_ranges({mode + 1, bins.end()}, kEffectRangeCount / 2), std::back_inserter(ranges));
  return ranges;
}

}  // namespace

Bytes summarize_column_effects(CountSpan totals, size_t class_count, std::span<const KeyBin> bins) {
  const std::vector<Residuals> residuals = compute_residuals(totals, class_count);
  const uint64_t row_count = count_rows(totals);
  ByteWriter writer;
  for (const KeyBin& range : merge_into_effect_ranges(bins, row_count)) {
    const GroupEffect group = compute_group_effect(range.counters, residuals, row_count);
    writer.write_fixed(range.first_key);
    for (const float value : {group.outcome, group.propensity, group.own_weight}) writer.write_fixed(value);
  }
  return writer.take_bytes();
}

JointScorer::JointScorer(const JobContext& context, const ColumnScan& scan, std::span<const ColumnResults> results)
    : context_(context),
      scan_(scan),
      columns_(scan.named_count),
      residuals_(compute_residuals(scan.totals, context.job->settings.get_class_count())) {
  MemoryDemand demand;
  std::string digests;
  for (size_t index = 0; index < columns_.size(); ++index) {
    digests += scan.identify_column(context, index);
    for (ByteReader reader(results[index].effects); !reader.is_at_end();) {
      columns_[index].first_keys.push_back(reader.read_fixed<CellKey>());
      columns_[index].groups.push_back(
          EffectVector{reader.read_fixed<float>(), reader.read_fixed<float>(), reader.read_fixed<float>()});
      demand.edge_count += 2;  // A group takes twice the bytes of an edge.
    }
  }
  reserve_job_memory(context, demand);
  decision_key_ = {"joint-scores/" + compute_sha256(digests)};
}

std::vector<JointScorer::EffectVector> JointScorer::find_effects(size_t column_index, RowRange rows,
                                                                 const RowPredicate& is_ignored,
                                                                 std::span<uint16_t> indices) const {
  const ColumnEffects& column = columns_[column_index];
  // The bins of numbers come first. The binner finds the same groups as find_group does, with SIMD instructions.
  std::vector<double> edges;
  std::vector<EffectVector> effects;
  for (size_t index = 0; index < column.groups.size(); ++index) {
    if (get_cell_kind(column.first_keys[index]) != CellKind::kNumber) continue;
    if (!effects.empty()) edges.push_back(std::nextafter(decode_number_key(column.first_keys[index]), -HUGE_VAL));
    effects.push_back(column.groups[index]);
  }
  effects.resize(edges.size() + 2, column.groups.front());  // Missing values have the least key.
  const NumericBinner binner(edges);
  const auto bin_numbers = [&](uint64_t offset, NumericBatch batch) {
    std::visit([&](auto values) { binner.bin_values(values, indices.subspan(offset)); }, batch);
  };

  const size_t bin_count = effects.size();
  effects.insert(effects.end(), column.groups.begin(), column.groups.end());
  read_cell_groups(
      *context_.dataset, scan_.check.column_names[column_index], rows, is_ignored,
      [&](CellKey key) { return bin_count + find_group(column.first_keys, key); }, indices, bin_numbers);
  return effects;
}

// The order of the columns is fixed, so the rounding of a row's sums does not depend on the shards.
std::vector<JointScorer::EffectVector> JointScorer::sum_effects(RowRange rows, const RowPredicate& is_ignored) const {
  constexpr size_t kBatchColumnCount = 4;  // Each batch loads and stores all sums.
  std::vector<EffectVector> sums(rows.size());
  std::vector<uint16_t> indices(kBatchColumnCount * rows.size());
  for (size_t first_column = 0; first_column < columns_.size(); first_column += kBatchColumnCount) {
    std::array<std::vector<EffectVector>, kBatchColumnCount> effects;
    std::array<const EffectVector*, kBatchColumnCount> tables;
    for (size_t index = 0; index < kBatchColumnCount; ++index) {
      const auto column_indices = std::span(indices).subspan(index * rows.size(), rows.size());
      if (first_column + index < columns_.size()) {
        effects[index] = find_effects(first_column + index, rows, is_ignored, column_indices);
      } else {
        effects[index].resize(1);
        std::ranges::fill(column_indices, 0);
      }
      tables[index] = effects[index].data();
    }
    for (size_t row = 0, row_count = sums.size(); row < row_count; ++row) {
      EffectVector sum = sums[row];
      for (size_t index = 0; index < kBatchColumnCount; ++index) sum += tables[index][indices[index * row_count + row]];
      sums[row] = sum;
    }
  }
  return sums;
}

Counters JointScorer::count_shard(RowRange shard) const {
  const auto classes = get_row_classes(context_, shard);
  const std::vector<uint8_t> stratum_indices = scan_.check.list_stratum_indices(context_, shard);
  const size_t class_count = context_.job->settings.get_class_count();
  const auto count_chunk = [&](RowRange rows, Counters& counters) {
    size_t offset = rows.begin - shard.begin;
    for (const EffectVector effects :
         sum_effects(rows, ignore_filtered_rows(std::span(*classes).subspan(offset, rows.size())))) {
      const GroupEffect sum{effects[0], effects[1], effects[2]};
      const size_t first_index = stratum_indices.empty() ? 0 : stratum_indices[offset] * class_count;
      const uint8_t row_class = (*classes)[offset++];
      if (row_class == kFilteredRowClass) continue;
      const size_t index = first_index + row_class;
      const auto add_score = [&](float effect, double residual, size_t sums_index) {
        const double score = (effect - sum.own_weight * residual) / static_cast<double>(columns_.size());
        ScoreSums::add_score(static_cast<float>(score), &counters[sums_index * ScoreSums::kCounterCount]);
      };
      add_score(sum.outcome, residuals_[index].outcome, index);
      add_score(sum.propensity, residuals_[index].propensity, scan_.totals.size() + index);
    }
  };
  return sum_chunk_counters(context_, shard, std::span(scan_.check.column_names).first(columns_.size()),
                            2 * scan_.totals.size() * ScoreSums::kCounterCount, count_chunk);
}

std::unique_ptr<Step> JointScorer::create_step(ProgressRange progress) const {
  const auto known = context_.cache->find_object<const ResultEntries>(decision_key_);
  return skip_known_tiles(
      std::make_unique<CounterStep>("confounding", progress, std::bind_front(&JointScorer::count_shard, this)),
      [known](uint32_t /*tile_index*/) { return known ? std::optional(*known) : std::nullopt; });
}

std::optional<JointImbalance> JointScorer::apply_decision(const ResultEntries& decision) const {
  context_.cache->find_or_create_object<const ResultEntries>(decision_key_, [&] {
    return SizedObject<const ResultEntries>{std::make_shared<ResultEntries>(decision),
                                            CounterStep::get_sum(decision).size()};
  });
  const Counters counters = CounterStep::read_decision(decision);
  const CountSpan sums = counters;
  return find_joint_imbalance(scan_.totals, sums.first(sums.size() / 2), sums.last(sums.size() / 2),
                              context_.job->settings.get_class_count());
}

}  // namespace exactsplit
