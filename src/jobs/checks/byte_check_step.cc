#include "jobs/checks/byte_check_step.h"

#include <algorithm>

#include "input/dataset.h"
#include "jobs/checks/byte_groupings.h"
#include "jobs/checks/weight_check_step.h"
#include "model/job.h"
#include "scoring/randomization/allocation_check.h"
#include "step/known_results.h"

namespace exactsplit {
namespace {

// The bit fields of the key of a decision entry, whose value is an excess. Entries are sorted by stratum.
constexpr int kColumnShift = 8;
constexpr int kStratumShift = 40;

// One tile for each column, or for some of its byte positions if the strata and classes are many. A group has level
// counts, or in a job with weights weight counters, whose totals follow the counters of the groupings.
class ByteCheckStep final : public Step {
 public:
  ByteCheckStep(const JobContext& context, const ColumnScan& scan, std::span<const ColumnFindings> findings,
                ProgressRange progress)
      : context_(context),
        scan_(scan),
        findings_(findings),
        progress_(progress),
        has_weights_(context.job->settings.has_weights()),
        weight_codes_(context.job->settings, scan.check.levels),
        code_count_(weight_codes_.convert_row_code(scan.totals.size())),
        counter_count_(code_count_ * (has_weights_ ? kWeightCounterCount : 1)) {
    const uint32_t max_position_count = ByteGroupings::get_max_position_count(counter_count_);
    for (const uint32_t index : context.dataset->sort_by_storage_order(scan.check.column_names)) {
      const uint32_t byte_count = findings[index].checked_byte_count;
      for (uint32_t position = 0; position < byte_count; position += max_position_count) {
        const Range positions{position, std::min(byte_count, position + max_position_count)};
        tiles_.push_back({index, position, ByteGroupings(counter_count_, positions, findings[index].text_edges)});
      }
    }
  }

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{.phase = "confounding", .progress_begin = progress_.begin, .progress_end = progress_.end};
    for (uint32_t index = 0; index < tiles_.size(); ++index)
      layout.tiles.push_back({.group_index = index, .partial_bytes = tiles_[index].groupings.get_size()});
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const ByteTile& tile = tiles_[task.tile_index];
    const std::string& name = scan_.check.column_names[tile.column_index];
    ByteCounter counter(tile.groupings, context_.dataset->get_cell_rules(name).type.kind == TypeKind::kText);
    CellTally tally(counter, {.code_count = static_cast<uint16_t>(code_count_),
                              .max_number_count = SIZE_MAX,
                              .needs_digits = findings_[tile.column_index].has_large_numbers,
                              .has_weights = has_weights_});
    const auto codes = scan_.get_row_codes(context_, shard, /*has_training_rows=*/false);
    if (!has_weights_) {
      tally.set_rows(*codes);
      tally_shard(context_, name, shard, tally);
      return encode_counters(counter.take_counters());
    }
    const auto weights = ColumnScan::get_row_weights(context_, shard);
    std::vector<uint16_t> tallied_codes(codes->size());
    Counters totals(counter_count_ + kWeightCounterCount);
    for (size_t row = 0; row < codes->size(); ++row) {
      tallied_codes[row] = weight_codes_.convert_row_code((*codes)[row]);
      add_weight_counters((*weights)[row], &totals[tallied_codes[row] * kWeightCounterCount]);
    }
    tally.set_rows(tallied_codes, *weights);
    tally_shard(context_, name, shard, tally);
    Counters counters = counter.take_counters();
    counters.insert(counters.end(), totals.begin(), totals.end() - kWeightCounterCount);
    return encode_counters(counters);
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return {{scan_.check.column_names[tiles_[tile_index].column_index], shard}};
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return encode_counters(sum_encoded_counters(partials));
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    const ByteTile& tile = tiles_[task.tile_index];
    const Counters counters = sum_encoded_counters(partials);
    const CountSpan totals = has_weights_ ? CountSpan(counters).last(counter_count_) : scan_.totals;
    const size_t stratum_size = counter_count_ / scan_.check.strata.size();
    for (uint64_t stratum_index = 0; stratum_index < scan_.check.strata.size(); ++stratum_index) {
      const size_t counter_index = stratum_index * stratum_size;
      const double excess =
          tile.groupings.compute_max_excess(counters, counter_index, totals.subspan(counter_index, stratum_size),
                                            std::bind_front(&ByteCheckStep::compute_excess, this),
                                            /*checks_prefixes=*/!findings_[tile.column_index].is_randomization_unit);
      if (excess == 0) continue;
      ByteWriter writer;
      writer.write_fixed(excess);
      const uint64_t key =
          stratum_index << kStratumShift | uint64_t{tile.column_index} << kColumnShift | tile.first_position;
      return {.entries = {{key, writer.take_bytes()}}};
    }
    return {};
  }

  [[nodiscard]] uint32_t get_column_index(uint32_t tile_index) const { return tiles_[tile_index].column_index; }

 private:
  struct ByteTile {
    uint32_t column_index;
    uint32_t first_position;
    ByteGroupings groupings;
  };

  // With weights, it is 1 for any imbalance.
  [[nodiscard]] double compute_excess(std::span<const ClassCounts> groups, bool has_ranges) const {
    const Settings& settings = context_.job->settings;
    if (!has_weights_)
      return compute_allocation_excess(groups, settings.treatment.design_effect, scan_.check.levels, has_ranges);
    std::vector<Totals> totals(groups.size());
    std::ranges::transform(groups, totals.begin(), std::bind_front(&WeightCodes::read_counters, &weight_codes_));
    return are_weights_unbalanced(settings, totals) ? 1 : 0;
  }

  const JobContext& context_;
  const ColumnScan& scan_;
  std::span<const ColumnFindings> findings_;
  ProgressRange progress_;
  bool has_weights_;
  WeightCodes weight_codes_;
  size_t code_count_;
  size_t counter_count_;  // Of a group.
  std::vector<ByteTile> tiles_;
};

}  // namespace

std::unique_ptr<Step> create_byte_check_step(const JobContext& context, const ColumnScan& scan,
                                             std::span<const ColumnFindings> findings, ProgressRange progress) {
  if (std::ranges::none_of(findings, &ColumnFindings::checked_byte_count)) return nullptr;
  auto step = std::make_unique<ByteCheckStep>(context, scan, findings, progress);
  const auto find_result = [&context, &scan, step = step.get()](uint32_t tile_index) {
    return scan.find_passed_column(context, step->get_column_index(tile_index)) ? std::optional(ResultEntries())
                                                                                : std::nullopt;
  };
  return skip_known_tiles(std::move(step), find_result);
}

void apply_byte_check_decision(const ResultEntries& decision, std::span<ColumnFindings> findings) {
  for (const auto& [key, entry] : decision) {
    ColumnFindings& column = findings[static_cast<uint32_t>(key >> kColumnShift)];
    if (column.is_confounded()) continue;
    column.excess = ByteReader(entry).read_fixed<double>();
    column.stratum_index = key >> kStratumShift;
  }
}

}  // namespace exactsplit
