#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <variant>

#include "common/bytes.h"
#include "counting/packed_rows.h"
#include "counting/row_segments.h"
#include "encoding/histogram_view.h"
#include "encoding/segment_encoding.h"
#include "encoding/sum_histogram_view.h"
#include "model/settings.h"

// The interface through which steps add, merge, subtract and serialize histograms without knowing what a cell holds
// (journal/statistic-interface.md). Every virtual call handles at least one whole (feature, node) histogram.
//
// A function with an `output` parameter appends one histogram with a length prefix. ByteReader::read_string removes the
// prefix and returns the ByteView that the other functions take. Malformed input throws kInternal.
namespace exactsplit {

class SummedRows;

// Sums the columns of a tile over one shard after the other. A thread has at most one at a time. After an exception it
// may only be destroyed.
class TileAccumulator {
 public:
  // Passes the bins of a column's selected rows to `consumer`.
  using ColumnReader = std::function<void(size_t column_index, const ColumnConsumer& consumer)>;

  virtual ~TileAccumulator() = default;

  // In a job with sums, precedes each add_shard with the amounts and weights of its `segments`.
  virtual void set_summed_rows(const std::shared_ptr<const SummedRows>& /*rows*/) {}

  // Adds a shard. The `segments` of all shards have the same table indices. Returns what flush would if `is_last`, or
  // if the sums would exceed the memory limit. Throws kInternal unless `read_column` passes every selected row.
  virtual std::optional<Bytes> add_shard(const RowSegments& segments, bool is_last,
                                         const ColumnReader& read_column) = 0;

  // Removes and returns the sums of the added shards, if there are any: one encoded histogram for each column and,
  // within it, each node. Throws kInternal if they have lost or gained a row.
  virtual std::optional<Bytes> flush() = 0;
};

using HistogramCells = std::variant<HistogramView<uint32_t>, HistogramView<uint64_t>>;

// The decoded form of a histogram, which scoring reads.
struct DecodedHistogram {
  HistogramCells cells;
  std::span<const uint16_t> original_bins;  // By bin of `cells`. Empty unless bins without rows were omitted.
  SumHistogramView sums;                    // Of a job with sums. It has the bins of `cells`.
};

// One histogram at a time, in memory that is reused so that it stays in the CPU's cache. The encoded arguments must
// stay valid until the content is next replaced. Not thread-safe.
class HistogramWorkspace {
 public:
  virtual ~HistogramWorkspace() = default;

  // Discards the content. Until the next call, every histogram has `bin_count` bins and at most `max_row_count` rows.
  virtual void reset_shape(uint32_t bin_count, uint64_t max_row_count) = 0;

  // Replaces the content with the sum of `summands`.
  virtual void decode_sum(std::span<const ByteView> summands) = 0;
  // Like decode_sum, but may omit bins without rows, which is faster for few rows. The content cannot be serialized.
  virtual void decode_compact_sum(std::span<const ByteView> summands) = 0;
  // Replaces the content with `parent` minus the content. `parent` is from serialize_parent.
  virtual void subtract_from_parent(ByteView parent) = 0;

  // Returns the content, valid until the next call. A caller that changes it must restore or replace it.
  virtual DecodedHistogram get_decoded() = 0;

  // Returns the content as a summand. It refers to an earlier summand or to `buffer`, which may be overwritten.
  virtual ByteView serialize_summand(Bytes& buffer) = 0;
  // Appends the content in the form that subtract_from_parent takes.
  virtual void serialize_parent(Bytes& output) = 0;
};

// What a job sums for each bin. Thread-safe.
class Statistic {
 public:
  virtual ~Statistic() = default;

  // `bin_counts` is by column. Between shards the accumulator holds at most `max_bytes`. It encodes the sums of several
  // shards, or of the only one, in `code`.
  [[nodiscard]] virtual std::unique_ptr<TileAccumulator> create_accumulator(std::span<const uint32_t> bin_counts,
                                                                            size_t max_bytes, CountCode code) const = 0;

  // Encodes the sum of `inputs` in few bytes, for sending.
  virtual void merge_encoded(uint32_t bin_count, std::span<const ByteView> inputs, Bytes& output) const = 0;

  // `memory` must outlive the workspace, be aligned to 8 bytes, and have get_decoded_size bytes for every bin count.
  [[nodiscard]] virtual std::unique_ptr<HistogramWorkspace> create_workspace(std::span<std::byte> memory) const = 0;

  // Sizes in bytes of one histogram.
  [[nodiscard]] virtual size_t get_decoded_size(uint32_t bin_count) const = 0;
  // For flow control. It is rarely exceeded, but is not a bound.
  [[nodiscard]] virtual size_t estimate_encoded_size(uint32_t bin_count, uint64_t row_count) const = 0;
  // For admission: the decoded histogram together with the encoded partial sums that it is merged from.
  [[nodiscard]] virtual uint64_t estimate_merge_size(uint32_t bin_count, uint64_t row_count) const = 0;
};

using StatisticPointer = std::shared_ptr<const Statistic>;

// Returns the statistic of a job with `settings`.
StatisticPointer create_statistic(const Settings& settings);

}  // namespace exactsplit
