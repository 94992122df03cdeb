#include "jobs/train/sample_ranking.h"

#include <algorithm>

#include "input/dataset.h"
#include "step/counter_step.h"

namespace exactsplit {
namespace {

constexpr size_t kSampleBinCount = 16;
const std::string kPhase = "sample";

ManifestColumn coarsen_column(const ManifestColumn& column) {
  ManifestColumn coarse_column{.name = column.name, .kind = column.kind};
  for (size_t index = 1; index < kSampleBinCount; ++index) {
    coarse_column.edges.push_back(column.edges[index * (column.edges.size() + 1) / kSampleBinCount - 1]);
  }
  return coarse_column;
}

}  // namespace

std::vector<RowRange> select_sample(std::span<const RowRange> files) {
  constexpr uint64_t kMaxPeriod = uint64_t{1} << 20;
  constexpr uint64_t kMinRangeCount = 16;
  constexpr uint64_t kSufficientRowCount = 40'000'000;
  const uint64_t row_count = files.back().end;
  const uint64_t period = std::clamp<uint64_t>(row_count / kMinRangeCount, 1, kMaxPeriod);
  const uint64_t length = 1 + period / std::clamp<uint64_t>(row_count / kSufficientRowCount, 32, 100);
  RangeSet sample;
  for (uint64_t row = 0; row < row_count; row += period) {
    const uint64_t file_begin = std::ranges::upper_bound(files, row, {}, &RowRange::end)->begin;
    const uint64_t begin = row - file_begin < period ? file_begin : row;
    sample.insert(Range{begin, std::min(row_count, begin + length)});
  }
  return sample.get_ranges();
}

SampleRanking::SampleRanking(const SearchInput& search, uint32_t level_count, bool is_forced)
    : settings_(search.settings),
      level_count_(level_count),
      is_forced_(is_forced),
      source_(search.source.get_context(), select_sample(search.source.get_context().dataset->list_file_rows())),
      ranking_(search.features.size()) {
  settings_.tree->criterion = get_ranking_criterion(settings_.tree->criterion);
  const uint64_t row_count = source_.get_context().dataset->get_row_count();
  const uint64_t divisor = row_count / source_.count_rows({0, row_count});
  const auto scale_minimum = [=](uint64_t& minimum, uint64_t default_minimum) {
    minimum = std::max(std::min(minimum, default_minimum), minimum / divisor);
  };
  scale_minimum(settings_.tree->min_leaf_rows, TreeSettings().min_leaf_rows);
  scale_minimum(settings_.min_treatment_rows, Settings().min_treatment_rows);
  strata_ = replace_settings({search.strata.begin(), search.strata.end()}, settings_);
  coarse_columns_.reserve(search.features.size());
  for (const ManifestColumn* feature : search.features) {
    const bool has_many_bins = feature->edges.size() >= HistogramShape::kStrideMultiple - 1;
    features_.push_back(has_many_bins ? &coarse_columns_.emplace_back(coarsen_column(*feature)) : feature);
  }
}

std::vector<uint64_t> SampleRanking::count_classes(RowRange shard) const {
  const size_t class_count = settings_.get_class_count();
  Counters counts(strata_.size() * class_count);
  const std::shared_ptr<const RowClasses> classes = source_.get_classes(shard);
  const std::vector<uint8_t> row_strata =
      source_.has_strata() ? source_.list_strata(shard) : std::vector<uint8_t>(classes->size());
  for (size_t row = 0; row < classes->size(); ++row) {
    if ((*classes)[row] != kFilteredRowClass) ++counts[row_strata[row] * class_count + (*classes)[row]];
  }
  return counts;
}

std::unique_ptr<Step> SampleRanking::create_step(ProgressRange progress) {
  if (!grower_)
    return std::make_unique<CounterStep>(kPhase, progress, [this](RowRange shard) { return count_classes(shard); });
  if (is_noise_ || grower_->get_frontier().empty()) return nullptr;
  return grower_->create_pass(grower_->get_tree(),
                              {.phase = kPhase, .progress = progress, .ranked_depth = level_count_});
}

void SampleRanking::apply_decision(const ResultEntries& decision) {
  if (!grower_) {
    const Counters counts = CounterStep::read_decision(decision);
    std::vector<ClassCounts> root_counts(strata_.size());
    for (size_t index = 0; index < strata_.size(); ++index) {
      root_counts[index] =
          strata_[index].compact_counts(CountSpan(counts).subspan(index * settings_.get_class_count()));
    }
    const auto tree = std::make_shared<const Tree>(std::move(root_counts));
    grower_.emplace(SearchInput{source_, settings_, strata_, features_}, level_count_, tree, tree->list_roots());
    return;
  }
  const bool is_first_level = (*grower_->get_tree())[grower_->get_frontier().front()].id == kRootNodeId;
  const std::vector<uint32_t> split_nodes = grower_->apply_decision(decision);
  ranking_.add_decision(decision);
  if (is_first_level) is_noise_ = !is_forced_ && !are_splits_significant(strata_, *grower_->get_tree(), split_nodes);
}

std::vector<uint32_t> SampleRanking::select_candidates() const {
  if (is_noise_) return {};
  const Tree& tree = *grower_->get_tree();
  std::vector<uint32_t> candidates = ranking_.select_candidates(tree, tree.list_roots(), GainPrecision::kSampled);
  if (is_forced_ && candidates.empty()) candidates = {0};
  return candidates;
}

}  // namespace exactsplit
