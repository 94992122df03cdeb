#include "input/parquet/page_verification.h"

#include <libdeflate.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>

#include "common/hash.h"
#include "input/parquet/page_reader.h"

namespace exactsplit {
namespace {

// Nothing covers the level sizes in the header of a version 2 page.
bool is_verifiable(const PageHeader& header) {
  const bool has_known_levels =
      header.level_encoding == parquet::Encoding::RLE || header.level_encoding == parquet::Encoding::BIT_PACKED;
  return header.checksum && has_known_levels &&
         (header.type == PageType::kData || header.type == PageType::kDictionary);
}

uint64_t hash_integers(std::array<uint64_t, 2> values) {
  return compute_checksum({reinterpret_cast<const char*>(values.data()), sizeof(values)});
}

}  // namespace

void PageSignature::add_pages(int64_t page_type, int64_t encoding, int64_t page_count) {
  // The reader ignores the encoding of a dictionary, which has two names.
  if (page_type == static_cast<int64_t>(PageType::kDictionary)) encoding = parquet::Encoding::PLAIN;
  page_hash_sum_ += static_cast<uint64_t>(page_count) *
                    hash_integers({static_cast<uint64_t>(page_type), static_cast<uint64_t>(encoding)});
}

uint32_t PageSignature::compute_signature() const {
  if (page_hash_sum_ == 0) return 0;
  return std::max(1U, static_cast<uint32_t>(hash_integers({page_hash_sum_, uncompressed_bytes_})));
}

bool has_verifiable_pages(const FileReader& reader, const ParquetChunk& chunk) {
  constexpr uint64_t kHeaderBytes = 4096;
  const Bytes prefix = reader.read_bytes(chunk.bytes.begin, std::min(kHeaderBytes, chunk.bytes.size()));
  try {
    return is_verifiable(PageReader(reader, chunk, chunk.bytes.begin, prefix).read_header());
  } catch (const parquet::ParquetException&) {
    return false;
  }
}

bool is_intact_chunk(const FileReader& reader, const ParquetChunk& chunk, uint64_t row_count, ByteView content) {
  if (content.size() != chunk.bytes.size() || chunk.page_signature == 0) return false;
  PageSignature signature;
  uint64_t value_count = 0;
  try {
    for (PageReader pages(reader, chunk, chunk.bytes.begin, content); !pages.get_remaining().empty();) {
      const uint64_t header_offset = pages.get_remaining().begin;
      const PageHeader header = pages.read_header();
      const uint64_t offset = pages.get_remaining().begin;
      const char* const data = content.data() + (offset - chunk.bytes.begin);
      if (!is_verifiable(header) || libdeflate_crc32(0, data, header.stored_size) != header.checksum) return false;
      signature.add_pages(static_cast<int64_t>(header.type), header.encoding, 1);
      signature.add_uncompressed_bytes(offset - header_offset + header.uncompressed_size);
      if (header.type == PageType::kData) value_count += header.value_count;
      pages.skip_content(header);
    }
  } catch (const parquet::ParquetException&) {
    return false;
  }
  return value_count == row_count && signature.compute_signature() == chunk.page_signature;
}

}  // namespace exactsplit
