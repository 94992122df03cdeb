#include "jobs/checks/joint_scorer.h"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <numbers>

#include "binning/numeric_binner.h"
#include "common/hash.h"
#include "input/stripe_map.h"
#include "jobs/memory/memory_demand.h"
#include "jobs/policy/decision_counts.h"
#include "jobs/policy/row_chunks.h"
#include "jobs/policy/sum_counters.h"
#include "model/job.h"
#include "shard/row_classes.h"
#include "step/known_results.h"

namespace exactsplit {
namespace {

// Each further range adds more noise than signal to a weak effect.
constexpr uint64_t kEffectRangeCount = 8;

// The share of the stripes that is read by the end of each round. Randomized rows need about z^2 / 20.
constexpr std::array kRoundEnds = {0.125, 0.25, 0.5, 1.0};

// Returns a number from 0 to before 1, which spreads evenly over any run of stripes.
double compute_stripe_rank(RowRange stripe) {
  const double position = static_cast<double>(stripe.begin) / kMaxStripeRows / std::numbers::phi;
  return position - std::floor(position);
}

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

Bytes summarize_column_effects(const LevelTotals& totals, std::span<const KeyBin> bins) {
  const std::vector<Residuals> residuals = compute_residuals(totals);
  const uint64_t row_count = count_rows(totals.counts);
  const std::vector<KeyBin> ranges = merge_into_effect_ranges(bins, row_count);
  std::vector<std::pair<CountSpan, GroupEffect>> groups;
  groups.reserve(ranges.size());
  for (const KeyBin& range : ranges)
    groups.emplace_back(range.counters, compute_group_effect(range.counters, residuals, row_count));
  ByteWriter writer;
  for (const double difference : compute_score_differences(totals, groups)) writer.write_fixed(difference);
  for (size_t index = 0; const auto& [counts, effect] : groups) {
    writer.write_fixed(ranges[index++].first_key);
    for (const float value : {effect.outcome, effect.propensity, effect.own_weight}) writer.write_fixed(value);
  }
  return writer.take_bytes();
}

JointScorer::JointScorer(const JobContext& context, const ColumnScan& scan, std::span<const ColumnResults> results)
    : context_(context),
      scan_(scan),
      columns_(scan.named_count),
      residuals_(compute_residuals(scan.get_level_totals())),
      scales_{DBL_MIN, DBL_MIN},
      differences_(context.job->settings.get_treatment_count()) {
  MemoryDemand demand;
  for (size_t index = 0; index < columns_.size(); ++index) {
    columns_digest_ += scan.identify_column(context, index);
    ByteReader reader(results[index].effects);
    for (double& difference : differences_)
      difference += columns_[index].differences.emplace_back(reader.read_fixed<double>());
    Residuals maxima;
    while (!reader.is_at_end()) {
      columns_[index].first_keys.push_back(reader.read_fixed<CellKey>());
      const GroupEffect effect{reader.read_fixed<float>(), reader.read_fixed<float>(), reader.read_fixed<float>()};
      columns_[index].groups.push_back(EffectVector{effect.outcome, effect.propensity, effect.own_weight});
      maxima = {std::max<double>(maxima.outcome, std::abs(effect.outcome) + effect.own_weight),
                std::max<double>(maxima.propensity, std::abs(effect.propensity) + effect.own_weight)};
      demand.edge_count += 2;  // A group takes twice the bytes of an edge.
    }
    scales_ = {scales_.outcome + maxima.outcome, scales_.propensity + maxima.propensity};
  }
  for (size_t index = 0; index < differences_.size(); ++index)
    differences_[index] /= index == 0 ? scales_.propensity : scales_.outcome;
  reserve_job_memory(context, demand);
  columns_digest_ = compute_sha256(columns_digest_);
  // Few stripes cannot be divided, and further steps would cost more than reading them. Weighted differences need all
  // rows.
  constexpr uint64_t kMinDividedRowCount = 4 * kMaxStripeRows;
  if (context.dataset->get_row_count() < kMinDividedRowCount || context.job->settings.has_weights())
    round_index_ = kRoundEnds.size() - 1;
}

CacheKey JointScorer::get_decision_key() const {
  return {fmt::format("joint-scores/{}/{}", columns_digest_, round_index_)};
}

std::vector<RowRange> JointScorer::list_round_chunks(RowRange shard) const {
  const StripeMap& stripes = context_.dataset->get_stripes();
  const double min_rank = counters_.empty() ? 0 : kRoundEnds[round_index_ - 1];
  std::vector<RowRange> chunks = stripes.split_rows(shard);
  std::erase_if(chunks, [&](RowRange chunk) {
    const double rank = compute_stripe_rank(stripes.find_stripe(chunk.begin));
    return rank < min_rank || rank >= kRoundEnds[round_index_];
  });
  return chunks;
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
  const auto codes = scan_.get_row_codes(context_, shard, /*has_training_rows=*/false);
  const auto weights = context_.job->settings.has_weights() ? ColumnScan::get_row_weights(context_, shard) : nullptr;
  const size_t code_count = scan_.totals.size();
  const size_t level_count = scan_.check.levels.get_level_count();
  const size_t weighted_sum_count = weights ? 2 * code_count / level_count : 0;
  const auto count_chunk = [&](RowRange rows, Counters& counters) {
    size_t next_row = rows.begin - shard.begin;
    SumVector weighted_sums(weighted_sum_count);
    for (const EffectVector effects :
         sum_effects(rows, ignore_filtered_rows(std::span(*classes).subspan(next_row, rows.size())))) {
      const GroupEffect sum{effects[0], effects[1], effects[2]};
      const size_t row = next_row++;
      const size_t code = (*codes)[row];
      if (code == code_count) continue;
      const auto add_score = [&](float effect, double residual, double scale, size_t sums_index) {
        const auto score = static_cast<float>((effect - sum.own_weight * residual) / scale);
        ScoreSums::add_score(score, &counters[sums_index * ScoreSums::kCounterCount]);
        if (weights) ScoreSums::add_weighted_score(score, (*weights)[row], weighted_sums[sums_index / level_count]);
      };
      add_score(sum.outcome, residuals_[code].outcome, scales_.outcome, code);
      add_score(sum.propensity, residuals_[code].propensity, scales_.propensity, code_count + code);
    }
    counters.resize(count_score_counters());
    append_sum_counters(weighted_sums, counters);
  };
  return sum_chunk_counters(context_, list_round_chunks(shard),
                            std::span(scan_.check.column_names).first(columns_.size()),
                            count_score_counters() + weighted_sum_count * kSumCounterCount, count_chunk);
}

std::unique_ptr<Step> JointScorer::create_step(ProgressRange progress) const {
  if (round_index_ == kRoundEnds.size()) return nullptr;
  const auto get_progress = [&](double share) { return std::lerp(progress.begin, progress.end, share); };
  progress = {get_progress(counters_.empty() ? 0 : kRoundEnds[round_index_ - 1]),
              get_progress(kRoundEnds[round_index_])};
  const auto known = context_.cache->find_object<const ResultEntries>(get_decision_key());
  return skip_known_tiles(
      std::make_unique<CounterStep>("confounding", progress, std::bind_front(&JointScorer::count_shard, this)),
      [known](uint32_t /*tile_index*/) { return known ? std::optional(*known) : std::nullopt; });
}

std::optional<JointImbalance> JointScorer::apply_decision(const ResultEntries& decision) {
  context_.cache->find_or_create_object<const ResultEntries>(get_decision_key(), [&] {
    return SizedObject<const ResultEntries>{std::make_shared<ResultEntries>(decision),
                                            CounterStep::get_sum(decision).size()};
  });
  accumulate_counts(CounterStep::read_decision(decision), counters_);
  SumVector weighted_sums;
  for (const SumVector& sums : read_node_sums(std::span(counters_).subspan(count_score_counters()), 1))
    weighted_sums.push_back(sums.front());
  const JointSums sums{scan_.get_level_totals(), differences_, std::span(counters_).first(count_score_counters()),
                       weighted_sums, context_.job->settings.treatment.design_effect.get_d()};
  if (++round_index_ == kRoundEnds.size()) return find_joint_imbalance(sums);
  if (proves_joint_balance(sums)) round_index_ = kRoundEnds.size();
  return std::nullopt;
}

std::optional<size_t> JointScorer::find_leading_column(const JointImbalance& imbalance) const {
  if (context_.job->settings.has_weights()) return std::nullopt;
  const auto compute_contribution = [&](const ColumnEffects& column) {
    return imbalance.z_score * column.differences[imbalance.treatment.value_or(0)];
  };
  return std::ranges::max_element(columns_, {}, compute_contribution) - columns_.begin();
}

}  // namespace exactsplit
