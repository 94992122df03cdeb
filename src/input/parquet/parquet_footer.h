#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/range_set.h"
#include "input/io/file_reader.h"
#include "input/parquet/chunk_table.h"
#include "input/parquet/parquet_schema.h"
#include "input/parquet/writer_types.h"

namespace exactsplit {

// What a reader needs of a Parquet footer.
struct ParquetFooter {
  std::shared_ptr<const ParquetSchema> schema;
  bool shares_schema = false;        // Whether an earlier footer has the same object, and accounts for its memory.
  std::vector<uint64_t> first_rows;  // For each non-empty row group, and then the row count.
  uint64_t max_page_bytes = 0;       // Bounds the stored plus the uncompressed size of any page.
  ChunkTable chunks;
  std::vector<Range> offset_indices;  // For each of those row groups: the bytes of its OffsetIndex, or an empty range.
  uint64_t checksum = 0;              // Of the encoded footer.
  WriterTypes unsupported_types;      // Reader versions before 4 read these columns as they are stored.
  LegacyCalendar calendar;

  // Returns the index of the row group that holds `row`.
  [[nodiscard]] size_t find_row_group(uint64_t row) const;
  [[nodiscard]] Range get_rows(size_t row_group_index) const {
    return {first_rows[row_group_index], first_rows[row_group_index + 1]};
  }
  [[nodiscard]] ParquetChunk get_chunk(size_t row_group_index, size_t column_index) const {
    return chunks.get_chunk(row_group_index * schema->types.size() + column_index);
  }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;
};

// Returns the part of `rows` that is in `part`, which they overlap, counted from part.begin.
inline Range get_relative_rows(Range rows, Range part) {
  return {std::max(rows.begin, part.begin) - part.begin, std::min(rows.end, part.end) - part.begin};
}

// The worker's cache has large footers of shared files, and those of S3 objects, so that an inventory and its job share
// one read.
enum class FooterCaching : uint8_t { kFind, kFindAndKeep };

// Throws kRefused if the file is truncated, corrupt, encrypted or no Parquet file.
ParquetFooter read_parquet_footer(const FileReader& reader, FooterCaching caching = FooterCaching::kFindAndKeep);

std::optional<ParquetFooter> find_cached_footer(const std::string& uri, const std::string& version);

// Returns a footer without row groups. Throws as decode_parquet_schema does.
ParquetFooter create_empty_footer(ByteView encoded_schema);

}  // namespace exactsplit
