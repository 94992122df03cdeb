#include "input/parquet/footer_batch.h"

#include <parquet/exception.h>

#include "common/hash.h"
#include "input/io/cache_generation.h"
#include "input/paths/file_uri.h"
#include "store/content_object.h"

namespace exactsplit {
namespace {

// Part of the key. Raise it when the encoding changes, or what read_parquet_footer returns or refuses.
constexpr uint64_t kFormatVersion = 1;

constexpr std::array kCalendarFlags = {&LegacyCalendar::has_dates, &LegacyCalendar::has_timestamps,
                                       &LegacyCalendar::has_int96, &LegacyCalendar::is_utc};

// `previous` is null for the first footer.
void write_footer(const ParquetFooter& footer, const ParquetFooter* previous, ByteWriter& writer) {
  const bool repeats_schema = previous != nullptr && previous->schema->encoded == footer.schema->encoded;
  writer.write_string(repeats_schema ? "" : footer.schema->encoded);
  writer.write_varint(footer.offset_indices.size());
  for (size_t group = 0; group < footer.offset_indices.size(); ++group) {
    writer.write_varint(footer.get_rows(group).size());
    writer.write_varint(footer.offset_indices[group].begin);
    writer.write_varint(footer.offset_indices[group].size());
  }
  writer.write_string(footer.chunks.get_encoding());
  writer.write_varint(footer.max_page_bytes);
  writer.write_fixed(footer.checksum);
  writer.write_varint(footer.unsupported_types.size());
  for (const auto& [name, type] : footer.unsupported_types) {
    writer.write_string(name);
    writer.write_string(type);
  }
  for (const auto flag : kCalendarFlags) writer.write_varint(footer.calendar.*flag ? 1 : 0);
}

ParquetFooter read_footer(const ParquetFooter* previous, ByteReader& reader) {
  const ByteView encoded_schema = reader.read_string();
  ParquetFooter footer = encoded_schema.empty() && previous != nullptr
                             ? ParquetFooter{.schema = previous->schema, .shares_schema = true, .first_rows = {0}}
                             : create_empty_footer(encoded_schema);
  for (uint64_t count = reader.read_varint(); count > 0; --count) {
    const uint64_t end_row = footer.first_rows.back() + reader.read_varint();
    if (end_row <= footer.first_rows.back()) throw_internal("a row group has no rows");
    footer.first_rows.push_back(end_row);
    const uint64_t offset = reader.read_varint();
    footer.offset_indices.push_back({offset, offset + reader.read_varint()});
  }
  footer.chunks = ChunkTable::decode_table(Bytes(reader.read_string()));
  if (footer.chunks.get_chunk_count() != footer.offset_indices.size() * footer.schema->types.size())
    throw_internal("chunk_count={} contradicts the schema", footer.chunks.get_chunk_count());
  footer.max_page_bytes = reader.read_varint();
  footer.checksum = reader.read_fixed<uint64_t>();
  for (uint64_t count = reader.read_varint(); count > 0; --count) {
    const ByteView name = reader.read_string();
    footer.unsupported_types.emplace(name, reader.read_string());
  }
  for (const auto flag : kCalendarFlags) footer.calendar.*flag = reader.read_varint() != 0;
  return footer;
}

}  // namespace

std::vector<size_t> list_footer_batch_ends(size_t file_count, const std::function<std::string_view(size_t)>& get_uri) {
  constexpr size_t kMinFileCount = 32;
  constexpr size_t kMaxFileCount = 128;
  std::vector<size_t> ends;
  for (size_t begin = 0, end = 1; end <= file_count; ++end) {
    if (end == file_count || end - begin == kMaxFileCount ||
        (end - begin >= kMinFileCount && compute_checksum(get_uri(end - 1)) % kMinFileCount == 0))
      begin = ends.emplace_back(end);
  }
  return ends;
}

std::optional<std::string> find_footer_batch_key(std::span<const InputFile> files) {
  ByteWriter writer;
  writer.write_varint(kFormatVersion);
  for (const InputFile& file : files) {
    const bool is_shared = file.uri.starts_with('/') || file.uri.starts_with(kS3Scheme);
    // A blank CSV file has no layout, and no column names either.
    const bool is_parquet = !file.csv && (file.row_count > 0 || !file.column_names.empty());
    if (!is_shared || !is_parquet || file.version.empty() || get_cache_generation(file.uri) > 0) return std::nullopt;
    writer.write_string(file.uri);
    writer.write_string(file.version);
  }
  return "footers/" + compute_sha256(writer.take_bytes());
}

Bytes encode_footers(std::span<const ParquetFooter> footers) {
  ByteWriter writer;
  for (size_t index = 0; index < footers.size(); ++index)
    write_footer(footers[index], index > 0 ? &footers[index - 1] : nullptr, writer);
  return writer.take_bytes();
}

std::optional<std::vector<ParquetFooter>> decode_footers(ByteView bytes) {
  std::vector<ParquetFooter> footers;
  try {
    for (ByteReader reader(bytes); !reader.is_at_end();)
      footers.push_back(read_footer(footers.empty() ? nullptr : &footers.back(), reader));
  } catch (const Error&) {
    return std::nullopt;
  } catch (const parquet::ParquetException&) {
    return std::nullopt;
  }
  return footers;
}

Bytes encode_footer(const ParquetFooter& footer, const ParquetFooter& reference) {
  ByteWriter writer;
  write_footer(footer, &reference, writer);
  return writer.take_bytes();
}

ParquetFooter decode_footer(ByteView bytes, const ParquetFooter& reference) {
  ByteReader reader(bytes);
  return read_footer(&reference, reader);
}

std::optional<std::vector<ParquetFooter>> load_footer_batch(Store& store, const std::string& key, size_t file_count) {
  try {
    auto footers = decode_footers(store.get_without_barrier(key).value_or(""));
    return footers && footers->size() == file_count ? footers : std::nullopt;
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    return std::nullopt;
  }
}

void store_footer_batch(Store& store, const std::string& key, std::span<const ParquetFooter> footers) {
  if (const Bytes bytes = encode_footers(footers); bytes.size() <= kMaxFooterBatchBytes)
    put_content_without_barrier(store, key, bytes);
}

}  // namespace exactsplit
