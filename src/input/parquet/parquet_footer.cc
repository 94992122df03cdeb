#include "input/parquet/parquet_footer.h"

#include <parquet/exception.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "cache/cache.h"
#include "common/hash.h"
#include "input/inventory/csv_limits.h"
#include "input/inventory/inspection_reservation.h"
#include "input/io/cache_generation.h"
#include "input/io/object_chunk_cache.h"
#include "input/parquet/thrift_reader.h"
#include "input/paths/file_uri.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

constexpr uint64_t kTrailerBytes = 8;
constexpr uint64_t kMaxFooterBytes = uint64_t{256} << 20;

struct LeafChunk {
  uint64_t uncompressed_size = 0;
  int64_t value_count = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t dictionary_size = 0;
  uint16_t codec = 0;
  bool is_in_other_file = false;
  Range offset_index;
};

struct RowGroup {
  int64_t row_count = 0;
  std::vector<LeafChunk> chunks;
};

// The used fields of a footer, before validation.
struct FileMetadata {
  ByteView encoded_schema;
  ByteView encoded_key_values;
  ByteView writer_name;
  int64_t row_count = 0;
  std::vector<RowGroup> row_groups;
};

// Reserves the memory for `chunk_count` column chunks in all, before they are parsed.
using ChunkReserver = std::function<void(uint64_t chunk_count)>;

// Calls `parse` with the memory for reading a footer of `footer_size` bytes. The worker's cache is charged for what the
// footer and its chunks need beyond one inspection task.
void run_with_footer_memory(const std::string& uri, uint64_t footer_size,
                            const std::function<void(const ChunkReserver&)>& parse) {
  constexpr uint64_t kMemoryPerChunk = sizeof(LeafChunk) + sizeof(ParquetChunk) + 8;  // With its ChunkTable entry.
  constexpr uint64_t kMinEncodedChunkBytes = 28;
  const uint64_t max_chunk_count = footer_size / kMinEncodedChunkBytes;
  const uint64_t max_size_bytes = footer_size + kMemoryPerChunk * max_chunk_count;
  const InspectionReservation reservation(uri, max_size_bytes);
  bool is_parsed = false;
  if (max_size_bytes > kMaxCsvTaskBytes) {
    // Unlike reserve_input_memory, this does not wait for threads that may be waiting for this footer.
    ObjectChunkCache::use_cache([&](JobCache& cache) {
      uint64_t reserved_bytes = kMaxCsvTaskBytes;
      const auto reserve_memory = [&](uint64_t size_bytes, uint64_t sufficient_bytes) {
        if (size_bytes <= reserved_bytes) return;
        cache.check_input_memory({.size_bytes = size_bytes - kMaxCsvTaskBytes,
                                  .max_size_bytes = sufficient_bytes,
                                  .subject = "Parquet footers",
                                  .remedy = "write the files with fewer row groups"});
        cache.resize_state_reservation(size_bytes - kMaxCsvTaskBytes);
        reserved_bytes = size_bytes;
      };
      reserve_memory(footer_size, max_size_bytes);
      parse([&](uint64_t chunk_count) {
        const uint64_t size_bytes = footer_size + kMemoryPerChunk * std::min(chunk_count, max_chunk_count);
        // The refusal's limit also has room for the job's state, and for somewhat larger footers of other files.
        reserve_memory(size_bytes, size_bytes + size_bytes / 4);
      });
      is_parsed = true;
    });
  }
  if (!is_parsed) parse([](uint64_t) {});
}

void read_footer_bytes(const FileReader& reader, const std::function<void(ByteView, const ChunkReserver&)>& parse) {
  const uint64_t trailer_offset = std::max(reader.get_size(), kTrailerBytes) - kTrailerBytes;
  // A guess saves a second request. The files of one input have similar footers.
  static std::atomic<uint64_t> recent_footer_size = 0;
  const uint64_t last_footer_size = recent_footer_size;
  const uint64_t likely_size =
      std::max(last_footer_size + last_footer_size / 8, std::min(trailer_offset / 128, uint64_t{512} << 10));
  const uint64_t guessed_size = reader.is_remote() ? std::min(trailer_offset, likely_size) : 0;
  const uint64_t tail_offset = trailer_offset - guessed_size;
  const Bytes tail = reader.read_bytes(tail_offset, reader.get_size() - tail_offset);
  const ByteView trailer = ByteView(tail).substr(guessed_size);
  if (trailer.ends_with("PARE")) reader.throw_invalid("encrypted Parquet is not supported");
  if (trailer_offset == 0 || !trailer.ends_with("PAR1")) {
    reader.throw_invalid(
        "it has no Parquet footer: it is truncated or has another format; the name of a CSV file must end in .csv or "
        ".csv.gz");
  }
  auto footer_size = ByteReader(trailer).read_fixed<uint32_t>();
  const uint64_t max_footer_size = std::min(trailer_offset, kMaxFooterBytes);
  if (footer_size > max_footer_size)
    throw parquet::ParquetException("footer_size=", footer_size, ", expected at most ", max_footer_size);
  constexpr uint64_t kMaxGuessedBytes = uint64_t{1} << 20;
  recent_footer_size = footer_size <= kMaxGuessedBytes ? footer_size : 0;
  const auto read_and_parse = [&](const ChunkReserver& reserve_chunks) {
    const uint64_t known_size = std::min<uint64_t>(footer_size, guessed_size);
    Bytes footer(footer_size, '\0');
    reader.read_into(trailer_offset - footer_size, std::span(footer).first(footer_size - known_size));
    tail.copy(footer.data() + footer_size - known_size, known_size, guessed_size - known_size);
    parse(footer, reserve_chunks);
  };
  if (footer_size <= kMaxGuessedBytes) return read_and_parse([](uint64_t) {});
  run_with_footer_memory(reader.get_uri(), footer_size, read_and_parse);
}

// The constants in the next three functions are field ids of parquet.thrift.
LeafChunk parse_chunk(ThriftReader& reader) {
  enum : uint8_t { kFilePath = 1, kMetadata = 3, kIndexOffset, kIndexSize, kCryptoMetadata = 8 };
  enum : uint8_t { kCodec = 4, kValueCount, kUncompressedSize, kStoredSize, kDataOffset = 9, kDictionaryOffset = 11 };
  LeafChunk chunk;
  ThriftIntegers fields;
  const ThriftIntegers locations = reader.read_struct([&](ThriftField field) {
    if (field == ThriftField{kFilePath, ThriftType::kBinary}) chunk.is_in_other_file = !reader.read_binary().empty();
    if (field == ThriftField{kMetadata, ThriftType::kStruct}) fields = reader.read_struct();
    if (field.id == kCryptoMetadata) throw parquet::ParquetException("encrypted columns are not supported");
  });
  if (locations.has_field(kIndexOffset) && locations.has_field(kIndexSize)) {
    const uint64_t offset = locations.get_field(kIndexOffset);
    chunk.offset_index = {offset, offset + locations.get_field(kIndexSize)};
  }
  chunk.value_count = fields.get_field(kValueCount);
  chunk.size = fields.get_field(kStoredSize);
  if (fields.has_field(kUncompressedSize)) chunk.uncompressed_size = fields.get_field(kUncompressedSize);
  chunk.codec = std::min<int32_t>(fields.get_size(kCodec), UINT16_MAX);
  chunk.offset = fields.get_field(kDataOffset);
  if (fields.has_field(kDictionaryOffset) && fields.get_field(kDictionaryOffset) > 0) {
    chunk.offset = std::min<uint64_t>(chunk.offset, fields.get_field(kDictionaryOffset));
    chunk.dictionary_size = fields.get_field(kDataOffset) - chunk.offset;
  }
  return chunk;
}

// Calls `announce_chunks` with the length of the list of chunks, before it parses them.
RowGroup parse_row_group(ThriftReader& reader, size_t expected_chunk_count, const auto& announce_chunks) {
  enum : uint8_t { kChunks = 1, kRowCount = 3 };
  RowGroup group;
  group.chunks.reserve(expected_chunk_count);
  const ThriftIntegers fields = reader.read_struct([&](ThriftField field) {
    if (field != ThriftField{kChunks, ThriftType::kList}) return;
    const uint64_t chunk_count = reader.read_struct_count();
    announce_chunks(chunk_count);
    for (uint64_t index = 0; index < chunk_count; ++index) group.chunks.push_back(parse_chunk(reader));
  });
  group.row_count = fields.get_field(kRowCount);
  return group;
}

FileMetadata parse_metadata(ByteView bytes, const ChunkReserver& reserve_chunks) {
  enum : uint8_t { kSchema = 2, kRowCount, kRowGroups, kKeyValues, kWriterName };
  ThriftReader reader(bytes);
  FileMetadata metadata;
  uint64_t total_chunk_count = 0;
  const ThriftIntegers fields = reader.read_struct([&](ThriftField field) {
    if (field == ThriftField{kSchema, ThriftType::kList})
      metadata.encoded_schema = reader.read_encoded_value(field.type);
    if (field == ThriftField{kKeyValues, ThriftType::kList})
      metadata.encoded_key_values = reader.read_encoded_value(field.type);
    if (field == ThriftField{kWriterName, ThriftType::kBinary}) metadata.writer_name = reader.read_binary();
    if (field != ThriftField{kRowGroups, ThriftType::kList}) return;
    for (uint64_t count = reader.read_struct_count(); count > 0; --count) {
      const size_t chunk_count = metadata.row_groups.empty() ? 0 : metadata.row_groups.back().chunks.size();
      metadata.row_groups.push_back(parse_row_group(reader, chunk_count, [&](uint64_t group_chunk_count) {
        // The remaining row groups have as many, so that the first refusal names a limit for all of them.
        reserve_chunks(total_chunk_count +
                       std::min(count, kMaxFooterBytes) * std::min(group_chunk_count, kMaxFooterBytes));
        total_chunk_count += group_chunk_count;
      }));
    }
  });
  if (metadata.encoded_schema.empty()) throw parquet::ParquetException("the schema is missing");
  metadata.row_count = fields.get_field(kRowCount);
  return metadata;
}

Range locate_chunk(const LeafChunk& chunk, int64_t row_count, uint64_t file_size) {
  if (chunk.is_in_other_file) throw parquet::ParquetException("a column chunk is in another file");
  if (chunk.value_count != row_count) {
    throw parquet::ParquetException("a column chunk has ", chunk.value_count, " values, expected ", row_count);
  }
  if (chunk.offset > file_size || chunk.size > file_size - chunk.offset) {
    throw parquet::ParquetException("a column chunk has ", chunk.size, " bytes at offset=", chunk.offset,
                                    ", but size_bytes=", file_size);
  }
  return {chunk.offset, chunk.offset + chunk.size};
}

// Writers store a row group's offset indices consecutively, so that one request fetches them. Others are ignored.
Range locate_offset_index(const RowGroup& group, ByteView writer_name, uint64_t file_size) {
  constexpr int64_t kDefaultPageRowCount = 20'000;
  constexpr uint64_t kMaxIndexBytes = uint64_t{2} << 20;
  // A wrong index is refused, so those of less widely used writers are not read.
  const bool is_known_writer = writer_name.starts_with("parquet-cpp-arrow ") || writer_name.starts_with("parquet-mr ");
  if (!is_known_writer || group.row_count <= kDefaultPageRowCount) return {};
  Range bytes;
  for (const LeafChunk& chunk : group.chunks) {
    if (chunk.offset_index.empty()) continue;
    if (!bytes.empty() && bytes.end != chunk.offset_index.begin) return {};
    bytes = {bytes.empty() ? chunk.offset_index.begin : bytes.begin, chunk.offset_index.end};
  }
  return bytes.end <= file_size && bytes.size() <= kMaxIndexBytes ? bytes : Range();
}

ParquetFooter convert_metadata(const FileMetadata& metadata, uint64_t file_size) {
  using parquet::ApplicationVersion;
  ParquetFooter footer = create_empty_footer(metadata.encoded_schema);
  footer.unsupported_types = find_unsupported_writer_types(metadata.encoded_key_values, *footer.schema);
  footer.calendar = find_legacy_calendar(metadata.encoded_key_values);
  const bool is_always_compressed = ApplicationVersion(std::string(metadata.writer_name))
                                        .VersionLt(ApplicationVersion::PARQUET_CPP_10353_FIXED_VERSION());
  size_t chunk_count = 0;
  for (const RowGroup& group : metadata.row_groups) chunk_count += group.chunks.size();
  std::vector<ParquetChunk> column_chunks;
  column_chunks.reserve(chunk_count);
  for (const RowGroup& group : metadata.row_groups) {
    const auto& [row_count, chunks] = group;
    if (row_count == 0) continue;
    if (static_cast<uint64_t>(row_count) > kMaxJsonInteger - footer.first_rows.back() ||
        chunks.size() != footer.schema->leaf_count) {
      throw parquet::ParquetException("a row group has ", row_count, " rows and ", chunks.size(), " columns");
    }
    footer.first_rows.push_back(footer.first_rows.back() + row_count);
    footer.offset_indices.push_back(locate_offset_index(group, metadata.writer_name, file_size));
    for (const int leaf_index : footer.schema->leaf_indices) {
      column_chunks.emplace_back();
      if (leaf_index < 0) continue;
      const LeafChunk& chunk = chunks[leaf_index];
      column_chunks.back() = {locate_chunk(chunk, row_count, file_size), chunk.dictionary_size, chunk.codec,
                              is_always_compressed};
      const uint64_t max_page_bytes = std::min<uint64_t>(column_chunks.back().bytes.size(), INT32_MAX) +
                                      std::min<uint64_t>(chunk.uncompressed_size, INT32_MAX);
      footer.max_page_bytes = std::max(footer.max_page_bytes, max_page_bytes);
    }
  }
  if (std::cmp_not_equal(footer.first_rows.back(), metadata.row_count)) {
    throw parquet::ParquetException("the row groups have ", footer.first_rows.back(), " rows, expected ",
                                    metadata.row_count);
  }
  footer.chunks = ChunkTable(column_chunks);
  return footer;
}

CacheKey get_cache_key(const std::string& uri, const std::string& version) {
  return {fmt::format("shared-footer/{}\n{}\n{}", get_cache_generation(uri), version, uri)};
}

void keep_footer(const FileReader& reader, const ParquetFooter& footer) {
  // The pages of a file that is being replaced may not have its version.
  reader.run_with_version_check([] {});
  const uint64_t size_bytes = footer.estimate_memory_bytes();
  ObjectChunkCache::use_cache([&](JobCache& cache) {
    if (!cache.can_keep_in_memory(size_bytes, /*evicts_running_jobs=*/false)) return;
    cache.find_or_create_object<const ParquetFooter>(get_cache_key(reader.get_uri(), reader.get_version()), [&] {
      return SizedObject<const ParquetFooter>{std::make_shared<ParquetFooter>(footer), size_bytes};
    });
  });
}

}  // namespace

size_t ParquetFooter::find_row_group(uint64_t row) const {
  return std::ranges::upper_bound(first_rows, row) - first_rows.begin() - 1;
}

uint64_t ParquetFooter::estimate_memory_bytes() const {
  constexpr uint64_t kBytesPerType = 192;
  constexpr uint64_t kAllocatorBytes = 96;
  return sizeof(*this) + kAllocatorBytes + kBytesPerType * unsupported_types.size() +
         (shares_schema ? 0 : schema->estimate_memory_bytes()) + std::span(first_rows).size_bytes() +
         chunks.estimate_memory_bytes() + std::span(offset_indices).size_bytes();
}

ParquetFooter create_empty_footer(ByteView encoded_schema) {
  // The files of one input usually have equal schemas.
  constexpr size_t kMaxSchemaCount = 4;
  struct RecentSchemas {
    std::mutex mutex;
    std::deque<std::shared_ptr<const ParquetSchema>> schemas;
  };
  static auto* const recent = new RecentSchemas;  // Blocked threads may outlive static objects.
  const std::lock_guard lock(recent->mutex);
  for (const auto& schema : recent->schemas) {
    if (schema->encoded == encoded_schema) return {.schema = schema, .shares_schema = true, .first_rows = {0}};
  }
  recent->schemas.push_front(std::make_shared<ParquetSchema>(decode_parquet_schema(encoded_schema)));
  if (recent->schemas.size() > kMaxSchemaCount) recent->schemas.pop_back();
  return {.schema = recent->schemas.front(), .first_rows = {0}};
}

std::optional<ParquetFooter> find_cached_footer(const std::string& uri, const std::string& version) {
  std::optional<ParquetFooter> footer;
  ObjectChunkCache::use_cache([&](JobCache& cache) {
    if (const auto cached = cache.find_object<const ParquetFooter>(get_cache_key(uri, version))) footer = *cached;
  });
  return footer;
}

ParquetFooter read_parquet_footer(const FileReader& reader, FooterCaching caching) {
  // Smaller footers of files are read as fast as they are found.
  constexpr uint64_t kMinKeptBytes = 8192;
  const bool may_be_kept =
      reader.is_remote() || (reader.get_uri().starts_with('/') && reader.get_size() >= kMinKeptBytes);
  if (auto footer = may_be_kept ? find_cached_footer(reader.get_uri(), reader.get_version()) : std::nullopt)
    return std::move(*footer);
  try {
    ParquetFooter footer;
    bool is_kept = caching == FooterCaching::kFindAndKeep && may_be_kept;
    read_footer_bytes(reader, [&](ByteView bytes, const ChunkReserver& reserve_chunks) {
      footer = convert_metadata(parse_metadata(bytes, reserve_chunks), reader.get_size());
      footer.checksum = compute_checksum(bytes);
      is_kept = is_kept && (reader.is_remote() || bytes.size() >= kMinKeptBytes);
    });
    if (is_kept) keep_footer(reader, footer);
    return footer;
  } catch (const parquet::ParquetException& error) {
    reader.throw_invalid(fmt::format("corrupt Parquet footer: {}", error.what()));
  }
}

}  // namespace exactsplit
