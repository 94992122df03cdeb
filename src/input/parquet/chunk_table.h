#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/range_set.h"

namespace exactsplit {

struct ParquetChunk {
  bool operator==(const ParquetChunk&) const = default;

  Range bytes;                   // Inside the file.
  uint32_t dictionary_size = 0;  // A hint: the bytes before the first data page.
  uint16_t codec = 0;            // As the file stores it. 0 is no compression.
  // Arrow before 3.0 marked compressed version 2 pages as uncompressed.
  bool is_always_compressed = false;
};

// The column chunks of one file, in about 8 bytes each. Immutable, and cheap to copy. Thread-safe.
class ChunkTable {
 public:
  ChunkTable() = default;
  explicit ChunkTable(std::span<const ParquetChunk> chunks);
  // Throws kInternal unless `encoded` is a result of get_encoding.
  static ChunkTable decode_table(Bytes encoded);

  // Returns a table with the chunks of `table`, which has `column_count` in each row group. It holds only those of a
  // few columns, and no encoding. For others, get_chunk calls `load_table`, and throws as that does.
  static ChunkTable create_partial_table(const ChunkTable& table, size_t column_count,
                                         std::function<ChunkTable()> load_table);

  [[nodiscard]] size_t get_chunk_count() const { return content_ ? content_->chunk_count : 0; }
  [[nodiscard]] ParquetChunk get_chunk(size_t index) const;
  [[nodiscard]] ByteView get_encoding() const { return content_ ? ByteView(content_->encoded) : ByteView(); }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;

 private:
  class Slices;

  struct Content {
    Bytes encoded;
    std::vector<uint32_t> run_offsets;  // Into `encoded`. A run of chunks is decoded from its start.
    size_t chunk_count = 0;
    std::shared_ptr<Slices> slices;  // Only in a partial table.
  };

  std::shared_ptr<const Content> content_;
};

}  // namespace exactsplit
