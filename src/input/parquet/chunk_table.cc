#include "input/parquet/chunk_table.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

namespace exactsplit {
namespace {

constexpr size_t kRunChunkCount = 8;

// `previous_end` is the end of the previous chunk, or 0 at the start of a run. The difference may wrap.
void write_chunk(const ParquetChunk& chunk, uint64_t previous_end, ByteWriter& writer) {
  writer.write_varint(chunk.bytes.begin - previous_end);
  writer.write_varint(chunk.bytes.size());
  writer.write_varint(chunk.dictionary_size);
  writer.write_varint(uint64_t{chunk.codec} << 1 | (chunk.is_always_compressed ? 1 : 0));
}

ParquetChunk read_chunk(uint64_t previous_end, ByteReader& reader) {
  const uint64_t begin = previous_end + reader.read_varint();
  const uint64_t end = begin + reader.read_varint();
  const uint64_t dictionary_size = reader.read_varint();
  const uint64_t fields = reader.read_varint();
  return {{begin, end}, static_cast<uint32_t>(dictionary_size), static_cast<uint16_t>(fields >> 1), (fields & 1) != 0};
}

Bytes encode_chunks(std::span<const ParquetChunk> chunks) {
  ByteWriter writer;
  for (size_t index = 0; index < chunks.size(); ++index)
    write_chunk(chunks[index], index % kRunChunkCount == 0 ? 0 : chunks[index - 1].bytes.end, writer);
  return writer.take_bytes();
}

}  // namespace

// The latest two runs of adjacent columns, because reads are planned some columns ahead of their use.
class ChunkTable::Slices {
 public:
  Slices(const ChunkTable& table, size_t column_count, std::function<ChunkTable()> load_table)
      : column_count_(column_count),
        load_table_(std::move(load_table)),
        slices_{create_slice(table, 0)},
        memory_bytes_(sizeof(*this) + slices_.size() * slices_.front().table.estimate_memory_bytes()) {}

  [[nodiscard]] uint64_t get_memory_bytes() const { return memory_bytes_; }

  ParquetChunk get_chunk(size_t index) {
    const size_t column_index = index % column_count_;
    const auto has_column = [&](const Slice& slice) {
      return slice.columns.begin <= column_index && column_index < slice.columns.end;
    };
    const std::lock_guard lock(mutex_);
    auto& [latest, previous] = slices_;
    if (!has_column(latest)) {
      if (!has_column(previous)) previous = create_slice(load_table_(), column_index);
      std::swap(latest, previous);
    }
    return latest.table.get_chunk(index / column_count_ * latest.columns.size() + column_index - latest.columns.begin);
  }

 private:
  static constexpr size_t kSliceColumnCount = 32;

  struct Slice {
    Range columns;
    ChunkTable table;
  };

  [[nodiscard]] Slice create_slice(const ChunkTable& table, size_t column_index) const {
    const size_t begin = column_index - column_index % kSliceColumnCount;
    const Range columns{begin, std::min(begin + kSliceColumnCount, column_count_)};
    std::vector<ParquetChunk> chunks;
    for (size_t first_index = 0; first_index < table.get_chunk_count(); first_index += column_count_) {
      for (size_t column = columns.begin; column < columns.end; ++column)
        chunks.push_back(table.get_chunk(first_index + column));
    }
    return {columns, ChunkTable(chunks)};
  }

  const size_t column_count_;
  const std::function<ChunkTable()> load_table_;
  std::mutex mutex_;
  std::array<Slice, 2> slices_;
  const uint64_t memory_bytes_;
};

ChunkTable ChunkTable::create_partial_table(const ChunkTable& table, size_t column_count,
                                            std::function<ChunkTable()> load_table) {
  if (table.get_chunk_count() == 0) return table;
  const auto content = std::make_shared<Content>();
  content->chunk_count = table.get_chunk_count();
  content->slices = std::make_shared<Slices>(table, column_count, std::move(load_table));
  ChunkTable partial_table;
  partial_table.content_ = content;
  return partial_table;
}

ChunkTable::ChunkTable(std::span<const ParquetChunk> chunks) : ChunkTable(decode_table(encode_chunks(chunks))) {}

ChunkTable ChunkTable::decode_table(Bytes encoded) {
  const auto content = std::make_shared<Content>(std::move(encoded));
  content->encoded.shrink_to_fit();
  uint64_t previous_end = 0;
  for (ByteReader reader(content->encoded); !reader.is_at_end(); ++content->chunk_count) {
    if (content->chunk_count % kRunChunkCount == 0) {
      content->run_offsets.push_back(content->encoded.size() - reader.get_remaining().size());
      previous_end = 0;
    }
    const Range bytes = read_chunk(previous_end, reader).bytes;
    if (bytes.end < bytes.begin) throw_internal("cannot decode a column chunk: it ends before offset={}", bytes.begin);
    previous_end = bytes.end;
  }
  content->run_offsets.shrink_to_fit();
  ChunkTable table;
  table.content_ = content;
  return table;
}

ParquetChunk ChunkTable::get_chunk(size_t index) const {
  if (content_->slices) return content_->slices->get_chunk(index);
  ByteReader reader(get_encoding().substr(content_->run_offsets[index / kRunChunkCount]));
  ParquetChunk chunk;
  for (size_t position = 0; position <= index % kRunChunkCount; ++position) chunk = read_chunk(chunk.bytes.end, reader);
  return chunk;
}

uint64_t ChunkTable::estimate_memory_bytes() const {
  if (content_ && content_->slices) return sizeof(Content) + content_->slices->get_memory_bytes();
  return content_ ? sizeof(Content) + content_->encoded.size() + std::span(content_->run_offsets).size_bytes() : 0;
}

}  // namespace exactsplit
