#include "input/parquet/chunk_table.h"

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
  ByteReader reader(get_encoding().substr(content_->run_offsets[index / kRunChunkCount]));
  ParquetChunk chunk;
  for (size_t position = 0; position <= index % kRunChunkCount; ++position) chunk = read_chunk(chunk.bytes.end, reader);
  return chunk;
}

uint64_t ChunkTable::estimate_memory_bytes() const {
  return content_ ? sizeof(Content) + content_->encoded.size() + std::span(content_->run_offsets).size_bytes() : 0;
}

}  // namespace exactsplit
