#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "counting/column_counter.h"
#include "counting/row_segments.h"
#include "counting/statistic.h"
#include "encoding/segment_encoding.h"

namespace exactsplit {

// Counts rows into one set of tables. Counters have 32 bits if few are in use at a time. Otherwise they have 8 bits,
// so that they stay in the CPU's cache, and each overflow is logged. It uses thread-local memory. histogram_encoding.h
// describes its output.
class TileCounter final : public TileAccumulator {
 public:
  // Between shards it holds at most `max_bytes`. Sums of several shards, or of the only one, are encoded in `code`.
  TileCounter(std::span<const uint32_t> bin_counts, size_t max_bytes, CountCode code);

  std::optional<Bytes> add_shard(const RowSegments& segments, bool is_last, const ColumnReader& read_column) override;
  std::optional<Bytes> flush() override;

 private:
  struct Column : ColumnCounters {
    std::vector<size_t> list_offsets;  // For each shard, of its next bin in Scratch::listed_bins.
  };
  struct Scratch;
  static Scratch& get_thread_scratch();

  [[nodiscard]] bool can_hold_shard(const RowSegments& segments) const;
  void select_counter_sizes(std::span<const TableRun> runs);
  void allocate_counters(bool is_shared);
  // Returns the tables that had no rows before.
  std::vector<uint32_t> add_row_counts(const RowSegments& segments);
  void append_listed_segment(Column& column, size_t segment_index, CountCode code);
  std::span<uint32_t> widen_table(const Column& column, size_t table_index);
  void append_histograms(Column& column, bool is_last);
  Bytes take_output();

  const size_t max_bytes_;
  const CountCode code_;
  Scratch& scratch_;
  std::vector<Column> columns_;
  std::vector<std::vector<RowSegments::Segment>> shard_segments_;
  std::vector<RowSegments::Segment> segments_;  // With the rows of all shards.
  uint32_t class_count_ = 0;
  size_t table_count_ = 0;
  size_t row_count_ = 0;
  bool has_earlier_output_ = false;
};

}  // namespace exactsplit
