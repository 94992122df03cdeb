#include "counting/column_counter.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "common/preemption.h"
#include "counting/pending_prefetch.h"
#include "encoding/scratch_buffer.h"
#include "model/class_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/column_counter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// The size of `counters` is a multiple of kCacheLineSize.
uint64_t sum_counters(std::span<const uint8_t> counters) {
  const hn::CappedTag<uint8_t, kCacheLineSize> tag;
  const hn::DFromV<decltype(hn::SumsOf8(hn::Zero(tag)))> sum_tag;
  auto sums = hn::Zero(sum_tag);
  HWY_UNROLL(4)
  for (size_t index = 0; index < counters.size(); index += hn::Lanes(tag))
    sums = hn::Add(sums, hn::SumsOf8(hn::LoadU(tag, &counters[index])));
  return hn::ReduceSum(sum_tag, sums);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(sum_counters);

namespace {

// Larger tables leave the L2 cache between stripes, so a shard is counted one treatment at a time.
constexpr size_t kMaxResidentTableBytes = size_t{300} << 10;
// With fewer rows, summing the counters costs more than sampled checks save.
constexpr size_t kMaxSummedCountersPerRow = 4;

// Returns a bin that at least a fifth of `bins` have, or kNoFrequentBin.
uint32_t find_frequent_bin(std::span<const uint16_t> bins) {
  constexpr size_t kMinSampleSize = 256;
  constexpr size_t kCandidateCount = 16;
  if (bins.size() < kMinSampleSize) return kNoFrequentBin;
  const auto count_small_sample = [=](uint16_t bin) { return std::ranges::count(bins.first<kMinSampleSize>(), bin); };
  const uint16_t bin = std::ranges::max(bins.first<kCandidateCount>(), {}, count_small_sample);
  return std::cmp_greater_equal(5 * std::ranges::count(bins, bin), bins.size()) ? bin : kNoFrequentBin;
}

class ColumnCounter {
 public:
  ColumnCounter(const RowSegments& segments, ColumnCounters& column, uint16_t* listed_bins)
      : segments_(segments),
        column_(column),
        listed_bins_(listed_bins),
        selected_count_(segments.get_selection().get_selected_count()),
        overflows_(get_overflow_buffer(column.increment_count + selected_count_)),
        tables_{.counters = column.counters,
                .stride = column.stride * column.copy_count,
                .copy_stride = column.copy_count > 1 ? column.stride : 0,
                .skipped_bin = column.skipped_bin,
                .overflow_end = overflows_,
                .run = segments.get_table_runs().data()},
        listed_rows_(segments.get_listed_rows()),
        end_position_(selected_count_) {
    if (column.counter_size > 1) tables_.counters = reinterpret_cast<uint32_t*>(column.counters);
  }

  ColumnConsumer create_consumer() {
    ColumnConsumer consumer{consume_bins_};
    if (count_table_bytes() > kMaxResidentTableBytes)
      consumer.consume_packed_rows = [this](const PackedRows& rows) { count_packed_rows(rows); };
    return consumer;
  }

  void finish_shard() {
    if (read_count_ != selected_count_)
      throw_internal("cannot count column: read {} rows, expected {}", read_count_, selected_count_);
    store_overflows();
    column_.skipped_bin = tables_.skipped_bin;
    column_.increment_count += tables_.increment_count;
    if (selected_count_ > 0) column_.has_sampled_checks = has_sampled_checks();
  }

 private:
  static uint32_t* get_overflow_buffer(size_t row_count) {
    thread_local ScratchBuffer<uint32_t> buffer;
    return buffer.get_span(row_count / kRowsPerSampledOverflow + 1).data();
  }

  [[nodiscard]] size_t count_table_bytes() const { return segments_.get_table_count() * column_.get_table_bytes(); }
  [[nodiscard]] bool has_sampled_checks() const { return std::holds_alternative<int8_t*>(tables_.counters); }

  void store_overflows() {
    const uint32_t row_count = has_sampled_checks() ? kRowsPerSampledOverflow : kRowsPerWrap;
    for (uint32_t stored_count = 0; stored_count < row_count; stored_count += column_.rows_per_overflow)
      column_.overflows.insert(column_.overflows.end(), overflows_, tables_.overflow_end);
    tables_.overflow_end = overflows_;
  }

  void count_bins(std::span<const uint16_t> bins) {
    yield_to_small_jobs();
    const size_t first_position = std::exchange(position_, position_ + bins.size());
    const bool is_first_chunk = std::exchange(read_count_, read_count_ + bins.size()) < kChunkRowCount;
    if (position_ > end_position_) return;
    if (segments_.get_listed_rows().size() < selected_count_) {
      if (is_first_chunk && tables_.skipped_bin == kNoFrequentBin) tables_.skipped_bin = find_frequent_bin(bins);
      increment_counters(bins, tables_);
    }
    auto row = listed_rows_.begin();
    for (; row != listed_rows_.end() && row->position < position_; ++row)
      listed_bins_[row->list_index] = bins[row->position - first_position];
    listed_rows_ = {row, listed_rows_.end()};
  }

  // All of `rows` are selected, and none is listed.
  void count_packed_bins(const BinColumnView& bins, Range rows) {
    if (read_count_ < kChunkRowCount) {
      // count_bins searches them for a frequent bin.
      const size_t end_row = std::min(rows.end, hwy::RoundUpTo(rows.begin + kChunkRowCount, kChunkRowCount));
      read_all_bins(bins, {std::exchange(rows.begin, end_row), end_row}, consume_bins_);
    }
    yield_to_small_jobs();
    increment_counters(bins, rows, tables_);
    position_ += rows.size();
    read_count_ += rows.size();
  }

  // `run_ranges` are from get_treatment_order.
  void count_runs(const PackedRows& rows, std::span<const Range> run_ranges) {
    const std::span<const RowSegments::ListedRow> all_listed_rows = segments_.get_listed_rows();
    for (const Range indices : run_ranges) {
      const TableRun& first_run = segments_.get_table_runs()[indices.begin];
      const TableRun& last_run = segments_.get_table_runs()[indices.end - 1];
      tables_.run = &first_run;
      tables_.position = position_ = first_run.positions.begin;
      end_position_ = last_run.positions.end;
      listed_rows_ = {std::ranges::lower_bound(all_listed_rows, position_, {}, &RowSegments::ListedRow::position),
                      all_listed_rows.end()};
      const Range run_rows{first_run.rows.begin, last_run.rows.end};
      if (run_rows.size() != end_position_ - position_ ||
          (!listed_rows_.empty() && listed_rows_.front().position < end_position_)) {
        rows.read_bins(segments_.get_selection(), run_rows, consume_bins_);
        continue;
      }
      rows.visit_parts(run_rows, [this](const BinColumnView& bins, Range column_rows, size_t /*first_row*/) {
        count_packed_bins(bins, column_rows);
      });
    }
  }

  // Visits the tables of `treatment` that have at least `min_row_count` rows in the shard.
  template <typename Visitor>
  void visit_tables(size_t treatment, size_t min_row_count, Visitor visit) const {
    const std::span<const RowSegments::Segment> segments = segments_.get_segments();
    const size_t class_count = segments_.get_class_count();
    const size_t table_bytes = column_.get_table_bytes();
    for (size_t class_index = count_classes(treatment);
         class_index < std::min<size_t>(count_classes(treatment + 1), class_count); ++class_index) {
      for (size_t index = class_index; index < segments.size(); index += class_count) {
        if (const auto [row_count, table_index] = segments[index]; table_index != 0 && row_count >= min_row_count)
          visit(std::span(column_.counters + table_index * table_bytes, table_bytes));
      }
    }
  }

  // It also loads the tables. Sequential loads are many times faster than the increments' own misses.
  uint64_t sum_tables(size_t treatment, size_t min_row_count = 1) const {
    uint64_t sum = 0;
    visit_tables(treatment, min_row_count,
                 [&](std::span<const uint8_t> table) { sum += HWY_DYNAMIC_DISPATCH(sum_counters)(table); });
    return sum;
  }

  // Returns false if a counter has wrapped between two checks. The counters and tables_ are then as before, but without
  // sampled checks.
  bool try_count_with_sampled_checks(const PackedRows& rows, std::span<const Range> run_ranges, size_t treatment) {
    CounterTables first_tables = tables_;
    const size_t first_read_count = read_count_;
    const uint64_t first_sum = sum_tables(treatment);
    count_runs(rows, run_ranges);
    const std::span<const uint32_t> overflows(first_tables.overflow_end, tables_.overflow_end);
    if (sum_tables(treatment) + overflows.size() * kRowsPerSampledOverflow ==
        first_sum + (tables_.increment_count - first_tables.increment_count)) {
      return true;
    }
    // Modulo 256 the counters are right, so incrementing their complements for the same rows restores them.
    for (const uint32_t index : overflows) column_.counters[index] += kRowsPerSampledOverflow;
    tables_ = first_tables;
    store_overflows();
    first_tables.counters = column_.counters;
    first_tables.overflow_end = overflows_;
    const auto complement_tables = [&] {
      visit_tables(treatment, 1, [](std::span<uint8_t> table) {
        for (uint8_t& counter : table) counter = ~counter;
      });
      tables_ = first_tables;
      read_count_ = first_read_count;
    };
    complement_tables();
    count_runs(rows, run_ranges);
    complement_tables();
    return false;
  }

  void count_packed_rows(const PackedRows& rows) {
    const auto get_treatment = [&](Range indices) { return segments_.get_table_runs()[indices.begin].treatment; };
    std::span<const Range> run_ranges = segments_.get_treatment_order();
    // Other checks leave counters that are about to wrap, so a column does not return to sampled ones.
    if (column_.counter_size == 1 && !run_ranges.empty() && get_treatment(run_ranges.back()) != kMixedTreatments &&
        (column_.has_sampled_checks ||
         (column_.increment_count == 0 && count_table_bytes() <= kMaxSummedCountersPerRow * selected_count_))) {
      tables_.counters = reinterpret_cast<int8_t*>(column_.counters);
      column_.rows_per_overflow = kRowsPerSampledOverflow;
    }
    while (!run_ranges.empty()) {
      const uint8_t treatment = get_treatment(run_ranges.front());
      const std::span<const Range> treatment_ranges(run_ranges.begin(),
                                                    std::ranges::upper_bound(run_ranges, treatment, {}, get_treatment));
      run_ranges = run_ranges.subspan(treatment_ranges.size());
      if (has_sampled_checks() && try_count_with_sampled_checks(rows, treatment_ranges, treatment)) continue;
      hwy::PreventElision(sum_tables(treatment, column_.get_table_bytes() / kCacheLineSize));
      count_runs(rows, treatment_ranges);
    }
  }

  const RowSegments& segments_;
  ColumnCounters& column_;
  uint16_t* const listed_bins_;
  const size_t selected_count_;
  uint32_t* const overflows_;  // Up to tables_.overflow_end, those that column_ lacks.
  const BinConsumer consume_bins_ = [this](std::span<const uint16_t> bins) { count_bins(bins); };
  CounterTables tables_;
  std::span<const RowSegments::ListedRow> listed_rows_;  // From position_ on.
  size_t position_ = 0;
  size_t end_position_;
  size_t read_count_ = 0;
};

}  // namespace

void count_shard_column(const RowSegments& segments, const std::function<void(const ColumnConsumer&)>& read_column,
                        ColumnCounters& column, uint16_t* listed_bins) {
  ColumnCounter counter(segments, column, listed_bins);
  read_column(counter.create_consumer());
  counter.finish_shard();
}

}  // namespace exactsplit
#endif
