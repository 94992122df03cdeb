#include "input/parquet/page_reader.h"

#include <libdeflate.h>
#include <parquet/exception.h>

#include <algorithm>

#include "input/parquet/page_decompression.h"
#include "input/parquet/thrift_reader.h"

namespace exactsplit {
namespace {

using ByteSpan = std::span<const uint8_t>;
using parquet::ParquetException;

// Most headers have under 100 bytes.
constexpr uint64_t kTypicalHeaderBytes = 1024;
// Reading this far past a page fetches the next header with the same system call.
constexpr uint64_t kReadAheadBytes = 8192;
// Beside a decompressed page, this much stays in the L2 cache.
constexpr uint64_t kMaxWholeReadBytes = uint64_t{256} << 10;

parquet::Encoding::type convert_encoding(int32_t code) {
  return static_cast<parquet::Encoding::type>(std::min<int32_t>(code, parquet::Encoding::UNDEFINED));
}

// The constants in the next two functions are field ids of parquet.thrift.
void convert_v2_fields(const ThriftIntegers& fields, PageHeader& header) {
  enum : uint8_t { kEncoding = 4, kDefinitionLevelSize, kRepetitionLevelSize, kIsCompressed };
  header.encoding = convert_encoding(fields.get_size(kEncoding));
  header.definition_level_size = fields.get_size(kDefinitionLevelSize);
  header.repetition_level_size = fields.get_size(kRepetitionLevelSize);
  header.is_compressed = !fields.has_field(kIsCompressed) || fields.get_field(kIsCompressed) != 0;
}

PageHeader parse_header(ThriftReader& reader) {
  enum : uint8_t { kType = 1, kUncompressedSize, kStoredSize, kChecksum, kData, kDictionary = 7, kDataV2 };
  enum : uint8_t { kValueCount = 1, kEncoding, kLevelEncoding };
  ThriftIntegers details;
  const ThriftIntegers fields = reader.read_struct([&](ThriftField field) {
    if (field.type == ThriftType::kStruct && (field.id == kData || field.id == kDictionary || field.id == kDataV2)) {
      details = reader.read_struct();
    }
  });
  PageHeader header{static_cast<PageType>(fields.get_size(kType)), fields.get_size(kStoredSize),
                    fields.get_size(kUncompressedSize)};
  if (fields.has_field(kChecksum)) header.checksum = fields.get_field(kChecksum);
  if (header.type == PageType::kDataV2) {
    convert_v2_fields(details, header);
  } else if (header.type == PageType::kData) {
    header.encoding = convert_encoding(details.get_size(kEncoding));
    header.level_encoding = convert_encoding(details.get_size(kLevelEncoding));
  } else if (header.type != PageType::kDictionary) {
    return header;
  }
  header.value_count = details.get_size(kValueCount);
  return header;
}

ByteSpan take_levels(ByteSpan& bytes, size_t size) {
  if (size > bytes.size()) throw ParquetException("the levels have ", size, " bytes, but the page has ", bytes.size());
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

ByteSpan take_v1_levels(ByteSpan& bytes, const PageHeader& header) {
  if (header.level_encoding != parquet::Encoding::RLE) {
    throw ParquetException("the encoding of the definition levels is not RLE");
  }
  uint32_t size = 0;
  std::memcpy(&size, take_levels(bytes, sizeof(size)).data(), sizeof(size));
  return take_levels(bytes, size);
}

}  // namespace

PageReader::PageReader(const FileReader& reader, const ParquetChunk& chunk, uint64_t offset, ByteView content)
    : reader_(reader),
      chunk_(chunk),
      remaining_{offset, chunk.bytes.end},
      buffered_(content.substr(0, remaining_.size())) {}

PageHeader PageReader::read_header() {
  // The buffer may end with a small page that is the last one needed.
  for (uint64_t size = buffered_.empty() ? kTypicalHeaderBytes : 0;;
       size = kTypicalHeaderBytes + 4 * buffered_.size()) {
    constexpr uint64_t kMaxHeaderBytes = uint64_t{16} << 20;
    fill_buffer(size);
    ThriftReader reader(buffered_);
    try {
      const PageHeader header = parse_header(reader);
      advance_position(buffered_.size() - reader.get_remaining().size());
      if (std::cmp_greater(header.stored_size, remaining_.size())) {
        throw ParquetException("a page has ", header.stored_size, " bytes, but its chunk has ", remaining_.size(),
                               " more");
      }
      return header;
    } catch (const ParquetException&) {
      if (!reader.is_truncated() || buffered_.size() >= std::min(remaining_.size(), kMaxHeaderBytes)) throw;
    }
  }
}

PageContent PageReader::read_content(const PageHeader& header, bool is_nullable) {
  fill_buffer(header.stored_size);
  ByteSpan bytes(reinterpret_cast<const uint8_t*>(buffered_.data()), header.stored_size);
  advance_position(bytes.size());
  if (header.checksum && libdeflate_crc32(0, bytes.data(), bytes.size()) != *header.checksum) {
    throw ParquetException("the page that ends at offset=", remaining_.begin, " does not have its CRC checksum");
  }
  take_levels(bytes, header.repetition_level_size);
  ByteSpan levels = take_levels(bytes, header.definition_level_size);
  if (chunk_.codec != 0 && (header.is_compressed || chunk_.is_always_compressed)) {
    bytes = decompress_bytes(
        bytes, int64_t{header.uncompressed_size} - header.repetition_level_size - header.definition_level_size);
  }
  if (is_nullable && header.type == PageType::kData) levels = take_v1_levels(bytes, header);
  return {levels, bytes};
}

uint64_t PageReader::estimate_content_memory(const PageHeader& header) const {
  return static_cast<uint64_t>(header.stored_size) + (chunk_.codec != 0 ? header.uncompressed_size : 0);
}

void PageReader::release_buffers() {
  buffered_ = {};
  stored_bytes_.release_memory();
  uncompressed_bytes_.release_memory();
}

void PageReader::fill_buffer(uint64_t size) {
  if (buffered_.size() >= std::min(size, remaining_.size())) return;
  size = std::min(std::max<uint64_t>(size + kReadAheadBytes, reader_.get_efficient_read_size()), remaining_.size());
  if (needs_all_pages_ && remaining_.size() <= kMaxWholeReadBytes) size = remaining_.size();
  const std::span<char> bytes = stored_bytes_.allocate_span<char>(size, buffered_);
  reader_.read_into(remaining_.begin + buffered_.size(), bytes.subspan(buffered_.size()));
  buffered_ = {bytes.data(), size};
}

void PageReader::advance_position(uint64_t size) {
  buffered_.remove_prefix(std::min(size, buffered_.size()));
  remaining_.begin += size;
}

ByteSpan PageReader::decompress_bytes(ByteSpan bytes, int64_t expected_size) {
  // A version 2 page of only nulls may have no compressed stream.
  if (expected_size <= 0) return bytes.first(0);
  const std::span<uint8_t> output = uncompressed_bytes_.allocate_span<uint8_t>(expected_size);
  decompress_page(chunk_.codec, bytes, output);
  return output;
}

}  // namespace exactsplit
