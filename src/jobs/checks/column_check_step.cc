#include "jobs/checks/column_check_step.h"

#include <algorithm>
#include <array>

#include "cache/cache.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "jobs/checks/constant_allocation.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "scoring/randomization/confounding.h"
#include "shard/row_classes.h"
#include "shard/row_strata.h"

namespace exactsplit {
namespace {

// A histogram briefly holds three times as many, which fit in kMaxUnchargedScratchBytes.
constexpr size_t kMaxCounterCount = size_t{1} << 18;
// Plus a stratum index: the key of a confounding entry.
constexpr uint64_t kFirstStratumKey = uint64_t{1} << 32;

// One tile for each column. Its partial sums are CellKeyHistograms.
class ColumnCheckStep final : public Step {
 public:
  ColumnCheckStep(const JobContext& context, ColumnCheck check, ProgressRange progress)
      : context_(context),
        check_(std::move(check)),
        progress_(progress),
        column_indices_(context.dataset->sort_by_storage_order(check_.column_names)) {
    ByteWriter writer;
    writer.write_string(compute_class_rules_digest(context));
    writer.write_string(context.job->settings.treatment.strata.value_or(""));
    for (const auto& stratum : check_.strata) writer.write_string(stratum.value_or(""));
    cache_prefix_ = "keys/" + compute_sha256(writer.take_bytes());
  }

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{.phase = "confounding", .progress_begin = progress_.begin, .progress_end = progress_.end};
    const uint64_t partial_bytes = check_.create_histogram(context_).estimate_encoded_bytes();
    for (uint32_t index = 0; index < column_indices_.size(); ++index) {
      layout.tiles.push_back({.group_index = index, .partial_bytes = partial_bytes});
    }
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return *context_.cache->find_or_create_object<const Bytes>(get_cache_key(task.tile_index, shard), [&] {
      CellKeyHistogram histogram = check_.create_histogram(context_);
      read_cell_keys(*context_.dataset, get_column_name(task.tile_index), shard,
                     ignore_filtered_rows(context_, shard, shard),
                     check_.create_key_counter(context_, shard, histogram));
      const auto partial = std::make_shared<const Bytes>(histogram.encode_histogram());
      return SizedObject<const Bytes>{partial, partial->capacity()};
    });
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    if (context_.cache->find_object<const Bytes>(get_cache_key(tile_index, shard))) return {};
    return {{get_column_name(tile_index), shard}};
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return sum_partials(partials).encode_histogram();
  }

  // Only the first refused stratum is reported.
  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    const std::vector<KeyBin> bins = sum_partials(partials).list_bins();
    const std::string& name = get_column_name(task.tile_index);
    const Rational& design_effect = context_.job->settings.treatment.design_effect;
    for (size_t index = 0; index < check_.strata.size(); ++index) {
      const std::vector<KeyBin> stratum_bins = check_.select_stratum_bins(bins, index);
      const std::vector<ClassCounts> groups = find_confounded_grouping(stratum_bins, design_effect);
      if (groups.empty()) continue;
      const RangeAdvice advice = find_constant_allocation(name, stratum_bins);
      return {.entries = {
                  {kFirstStratumKey + index, create_confounding_entry(name, groups, design_effect, advice).value()}}};
    }
    return {};
  }

  void merge_entry(uint64_t /*key*/, ByteView entry, Bytes& merged) const override {
    merge_confounding_entry(entry, merged);
  }

 private:
  [[nodiscard]] const std::string& get_column_name(uint32_t tile_index) const {
    return check_.column_names[column_indices_[tile_index]];
  }

  [[nodiscard]] CacheKey get_cache_key(uint32_t tile_index, RowRange shard) const {
    return {fmt::format("{}/{}/{}", cache_prefix_, context_.dataset->identify_rows(shard)->digest,
                        get_column_name(tile_index))};
  }

  [[nodiscard]] CellKeyHistogram sum_partials(std::span<const ByteView> partials) const {
    CellKeyHistogram histogram = check_.create_histogram(context_);
    for (const ByteView partial : partials) histogram.add_encoded_histogram(partial);
    return histogram;
  }

  const JobContext& context_;
  ColumnCheck check_;
  ProgressRange progress_;
  std::vector<uint32_t> column_indices_;  // By tile.
  std::string cache_prefix_;
};

}  // namespace

std::unique_ptr<Step> ColumnCheck::create_step(const JobContext& context, ProgressRange progress) const {
  if (column_names.empty()) return nullptr;
  ByteWriter description;
  description.write_string(format_rational(context.job->settings.treatment.design_effect));
  for (const std::string& name : column_names)
    description.write_string(context.dataset->encode_column_rules(name, /*has_categories=*/true));
  return create_cached_step(std::make_unique<ColumnCheckStep>(context, *this, progress), context,
                            description.take_bytes());
}

void ColumnCheck::check_decision(const ResultEntries& decision, std::string_view option) const {
  const auto entry = decision.lower_bound(kFirstStratumKey);
  if (entry != decision.end())
    throw_confounding_error(entry->second, option, strata.at(entry->first - kFirstStratumKey));
}

std::vector<uint8_t> ColumnCheck::list_stratum_indices(const JobContext& context, RowRange shard) const {
  if (strata.size() == 1) return {};
  std::vector<std::string> texts(strata.size());
  std::ranges::transform(strata, texts.begin(), [](const auto& stratum) { return stratum.value(); });
  return list_row_strata(context, shard, texts);
}

CellKeyHistogram ColumnCheck::create_histogram(const JobContext& context) const {
  const size_t counter_count = strata.size() * context.job->settings.get_class_count();
  return {counter_count, std::min(CellKeyHistogram::kMaxBinCount, kMaxCounterCount / counter_count)};
}

CellKeyConsumer ColumnCheck::create_key_counter(const JobContext& context, RowRange shard,
                                                CellKeyHistogram& histogram) const {
  return
      [&histogram, classes = get_row_classes(context, shard), stratum_indices = list_stratum_indices(context, shard),
       class_count = size_t{context.job->settings.get_class_count()}](uint64_t offset, std::span<const CellKey> keys) {
        const uint8_t* row_classes = classes->data() + offset;
        const uint8_t* row_strata = stratum_indices.empty() ? nullptr : stratum_indices.data() + offset;
        // Selects without a branch, because a holdout's rows are unpredictable.
        std::array<uint16_t, kMaxCellKeyBatchRows> rows;
        size_t row_count = 0;
        for (size_t row = 0; row < keys.size(); ++row) {
          rows[row_count] = row;
          row_count += row_classes[row] != kFilteredRowClass;
        }
        for (const size_t row : std::span(rows).first(row_count))
          ++histogram.get_counters(
              keys[row])[(row_strata == nullptr ? 0 : row_strata[row] * class_count) + row_classes[row]];
      };
}

std::vector<KeyBin> ColumnCheck::select_stratum_bins(std::span<const KeyBin> bins, size_t stratum_index) const {
  std::vector<KeyBin> stratum_bins;
  for (const KeyBin& bin : bins) {
    const size_t class_count = bin.counters.size() / strata.size();
    const CountSpan counts = std::span(bin.counters).subspan(stratum_index * class_count, class_count);
    if (count_rows(counts) > 0) stratum_bins.push_back({bin.first_key, {counts.begin(), counts.end()}});
  }
  return stratum_bins;
}

// Few ranges reveal a gradual imbalance, and single bins one in a few values.
std::vector<ClassCounts> find_confounded_grouping(const std::vector<KeyBin>& bins, const Rational& design_effect,
                                                  size_t max_group_count) {
  for (std::vector<KeyBin> grouping : {merge_into_ranges(bins, kCheckedRangeCount), bins}) {
    if (grouping.size() > max_group_count) continue;
    std::vector<ClassCounts> groups(grouping.size());
    std::ranges::transform(grouping, groups.begin(), [](KeyBin& bin) { return std::move(bin.counters); });
    if (compute_confounding_excess(groups, design_effect)) return groups;
  }
  return {};
}

}  // namespace exactsplit
