#include "jobs/inspect/amount_distribution.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>
#include <set>

#include "jobs/inspect/cell_key_histogram.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "shard/amount_reader.h"
#include "shard/chunked_read.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// The counters of a bin: its rows, and the low and the high bits of each y plus kWeightedAmountLimit.
enum AmountCounter : uint8_t { kRowCount, kLowAmount, kHighAmount, kAmountCounterCount };
constexpr int kLowAmountBitCount = 23;
constexpr double kMaxLevelValue = 1 << 20;

CellKeyHistogram create_histogram() { return {kAmountCounterCount, CellKeyHistogram::kMaxBinCount}; }

CellKeyHistogram sum_histograms(std::span<const ByteView> partials) {
  CellKeyHistogram histogram = create_histogram();
  for (const ByteView partial : partials) histogram.add_encoded_histogram(partial);
  return histogram;
}

CellKey get_amount_key(int64_t amount) { return get_number_key(static_cast<double>(amount)); }

// Calls visit_chunk(rows, classes, amounts) on several threads.
void visit_amounts(const JobContext& context, RowRange shard, std::span<const uint8_t> shard_classes,
                   const auto& visit_chunk) {
  read_in_chunks(context, context.job->settings.list_summed_columns(), shard, [&](RowRange rows) {
    const auto classes = shard_classes.subspan(rows.begin - shard.begin, rows.size());
    visit_chunk(rows, classes, read_chunk_amounts(context, rows, classes).amounts);
  });
}

class AmountStep final : public SummaryStep {
 public:
  AmountStep(const JobContext& context, double progress)
      : SummaryStep("amounts", {progress, progress}), context_(context) {}

  Bytes compute_partial(const TileTask& /*task*/, RowRange shard) override {
    std::mutex mutex;
    CellKeyHistogram sum = create_histogram();
    const auto count_chunk = [&](RowRange, std::span<const uint8_t> classes, std::span<const int64_t> amounts) {
      CellKeyHistogram histogram = create_histogram();
      for (size_t row = 0; row < amounts.size(); ++row) {
        if (classes[row] == kFilteredRowClass) continue;
        uint64_t* counters = histogram.get_counters(get_amount_key(amounts[row]));
        const auto offset_amount = static_cast<uint64_t>(amounts[row] + kWeightedAmountLimit);
        ++counters[kRowCount];
        counters[kLowAmount] += offset_amount % (uint64_t{1} << kLowAmountBitCount);
        counters[kHighAmount] += offset_amount >> kLowAmountBitCount;
      }
      const Bytes encoded = histogram.encode_histogram();
      const std::scoped_lock lock(mutex);
      sum.add_encoded_histogram(encoded);
    };
    visit_amounts(context_, shard, *get_row_classes(context_, shard), count_chunk);
    return sum.encode_histogram();
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return sum_histograms(partials).encode_histogram();
  }

 private:
  const JobContext& context_;
};

}  // namespace

std::vector<uint8_t> AmountRanges::list_row_ranges(const JobContext& context, RowRange shard,
                                                   std::span<const uint8_t> classes) const {
  std::vector<uint8_t> indices(shard.size());
  visit_amounts(context, shard, classes, [&](RowRange rows, auto /*classes*/, std::span<const int64_t> amounts) {
    std::ranges::transform(amounts, indices.data() + (rows.begin - shard.begin), [this](int64_t amount) {
      return std::ranges::count_if(edges, [key = get_amount_key(amount)](CellKey edge) { return edge <= key; });
    });
  });
  return indices;
}

std::unique_ptr<Step> AmountDistribution::create_step(const JobContext& context, double progress) {
  if (!context.job->settings.has_outcome()) return nullptr;
  return create_cached_step(std::make_unique<AmountStep>(context, progress), context,
                            compute_row_class_digest(context));
}

AmountDistribution::AmountDistribution(const ResultEntries& decision) {
  const ByteView encoded = SummaryStep::get_sum(decision);
  double preceding_row_count = 0;
  Int128 origin = 0;
  for (const auto& [first_key, counters] : sum_histograms({&encoded, 1}).list_bins()) {
    const Int128 sum = (Int128{counters[kHighAmount]} << kLowAmountBitCount) + counters[kLowAmount];
    if (bins_.empty()) origin = sum / counters[kRowCount];
    const auto row_count = static_cast<double>(counters[kRowCount]);
    bins_.push_back({first_key, row_count, static_cast<double>(sum - origin * counters[kRowCount]) / row_count,
                     preceding_row_count + row_count / 2});
    preceding_row_count += row_count;
  }
  // Otherwise a few extreme amounts would have all of the variance, and hide a dependence among the other rows.
  constexpr double kMaxClippedRowCount = 32;
  constexpr double kMaxClippedShare = 1.0 / 8;  // Of the rows without the most frequent amount.
  const double clipped_count =
      std::min(kMaxClippedRowCount,
               kMaxClippedShare * (preceding_row_count - std::ranges::max(bins_, {}, &Bin::row_count).row_count));
  const auto find_amount = [this](double rank) {
    return std::ranges::find_if(bins_, [rank](const Bin& bin) { return bin.mean_rank + bin.row_count / 2 >= rank; })
        ->mean_amount;
  };
  const double min_amount = find_amount(clipped_count);
  const double max_amount = find_amount(preceding_row_count - clipped_count);
  for (Bin& bin : bins_) bin.mean_amount = std::clamp(bin.mean_amount, min_amount, max_amount);
}

AmountRanges AmountDistribution::select_ranges(size_t range_count) const {
  std::set<size_t> ends = {bins_.size()};
  while (ends.size() < std::min(range_count, bins_.size())) {
    const auto value = ends.size() % 2 == 1 ? &Bin::mean_rank : &Bin::mean_amount;
    std::pair<double, size_t> best_cut = {-1, 0};  // The explained sum of squares, and the first bin on the right.
    for (size_t begin = 0; const size_t end : ends) {
      double row_count = 0;
      double sum = 0;
      for (const Bin& bin : std::span(bins_).first(end).subspan(begin)) {
        row_count += bin.row_count;
        sum += bin.row_count * bin.*value;
      }
      double left_row_count = 0;
      double left_deviation = 0;
      for (size_t index = std::exchange(begin, end); index + 1 < end; ++index) {
        left_row_count += bins_[index].row_count;
        left_deviation += bins_[index].row_count * (bins_[index].*value - sum / row_count);
        const double gain =
            left_deviation * left_deviation * row_count / (left_row_count * (row_count - left_row_count));
        best_cut = std::max(best_cut, {gain, index + 1});
      }
    }
    ends.insert(best_cut.second);
  }
  ends.erase(bins_.size());
  AmountRanges ranges;
  for (const size_t end : ends) ranges.edges.push_back(bins_[end].first_key);
  return ranges;
}

std::vector<AmountRanges> AmountDistribution::list_labels(size_t treatment_count) const {
  constexpr double kMinFrequentShare = 0.02;
  // A rarer greatest amount is a cap, whose rows any good predictor of the amount separates.
  constexpr double kMinGreatestShare = 0.25;
  const double row_count = bins_.back().mean_rank + bins_.back().row_count / 2;
  std::vector<size_t> indices(bins_.size() - (bins_.back().row_count < kMinGreatestShare * row_count ? 1 : 0));
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(), [this](size_t index) { return bins_[index].row_count; });
  const auto isolate_bin = [this](size_t index, AmountRanges& ranges) {
    ranges.edges.push_back(bins_[index].first_key);
    ranges.edges.push_back(index + 1 == bins_.size() ? UINT64_MAX : bins_[index + 1].first_key);
  };
  AmountRanges mode;
  isolate_bin(indices.front(), mode);
  AmountRanges frequent;
  for (const size_t index : std::span(indices).first(std::min(treatment_count, indices.size()))) {
    if (bins_[index].row_count >= kMinFrequentShare * row_count) isolate_bin(index, frequent);
  }
  if (frequent.edges.size() <= mode.edges.size()) return {select_ranges(2), mode};
  std::ranges::sort(frequent.edges);
  return {select_ranges(2), mode, frequent, {{frequent.edges.back()}}};
}

OutcomeLevels AmountDistribution::compute_levels(const AmountRanges& ranges) const {
  if (ranges.edges.empty()) return {};
  std::vector<double> means(ranges.edges.size() + 1);
  std::vector<double> row_counts(means.size());
  for (const Bin& bin : bins_) {
    const size_t index = std::ranges::upper_bound(ranges.edges, bin.first_key) - ranges.edges.begin();
    row_counts[index] += bin.row_count;
    means[index] += bin.row_count * bin.mean_amount;
  }
  std::ranges::transform(means, row_counts, means.begin(), std::divides());
  OutcomeLevels levels{std::vector<int64_t>(means.size())};
  std::ranges::transform(means, levels.values.begin(), [&](double mean) {
    return std::llround(kMaxLevelValue * (mean - means.front()) / (means.back() - means.front()));
  });
  return levels;
}

}  // namespace exactsplit
