#pragma once

#include <cstdint>

#include "input/io/file_reader.h"
#include "input/parquet/chunk_table.h"

// Detects corruption of a column chunk in transit without a second request (journal/s3-reads.md). A page's CRC covers
// its content, and thereby its stored size. The other fields of the headers are compared with the totals that the
// footer records for the chunk.
namespace exactsplit {

// A digest of a chunk's uncompressed size with headers, and of its number of pages of each type and encoding.
class PageSignature {
 public:
  // The arguments are values of parquet.thrift.
  void add_pages(int64_t page_type, int64_t encoding, int64_t page_count);
  void add_uncompressed_bytes(uint64_t size_bytes) { uncompressed_bytes_ += size_bytes; }

  // Returns 0 only if there is no page.
  [[nodiscard]] uint32_t compute_signature() const;

 private:
  uint64_t page_hash_sum_ = 0;
  uint64_t uncompressed_bytes_ = 0;
};

// Returns whether the first page of `chunk` has a CRC, and a header that is_intact_chunk can verify. Throws as
// FileReader does.
bool has_verifiable_pages(const FileReader& reader, const ParquetChunk& chunk);

// Returns whether `content` is proven to be the whole chunk, which has `row_count` rows. Performs no I/O.
bool is_intact_chunk(const FileReader& reader, const ParquetChunk& chunk, uint64_t row_count, ByteView content);

}  // namespace exactsplit
