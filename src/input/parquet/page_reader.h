#pragma once

#include <parquet/types.h>

#include <optional>
#include <span>

#include "input/io/pooled_buffer.h"
#include "input/parquet/parquet_footer.h"

namespace exactsplit {

// The values are those of the file format.
enum class PageType : int32_t { kData = 0, kDictionary = 2, kDataV2 = 3 };

struct PageHeader {
  PageType type = PageType::kData;  // Pages of other types have no values, and are to be skipped.
  int32_t stored_size = 0;
  int32_t uncompressed_size = 0;
  std::optional<uint32_t> checksum;
  int32_t value_count = 0;  // Nulls included.
  parquet::Encoding::type encoding = parquet::Encoding::PLAIN;
  parquet::Encoding::type level_encoding = parquet::Encoding::RLE;
  // The remaining members have these values unless the type is kDataV2, whose levels are never compressed.
  int32_t repetition_level_size = 0;
  int32_t definition_level_size = 0;
  bool is_compressed = true;

  [[nodiscard]] bool has_dictionary_indices() const {
    return encoding == parquet::Encoding::RLE_DICTIONARY || encoding == parquet::Encoding::PLAIN_DICTIONARY;
  }
};

struct PageContent {
  std::span<const uint8_t> definition_levels;
  std::span<const uint8_t> values;
};

// Reads, verifies and decompresses the pages of one column chunk. Throws as FileReader does, and
// parquet::ParquetException for corrupt pages. Not thread-safe.
class PageReader {
 public:
  // Starts at the page header at `offset`, which is inside chunk.bytes. `content` holds bytes from there on.
  // The arguments must outlive the reader.
  PageReader(const FileReader& reader, const ParquetChunk& chunk, uint64_t offset, ByteView content);

  // Returns the part of the chunk that has not been read or skipped.
  [[nodiscard]] Range get_remaining() const { return remaining_; }

  // Declares that all remaining pages will be read, so that a small chunk takes one system call.
  void expect_all_pages() { needs_all_pages_ = true; }

  // Follow each call with one of skip_content or read_content.
  PageHeader read_header();

  void skip_content(const PageHeader& header) { advance_position(header.stored_size); }

  // Returns the memory that read_content allocates.
  [[nodiscard]] uint64_t estimate_content_memory(const PageHeader& header) const;
  // Frees the memory of earlier pages.
  void release_buffers();

  // The result is valid until the next call of a method.
  PageContent read_content(const PageHeader& header, bool is_nullable);

 private:
  // Buffers at least `size` bytes, or the rest of the chunk.
  void fill_buffer(uint64_t size);
  void advance_position(uint64_t size);
  std::span<const uint8_t> decompress_bytes(std::span<const uint8_t> bytes, int64_t expected_size);

  const FileReader& reader_;
  const ParquetChunk& chunk_;
  Range remaining_;
  ByteView buffered_;  // A prefix of `remaining_`.
  bool needs_all_pages_ = false;
  PooledBuffer stored_bytes_;
  PooledBuffer uncompressed_bytes_;
};

}  // namespace exactsplit
