#include "jobs/train/sample_ranking.h"

#include <algorithm>

#include "input/dataset.h"
#include "jobs/train/column_step.h"
#include "shard/coarse_column.h"

namespace exactsplit {
namespace {

// Returns the entry of one feature in one node: its ranking gain and its significance.
Bytes encode_rank(const Settings& settings, const std::optional<Split>& split) {
  ByteWriter writer;
  writer.write_fixed(get_ranking_gain(split));
  writer.write_fixed<float>(split ? compute_significance(settings, split->get_left(), split->get_right()) : 0);
  return writer.take_bytes();
}

Bytes rank_histogram(const Settings& settings, ColumnKind kind, const SumHistogram& histogram) {
  return encode_rank(settings,
                     find_balanced_split(settings, histogram.sum_bins(0, histogram.get_bin_count()), kind, histogram));
}

Bytes rank_histogram(const Settings& settings, ColumnKind kind, HistogramView<const uint64_t> histogram) {
  ClassCounts counts(histogram.shape.class_count);
  for (uint32_t index = 0; index < counts.size(); ++index)
    counts[index] = count_rows(histogram.get_class_counts(index));
  return encode_rank(settings, find_balanced_split(settings, counts, kind, histogram));
}

}  // namespace

std::vector<RowRange> select_sample(std::span<const RowRange> files, const StripeMap& stripes, uint32_t worker_count) {
  constexpr uint64_t kMaxPeriod = uint64_t{1} << 23;
  constexpr uint32_t kMinRangeCount = 16;
  // Fewer sampled rows miss weak winners, which costs a further pass (journal/speculation.md).
  constexpr uint64_t kSufficientRowCount = 24'000'000;
  constexpr uint64_t kMinRowsPerSampledRow = 7;
  constexpr uint64_t kMaxRowsPerSampledRow = 32;
  const uint64_t row_count = files.back().end;
  // Each range costs a read of every column, so a worker has about one.
  const uint64_t range_count = std::max(kMinRangeCount, worker_count);
  const uint64_t period = std::min((row_count + range_count - 1) / range_count, kMaxPeriod);
  const uint64_t length =
      1 + period / std::clamp(row_count / kSufficientRowCount, kMinRowsPerSampledRow, kMaxRowsPerSampledRow);
  RangeSet sample;
  for (uint64_t row = 0; row < row_count; row += period) {
    const uint64_t file_begin = std::ranges::upper_bound(files, row, {}, &RowRange::end)->begin;
    const uint64_t begin = row - file_begin < period ? file_begin : row;
    const RowRange first_stripe = stripes.find_stripe(begin);
    if (2 * length < first_stripe.size()) {
      sample.insert(Range{begin, std::min(row_count, begin + length)});
      continue;
    }
    const uint64_t end = std::min(row_count, first_stripe.begin + length);
    const RowRange last_stripe = stripes.find_stripe(end - 1);
    const bool includes_last_stripe = 2 * (end - last_stripe.begin) >= last_stripe.size();
    sample.insert(Range{first_stripe.begin, includes_last_stripe ? last_stripe.end : last_stripe.begin});
  }
  return sample.get_ranges();
}

SampleRanking::SampleRanking(const SearchInput& search, TreePointer tree, std::vector<uint32_t> nodes)
    : strata_(search.strata),
      tree_(std::move(tree)),
      nodes_(std::move(nodes)),
      source_(search.source, select_sample(search.source.get_context().dataset->list_file_rows(),
                                           search.source.get_context().dataset->get_stripes(),
                                           search.source.get_context().cluster.worker_count)) {
  coarse_columns_.reserve(search.features.size());
  for (const ManifestColumn* feature : search.features) {
    const bool has_many_bins = feature->edges.size() >= HistogramShape::kStrideMultiple - 1;
    features_.push_back(has_many_bins ? &coarse_columns_.emplace_back(coarsen_column(*feature)) : feature);
    if (has_many_bins) source_.add_coarse_column(coarse_columns_.back(), *feature);
  }
}

std::unique_ptr<Step> SampleRanking::create_step(double progress) const {
  const auto rank_column = [this](const ManifestColumn& column, uint32_t node_index, HistogramView<uint64_t> histogram,
                                  SumHistogramView sums, ResultEntries& entries) {
    const uint64_t feature_index = std::ranges::find(features_, &column) - features_.begin();
    const Stratum& stratum = strata_[(*tree_)[node_index].stratum_index];
    if (stratum.settings->sums) {
      entries[feature_index << 32 | node_index] =
          rank_histogram(*stratum.settings, column.kind, SumHistogram({histogram, {}, sums}, stratum.treatments));
      return;
    }
    stratum.visit_compacted_histogram(histogram, [&](HistogramView<const uint64_t> compacted) {
      entries[feature_index << 32 | node_index] = rank_histogram(*stratum.settings, column.kind, compacted);
    });
  };
  return create_column_step({source_, tree_, nodes_, features_, rank_column}, "sample", progress);
}

std::optional<FeatureRanking> SampleRanking::read_decision(const ResultEntries& decision, bool is_forced) const {
  FeatureRanking ranking(features_.size());
  std::vector<bool> is_significant(tree_->size());
  for (const auto& [key, entry] : decision) {
    ByteReader reader(entry);
    const auto node_index = static_cast<uint32_t>(key);
    ranking.set_gain(node_index, key >> 32, reader.read_fixed<float>());
    if (reader.read_fixed<float>() > 1) is_significant.at(node_index) = true;
  }
  if (!is_forced && !has_majority(*tree_, nodes_, [&](uint32_t index) { return is_significant[index]; }))
    return std::nullopt;
  return ranking;
}

}  // namespace exactsplit
