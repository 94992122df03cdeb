#include "jobs/checks/weight_check_step.h"

#include <algorithm>
#include <array>
#include <utility>

#include "cache/cache.h"
#include "common/canonical_json.h"
#include "common/error.h"
#include "input/dataset.h"
#include "jobs/checks/weight_counters.h"
#include "model/job.h"
#include "scoring/stratum.h"
#include "scoring/sums/propensity_check.h"
#include "shard/row_classes.h"
#include "step/known_results.h"

namespace exactsplit {
namespace {

constexpr size_t kMinBinCount = 4;
constexpr size_t kMaxWeightCounterCount = size_t{1} << 18;

// Adds each row whose code is not `skipped_code`.
void add_weights(std::span<const CellKey> keys, const uint16_t* codes, size_t skipped_code,
                 const WeightCodes& weight_codes, const uint32_t* weights, CellKeyHistogram& histogram) {
  // Selects without a branch, because a holdout's rows are unpredictable.
  std::array<CellKey, kMaxCellKeyBatchRows> counted_keys;
  std::array<uint16_t, kMaxCellKeyBatchRows> rows;
  size_t row_count = 0;
  for (size_t row = 0; row < keys.size(); ++row) {
    counted_keys[row_count] = keys[row];
    rows[row_count] = row;
    row_count += codes[row] != skipped_code;
  }
  histogram.visit_counters({counted_keys.data(), row_count}, [&](size_t index, uint64_t* counters) {
    add_weight_counters(weights[rows[index]],
                        counters + weight_codes.convert_row_code(codes[rows[index]]) * kWeightCounterCount);
  });
}

CacheKey get_passed_key(const JobContext& context, const ColumnScan& scan, size_t column_index) {
  return {"balanced-column/" + scan.identify_column(context, column_index)};
}

// One tile for each column. Its partial sums are CellKeyHistograms.
class WeightCheckStep final : public Step {
 public:
  WeightCheckStep(const JobContext& context, const ColumnScan& scan, std::span<const ColumnFindings> findings,
                  ProgressRange progress)
      : context_(context),
        scan_(scan),
        check_(scan.check),
        findings_(findings),
        progress_(progress),
        weight_codes_(context.job->settings, scan.check.levels),
        counter_count_(weight_codes_.convert_row_code(scan.totals.size()) * kWeightCounterCount),
        column_indices_(context.dataset->sort_by_storage_order(check_.column_names)) {}

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{.phase = "confounding", .progress_begin = progress_.begin, .progress_end = progress_.end};
    layout.tiles.resize(column_indices_.size(), {.partial_bytes = 2 * create_histogram().estimate_encoded_bytes()});
    for (uint32_t index = 0; index < layout.tiles.size(); ++index) layout.tiles[index].group_index = index;
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const auto codes = scan_.get_row_codes(context_, shard, /*has_training_rows=*/false);
    const auto weights = ColumnScan::get_row_weights(context_, shard);
    CellKeyHistogram histogram = create_histogram();
    const auto count_keys = [&](uint64_t offset, std::span<const CellKey> keys) {
      add_weights(keys, &(*codes)[offset], scan_.totals.size(), weight_codes_, &(*weights)[offset], histogram);
    };
    read_cell_keys(*context_.dataset, check_.column_names[column_indices_[task.tile_index]], shard,
                   ignore_filtered_rows(context_, shard, shard), count_keys);
    return histogram.encode_histogram();
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return {{check_.column_names[column_indices_[tile_index]], shard}};
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return sum_partials(partials).encode_histogram();
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    const std::vector<KeyBin> bins = sum_partials(partials).list_bins();
    const bool checks_bins = findings_.empty() || !findings_[column_indices_[task.tile_index]].is_randomization_unit;
    for (size_t stratum_index = 0; stratum_index < check_.strata.size(); ++stratum_index) {
      if (is_unbalanced(bins, stratum_index, checks_bins))
        return {.entries = {{column_indices_[task.tile_index], "unbalanced"}}};
    }
    return {};
  }

  [[nodiscard]] uint32_t get_column_index(uint32_t tile_index) const { return column_indices_[tile_index]; }

 private:
  [[nodiscard]] CellKeyHistogram create_histogram() const {
    return {counter_count_,
            std::clamp(kMaxWeightCounterCount / counter_count_, kMinBinCount, CellKeyHistogram::kMaxBinCount)};
  }

  [[nodiscard]] CellKeyHistogram sum_partials(std::span<const ByteView> partials) const {
    CellKeyHistogram sum = create_histogram();
    std::ranges::for_each(partials, std::bind_front(&CellKeyHistogram::add_encoded_histogram, &sum));
    return sum;
  }

  [[nodiscard]] Totals read_totals(const KeyBin& bin, size_t stratum_index) const {
    const size_t stratum_size = counter_count_ / check_.strata.size();
    return weight_codes_.read_counters(std::span(bin.counters).subspan(stratum_index * stratum_size, stratum_size));
  }

  // Few ranges reveal a gradual imbalance, and single bins one in a few values.
  [[nodiscard]] bool is_unbalanced(const std::vector<KeyBin>& bins, size_t stratum_index, bool checks_bins) const {
    std::vector<Totals> bin_totals;
    std::vector<KeyBin> row_counts;
    for (const KeyBin& bin : bins) {
      Totals totals = read_totals(bin, stratum_index);
      if (count_rows(totals.counts) == 0) continue;
      row_counts.push_back({bin.first_key, {count_rows(totals.counts)}});
      bin_totals.push_back(std::move(totals));
    }
    const std::vector<KeyBin> ranges = merge_into_ranges(row_counts, kCheckedRangeCount);
    std::vector<Totals> range_totals;
    for (size_t index = 0; index < bin_totals.size(); ++index) {
      if (range_totals.size() < ranges.size() && ranges[range_totals.size()].first_key == row_counts[index].first_key) {
        range_totals.push_back(bin_totals[index]);
      } else {
        range_totals.back() = add_totals(range_totals.back(), bin_totals[index]);
      }
    }
    const Settings& settings = context_.job->settings;
    return std::ranges::any_of(std::array{&range_totals, &bin_totals}, [&](const std::vector<Totals>* groups) {
      return (checks_bins || groups->size() <= kMaxCoarseGroupCount) && are_weights_unbalanced(settings, *groups);
    });
  }

  const JobContext& context_;
  const ColumnScan& scan_;
  const ColumnCheck& check_;
  std::span<const ColumnFindings> findings_;
  ProgressRange progress_;
  WeightCodes weight_codes_;
  size_t counter_count_;                  // Of a bin.
  std::vector<uint32_t> column_indices_;  // By tile.
};

}  // namespace

bool are_weights_unbalanced(const Settings& settings, const std::vector<Totals>& groups) {
  if (groups.empty()) return false;
  Totals root = groups.front();
  for (const Totals& group : std::span(groups).subspan(1)) root = add_totals(root, group);
  Stratum stratum;
  for (uint32_t treatment = 0; treatment < root.sums.size(); ++treatment) {
    if (count_treatment_rows(root.counts, treatment) > 0) stratum.treatments.push_back(treatment);
  }
  if (stratum.treatments.size() < 2) return false;
  const auto visit_groups = [&](const TotalsVisitor& visit) {
    for (const Totals& group : groups) {
      if (count_rows(group.counts) > 0) visit(stratum.compact_totals(group));
    }
  };
  if (compute_propensity_excess(settings, stratum.compact_totals(root), visit_groups)) return true;
  // As in compute_allocation_excess. Propensities would give the pooled treatments another share.
  if (settings.sums->propensity_column || stratum.treatments.size() == 2) return false;
  std::vector<Totals> pooled_groups;
  for (const Totals& group : groups) {
    Totals& pooled = pooled_groups.emplace_back(ClassCounts(count_classes(2)), SumVector(2));
    for (size_t treatment = 0; treatment < group.sums.size(); ++treatment) {
      const size_t arm = std::min<size_t>(treatment, 1);
      pooled.counts[get_class_index(arm, kNegativeLabel)] += count_treatment_rows(group.counts, treatment);
      pooled.sums[arm] += group.sums[treatment];
    }
  }
  return are_weights_unbalanced(settings, pooled_groups);
}

void throw_unbalanced_weights(const Settings& settings, std::string_view grouping, std::string_view advice) {
  const std::optional<std::string>& propensity_column = settings.sums->propensity_column;
  throw_invalid_input(
      "cannot estimate a value: {}{} (--no-balance-check skips this check)",
      propensity_column ? fmt::format("the rows contradict the propensities in column {}: weighted by them, the "
                                      "treatments still differ in {}; give the probability with which each row got its "
                                      "treatment, and exclude rows in which a treatment had none with --filter",
                                      quote_text(*propensity_column), grouping)
                        : fmt::format("treatment assignment depends on {}; name the column with each row's probability "
                                      "of its treatment in --propensity",
                                      grouping),
      advice);
}

std::unique_ptr<Step> create_weight_check_step(const JobContext& context, const ColumnScan& scan,
                                               ProgressRange progress, std::span<const ColumnFindings> findings) {
  if (scan.check.column_names.empty()) return nullptr;
  auto step = std::make_unique<WeightCheckStep>(context, scan, findings, progress);
  const auto find_result = [&context, &scan, step = step.get()](uint32_t tile_index) {
    return find_passed_check(*context.cache, get_passed_key(context, scan, step->get_column_index(tile_index)));
  };
  return skip_known_tiles(std::move(step), find_result);
}

void keep_weight_check_decision(const JobContext& context, const ColumnScan& scan, const ResultEntries& decision) {
  for (size_t index = 0; index < scan.check.column_names.size(); ++index) {
    if (!decision.contains(index)) record_passed_check(*context.cache, get_passed_key(context, scan, index));
  }
}

}  // namespace exactsplit
