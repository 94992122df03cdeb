#include "counting/sum_statistic.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/error.h"
#include "common/preemption.h"
#include "counting/summed_rows.h"
#include "encoding/sum_encoding.h"

namespace exactsplit {
namespace {

// Calls `append_content`, and prefixes the appended bytes with their size, in a varint that is padded to 5 bytes.
template <typename Appender>
void append_with_prefix(Bytes& output, const Appender& append_content) {
  constexpr size_t kPrefixSize = 5;
  const size_t offset = output.size();
  output.append(kPrefixSize, '\0');
  append_content();
  size_t size = output.size() - offset - kPrefixSize;
  for (size_t index = 0; index < kPrefixSize; ++index, size >>= 7)
    output[offset + index] = static_cast<char>(index + 1 < kPrefixSize ? size | 0x80 : size);
}

void append_counts(ByteView counts, Bytes& output) {
  append_varint(counts.size(), output);
  output += counts;
}

template <typename Cell>
void clear_cells(std::span<Cell> cells) {
  std::memset(static_cast<void*>(cells.data()), 0, cells.size_bytes());
}

template <typename Cell>
void append_tables(std::span<const Cell> tables, uint32_t bin_count, Bytes& output) {
  for (uint32_t treatment = 0; size_t{treatment} * bin_count < tables.size(); ++treatment)
    append_table_chunk(treatment, tables.subspan(size_t{treatment} * bin_count, bin_count), output);
}

// New memory would cost a page fault for every 4 KiB.
template <typename Cell>
std::vector<Cell>& get_thread_cells() {
  thread_local std::vector<Cell> cells;
  return cells;
}

std::vector<uint16_t>& get_thread_bins() {
  thread_local std::vector<uint16_t> bins;
  return bins;
}

Bytes& get_thread_chunks() {
  thread_local Bytes chunks;
  return chunks;
}

// Some encoded histograms, split into their two parts.
struct Summands {
  Summands() = default;
  explicit Summands(std::span<const ByteView> histograms) {
    for (const ByteView histogram : histograms) {
      ByteReader reader(histogram);
      counts.push_back(reader.read_string());
      chunks.push_back(reader.get_remaining());
      chunk_bytes += chunks.back().size();
    }
  }

  std::vector<ByteView> counts;
  std::vector<ByteView> chunks;
  size_t chunk_bytes = 0;
};

// Keeps the bins of the summed rows until it flushes. Then it sums one table at a time, which stays in the CPU's cache.
// The shard that would exceed `max_bytes` is summed while it is read, so the bins of only one of its columns are kept.
template <typename Cell>
class SumAccumulator final : public TileAccumulator {
 public:
  SumAccumulator(std::unique_ptr<TileAccumulator> counts, std::span<const uint32_t> bin_counts,
                 uint32_t treatment_count, size_t max_bytes)
      : counts_(std::move(counts)),
        bin_counts_(bin_counts.begin(), bin_counts.end()),
        treatment_count_(treatment_count),
        max_bytes_(max_bytes) {
    chunks_.clear();
  }

  SumAccumulator(const SumAccumulator&) = delete;
  SumAccumulator& operator=(const SumAccumulator&) = delete;
  ~SumAccumulator() override {
    // Only a running step is charged for more.
    constexpr size_t kMaxKeptChunkBytes = size_t{2} << 20;
    if (chunks_.capacity() > kMaxKeptChunkBytes) Bytes().swap(chunks_);
  }

  void set_summed_rows(const std::shared_ptr<const SummedRows>& rows) override { next_rows_ = rows; }

  std::optional<Bytes> add_shard(const RowSegments& segments, bool is_last, const ColumnReader& read_column) override {
    if (!next_rows_) throw_internal("cannot sum a shard: its amounts and weights were not set");
    const size_t row_count = next_rows_->get_row_count();
    held_bytes_ += bin_counts_.size() * row_count * sizeof(uint16_t) + next_rows_->get_memory_size();
    const bool is_flushed = is_last || held_bytes_ > max_bytes_;
    const Shard& shard = shards_.emplace_back(std::move(next_rows_), held_bin_count_, is_flushed ? 0 : row_count);
    const SummedRows& rows = *shard.rows;
    held_bin_count_ += (is_flushed ? 1 : bin_counts_.size()) * row_count;
    bins_.resize(std::max(bins_.size(), held_bin_count_));
    const auto read_and_keep = [&](size_t column_index, const ColumnConsumer& consumer) {
      uint16_t* const kept_bins = get_bins(shard, column_index).data();
      size_t position = 0;
      size_t kept_count = 0;
      const auto keep_bins = [&](std::span<const uint16_t> bins) {
        kept_count += rows.copy_bins(bins, std::exchange(position, position + bins.size()), kept_count, kept_bins);
      };
      ColumnConsumer keeper{[&](std::span<const uint16_t> bins) {
        keep_bins(bins);
        consumer.consume_bins(bins);
      }};
      if (consumer.consume_packed_rows) {
        keeper.consume_packed_rows = [&](const PackedRows& packed_rows) {
          packed_rows.read_bins(segments.get_selection(), {0, packed_rows.get_row_count()}, keep_bins);
          consumer.consume_packed_rows(packed_rows);
        };
      }
      read_column(column_index, keeper);
      if (kept_count != row_count)
        throw_internal("cannot sum column: read {} rows, expected {}", kept_count, row_count);
      if (is_flushed) sum_column(column_index);
    };
    return append_sums(counts_->add_shard(segments, is_flushed, read_and_keep));
  }

  std::optional<Bytes> flush() override { return append_sums(counts_->flush()); }

 private:
  struct Shard {
    std::shared_ptr<const SummedRows> rows;
    size_t first_bin_index = 0;
    size_t column_stride = 0;  // 0 if each column overwrites the previous one.
  };

  [[nodiscard]] std::span<uint16_t> get_bins(const Shard& shard, size_t column_index) const {
    return std::span(bins_).subspan(shard.first_bin_index + column_index * shard.column_stride,
                                    shard.rows->get_row_count());
  }

  [[nodiscard]] size_t get_node_count() const {
    return shards_.front().rows->get_segment_count() / count_classes(treatment_count_);
  }

  void append_treatment(size_t column_index, size_t node_index, uint32_t treatment, Bytes& output) {
    lists_.clear();
    size_t row_count = 0;
    for (const Shard& shard : shards_) {
      for (const uint32_t label : {kNegativeLabel, kPositiveLabel}) {
        const size_t segment = node_index * count_classes(treatment_count_) + get_class_index(treatment, label);
        row_count += lists_.emplace_back(shard.rows->get_segment(segment, get_bins(shard, column_index))).bins.size();
      }
    }
    if (row_count <= kMaxListedRowsPerBin * bin_counts_[column_index]) {
      for (const RowList& list : lists_) append_list_chunk(treatment, list, output);
      return;
    }
    yield_to_small_jobs();
    table_.resize(bin_counts_[column_index]);
    sum_lists<Cell>(lists_, table_);
    append_table_chunk<Cell>(treatment, table_, output);
  }

  void sum_column(size_t column_index) {
    if (column_index != summed_column_count_)
      throw_internal("cannot sum column_index={}: expected {}", column_index, summed_column_count_);
    ++summed_column_count_;
    for (size_t node_index = 0; node_index < get_node_count(); ++node_index) {
      append_with_prefix(chunks_, [&] {
        for (uint32_t treatment = 0; treatment < treatment_count_; ++treatment)
          append_treatment(column_index, node_index, treatment, chunks_);
      });
    }
  }

  std::optional<Bytes> append_sums(const std::optional<Bytes>& counts) {
    if (!counts) return std::nullopt;
    while (summed_column_count_ < bin_counts_.size()) sum_column(summed_column_count_);
    Bytes output;
    output.reserve(counts->size() + chunks_.size());
    ByteReader count_reader(*counts);
    for (ByteReader chunk_reader(chunks_); !chunk_reader.is_at_end();) {
      append_with_prefix(output, [&] {
        append_counts(count_reader.read_string(), output);
        output += chunk_reader.read_string();
      });
    }
    chunks_.clear();
    shards_.clear();
    held_bytes_ = 0;
    held_bin_count_ = 0;
    summed_column_count_ = 0;
    return output;
  }

  std::unique_ptr<TileAccumulator> counts_;
  std::vector<uint32_t> bin_counts_;
  uint32_t treatment_count_;
  size_t max_bytes_;
  std::shared_ptr<const SummedRows> next_rows_;
  std::vector<Shard> shards_;
  size_t held_bytes_ = 0;
  size_t held_bin_count_ = 0;
  size_t summed_column_count_ = 0;
  std::vector<RowList> lists_;
  std::vector<Cell>& table_ = get_thread_cells<Cell>();
  std::vector<uint16_t>& bins_ = get_thread_bins();  // By shard, then column, then list_index.
  Bytes& chunks_ = get_thread_chunks();              // One string for each summed column and, within it, each node.
};

// Decodes the chunks only when they are scored, or when tables are smaller than their concatenation.
template <typename Cell>
class SumWorkspace final : public HistogramWorkspace {
 public:
  SumWorkspace(std::unique_ptr<HistogramWorkspace> counts, uint32_t treatment_count, std::span<Cell> memory)
      : counts_(std::move(counts)), treatment_count_(treatment_count), memory_(memory) {}

  void reset_shape(uint32_t bin_count, uint64_t max_row_count) override {
    counts_->reset_shape(bin_count, max_row_count);
    if (size_t{treatment_count_} * bin_count > memory_.size())
      throw_internal("cannot decode sums: bin_count={} needs more than {} cells", bin_count, memory_.size());
    bin_count_ = bin_count;
    set_summands({});
  }

  void decode_sum(std::span<const ByteView> summands) override {
    set_summands(summands);
    counts_->decode_sum(summands_.counts);
  }

  void decode_compact_sum(std::span<const ByteView> summands) override {
    set_summands(summands);
    counts_->decode_compact_sum(summands_.counts);
  }

  void subtract_from_parent(ByteView parent) override {
    ByteReader reader(parent);
    counts_->subtract_from_parent(reader.read_string());
    negate_cells(decode_tables({}));
    add_chunks(reader.get_remaining(), bin_count_, {}, tables_);
    is_derived_ = true;
  }

  DecodedHistogram get_decoded() override {
    DecodedHistogram decoded = counts_->get_decoded();
    decoded.sums.bin_count = decode_tables(decoded.original_bins).size() / treatment_count_;
    if constexpr (std::is_same_v<Cell, TreatmentSums>) {
      decoded.sums.weighted_cells = tables_.data();
    } else {
      decoded.sums.unweighted_cells = tables_.data();
    }
    return decoded;
  }

  ByteView serialize_summand(Bytes& buffer) override {
    if (!is_derived_ && !only_summand_.empty()) return only_summand_;
    Bytes encoded;
    append_counts(counts_->serialize_summand(count_buffer_), encoded);
    append_chunks(encoded);
    buffer = std::move(encoded);
    return buffer;
  }

  void serialize_parent(Bytes& output) override {
    append_with_prefix(output, [&] {
      counts_->serialize_parent(output);
      append_chunks(output);
    });
  }

 private:
  void set_summands(std::span<const ByteView> summands) {
    summands_ = Summands(summands);
    only_summand_ = summands.size() == 1 ? summands.front() : ByteView();
    tables_ = {};
    is_derived_ = false;
  }

  std::span<Cell> decode_tables(std::span<const uint16_t> kept_bins) {
    const size_t cell_count = treatment_count_ * (kept_bins.empty() ? bin_count_ : kept_bins.size());
    if (tables_.size() == cell_count) return tables_;
    if (is_derived_) throw_internal("cannot decode sums: the counts of a derived histogram omit bins");
    tables_ = memory_.first(cell_count);
    clear_cells(tables_);
    for (const ByteView chunks : summands_.chunks) add_chunks(chunks, bin_count_, kept_bins, tables_);
    return tables_;
  }

  void append_chunks(Bytes& output) {
    if (is_derived_ || summands_.chunk_bytes > size_t{treatment_count_} * bin_count_ * kEncodedCellSize<Cell>)
      return append_tables<Cell>(decode_tables({}), bin_count_, output);
    for (const ByteView chunks : summands_.chunks) output += chunks;
  }

  std::unique_ptr<HistogramWorkspace> counts_;
  uint32_t treatment_count_;
  std::span<Cell> memory_;
  uint32_t bin_count_ = 0;
  Summands summands_;
  ByteView only_summand_;
  std::span<Cell> tables_;   // In memory_. Empty until the content is decoded.
  bool is_derived_ = false;  // The content is only in tables_.
  Bytes count_buffer_;
};

template <typename Cell>
class SumStatistic final : public Statistic {
 public:
  SumStatistic(StatisticPointer counts, uint32_t treatment_count)
      : counts_(std::move(counts)), treatment_count_(treatment_count) {}

  [[nodiscard]] std::unique_ptr<TileAccumulator> create_accumulator(std::span<const uint32_t> bin_counts,
                                                                    size_t max_bytes, CountCode code) const override {
    return std::make_unique<SumAccumulator<Cell>>(counts_->create_accumulator(bin_counts, max_bytes, code), bin_counts,
                                                  treatment_count_, max_bytes);
  }

  void merge_encoded(uint32_t bin_count, std::span<const ByteView> inputs, Bytes& output) const override {
    const Summands summands(inputs);
    append_with_prefix(output, [&] {
      counts_->merge_encoded(bin_count, summands.counts, output);
      if (summands.chunk_bytes <= count_cells(bin_count) * kEncodedCellSize<Cell>) {
        for (const ByteView chunks : summands.chunks) output += chunks;
        return;
      }
      std::vector<Cell> tables(count_cells(bin_count));
      for (const ByteView chunks : summands.chunks) add_chunks<Cell>(chunks, bin_count, {}, tables);
      append_tables<Cell>(tables, bin_count, output);
    });
  }

  // The counts take 16 bytes for each treatment and bin of a stride, so a share of the memory suits every bin count.
  [[nodiscard]] std::unique_ptr<HistogramWorkspace> create_workspace(std::span<std::byte> memory) const override {
    const size_t cell_count = (memory.size() - alignof(Cell)) / (kCountBytesPerCell + sizeof(Cell));
    void* cells = memory.data() + cell_count * kCountBytesPerCell;
    size_t size_bytes = memory.size() - cell_count * kCountBytesPerCell;
    std::align(alignof(Cell), cell_count * sizeof(Cell), cells, size_bytes);
    return std::make_unique<SumWorkspace<Cell>>(
        counts_->create_workspace(memory.first(cell_count * kCountBytesPerCell)), treatment_count_,
        std::span(static_cast<Cell*>(cells), cell_count));
  }

  [[nodiscard]] size_t get_decoded_size(uint32_t bin_count) const override {
    const size_t cell_count = (counts_->get_decoded_size(bin_count) + kCountBytesPerCell - 1) / kCountBytesPerCell;
    return cell_count * (kCountBytesPerCell + sizeof(Cell)) + alignof(Cell);
  }

  [[nodiscard]] size_t estimate_encoded_size(uint32_t bin_count, uint64_t row_count) const override {
    return counts_->estimate_encoded_size(bin_count, row_count) + estimate_chunk_size(bin_count, row_count);
  }

  [[nodiscard]] uint64_t estimate_merge_size(uint32_t bin_count, uint64_t row_count) const override {
    return counts_->estimate_merge_size(bin_count, row_count) + count_cells(bin_count) * sizeof(Cell) +
           2 * estimate_chunk_size(bin_count, row_count);
  }

 private:
  static constexpr size_t kCountBytesPerCell = kLabelCount * sizeof(uint64_t);

  [[nodiscard]] size_t count_cells(uint32_t bin_count) const { return size_t{treatment_count_} * bin_count; }

  [[nodiscard]] size_t estimate_chunk_size(uint32_t bin_count, uint64_t row_count) const {
    return std::min(row_count * kEncodedRowSize<Cell>, count_cells(bin_count) * kEncodedCellSize<Cell>);
  }

  StatisticPointer counts_;
  uint32_t treatment_count_;
};

}  // namespace

StatisticPointer create_sum_statistic(StatisticPointer counts, uint32_t treatment_count, bool has_weights) {
  if (has_weights) return std::make_shared<SumStatistic<TreatmentSums>>(std::move(counts), treatment_count);
  return std::make_shared<SumStatistic<AmountSums>>(std::move(counts), treatment_count);
}

}  // namespace exactsplit
