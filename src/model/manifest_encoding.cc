// Stored manifest, format 1. A string is a varint length and its bytes.
//
//   manifest: "XSMF", u32 format, varint column count, each column as a string, u64 checksum of all earlier bytes
//   column:   string name, u8 ColumnEncoding, varint element count, elements
//
// Categories are strings. Edges are the differences of their order-preserving integer keys, in blocks of 32: one byte
// for the width, then each difference in that many bytes.
#include "model/manifest_encoding.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <thread>

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "model/manifest_description.h"

namespace exactsplit {
namespace {

constexpr ByteView kMagic = "XSMF";
constexpr uint32_t kFormat = 1;
constexpr size_t kBlockSize = 32;

enum class ColumnEncoding : uint8_t { kFloat32Edges, kFloat64Edges, kCategories };

template <typename Float>
using SortKey = std::conditional_t<sizeof(Float) == 4, uint32_t, uint64_t>;

template <typename Float>
constexpr auto kSignBit = std::bit_cast<SortKey<Float>>(-Float{0});

template <typename Float>
SortKey<Float> convert_to_key(Float value) {
  const auto bits = std::bit_cast<SortKey<Float>>(value);
  return bits & kSignBit<Float> ? ~bits : bits | kSignBit<Float>;
}

template <typename Float>
Float convert_from_key(SortKey<Float> key) {
  return std::bit_cast<Float>(key & kSignBit<Float> ? key ^ kSignBit<Float> : ~key);
}

// Each difference is accessed as 8 bytes, of which the next difference overlaps those beyond the width.
using BlockBuffer = std::array<char, kBlockSize * sizeof(uint64_t)>;

template <typename Float>
void write_edges(ByteWriter& writer, const std::vector<double>& edges) {
  uint64_t previous_key = 0;
  std::array<uint64_t, kBlockSize> differences{};
  BlockBuffer buffer{};
  for (size_t begin = 0; begin < edges.size(); begin += kBlockSize) {
    const size_t count = std::min(kBlockSize, edges.size() - begin);
    uint64_t used_bits = 1;
    for (size_t index = 0; index < count; ++index) {
      const uint64_t key = convert_to_key(static_cast<Float>(edges[begin + index]));
      differences[index] = key - std::exchange(previous_key, key);
      used_bits |= differences[index];
    }
    const size_t width = (std::bit_width(used_bits) + 7) / 8;
    for (size_t index = 0; index < count; ++index)
      std::memcpy(&buffer[index * width], &differences[index], sizeof(uint64_t));
    writer.write_fixed(static_cast<uint8_t>(width));
    writer.write_raw({buffer.data(), count * width});
  }
}

template <typename Float>
std::vector<double> read_edges(ByteReader& reader, size_t edge_count) {
  std::vector<double> edges(edge_count);
  uint64_t key = 0;
  BlockBuffer buffer{};
  for (size_t begin = 0; begin < edge_count; begin += kBlockSize) {
    const size_t count = std::min(kBlockSize, edge_count - begin);
    const size_t width = reader.read_fixed<uint8_t>();
    if (width == 0 || width > sizeof(Float)) {
      throw_internal("cannot decode manifest: width={}, expected 1 to {}", width, sizeof(Float));
    }
    reader.read_raw(count * width).copy(buffer.data(), buffer.size());
    const uint64_t mask = UINT64_MAX >> (64 - 8 * width);
    for (size_t index = 0; index < count; ++index) {
      uint64_t difference = 0;
      std::memcpy(&difference, &buffer[index * width], sizeof(difference));
      key += difference & mask;
      edges[begin + index] = convert_from_key<Float>(static_cast<SortKey<Float>>(key));
    }
  }
  return edges;
}

ColumnEncoding select_encoding(const ManifestColumn& column) {
  if (column.kind == ColumnKind::kCategorical) return ColumnEncoding::kCategories;
  const bool fits_float32 =
      std::ranges::all_of(column.edges, [](double edge) { return static_cast<float>(edge) == edge; });
  return fits_float32 ? ColumnEncoding::kFloat32Edges : ColumnEncoding::kFloat64Edges;
}

ManifestColumn read_column(ByteReader& reader, ManifestContent content) {
  std::string name(reader.read_string());
  const auto encoding = reader.read_fixed<uint8_t>();
  const uint64_t count = reader.read_varint();
  if (count > kMaxEdgeCount)
    throw_internal("cannot decode manifest: edge_count={}, expected at most {}", count, kMaxEdgeCount);
  if (content == ManifestContent::kWithoutEdges && encoding < static_cast<uint8_t>(ColumnEncoding::kCategories)) {
    reader.read_raw(reader.get_remaining().size());
    return {.name = std::move(name)};
  }
  switch (static_cast<ColumnEncoding>(encoding)) {
    case ColumnEncoding::kFloat32Edges:
      return create_numeric_column(std::move(name), read_edges<float>(reader, count));
    case ColumnEncoding::kFloat64Edges:
      return create_numeric_column(std::move(name), read_edges<double>(reader, count));
    case ColumnEncoding::kCategories: {
      std::vector<std::string> categories;
      categories.reserve(count);
      while (categories.size() < count) categories.emplace_back(reader.read_string());
      return create_categorical_column(std::move(name), std::move(categories));
    }
  }
  throw_internal("cannot decode manifest: unknown column encoding {}", encoding);
}

void check_at_end(const ByteReader& reader) {
  if (!reader.is_at_end()) throw_internal("cannot decode manifest: {} trailing bytes", reader.get_remaining().size());
}

void process_columns(size_t column_count, const std::function<void(size_t)>& process_column) {
  constexpr size_t kColumnsPerThread = 64;
  const size_t core_count =
      std::clamp<size_t>(std::thread::hardware_concurrency(), 1, IoTaskRunner::kDefaultThreadCount);
  IoTaskRunner(std::min(1 + column_count / kColumnsPerThread, core_count)).run_parallel(column_count, process_column);
}

void check_format(uint32_t format) {
  if (format != kFormat)
    throw_refused("cannot decode manifest: format={}, expected {}; use a newer release", format, kFormat);
}

uint64_t read_varint(const ManifestSource& read_bytes) {
  constexpr size_t kMaxVarintSize = 10;
  Bytes bytes = read_bytes(1);
  while ((bytes.back() & 0x80) != 0 && bytes.size() < kMaxVarintSize) bytes += read_bytes(1);
  return ByteReader(bytes).read_varint();
}

size_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

std::vector<ByteView> split_columns(ByteView bytes) {
  const ByteView content = bytes.substr(0, bytes.size() - std::min(bytes.size(), sizeof(uint64_t)));
  if (!content.starts_with(kMagic) ||
      ByteReader(bytes.substr(content.size())).read_fixed<uint64_t>() != compute_checksum(content)) {
    throw_internal("cannot decode manifest of {} bytes: wrong signature or checksum", bytes.size());
  }
  ByteReader reader(content.substr(kMagic.size()));
  check_format(reader.read_fixed<uint32_t>());
  std::vector<ByteView> encoded_columns;
  const uint64_t column_count = reader.read_varint();
  while (encoded_columns.size() < column_count) encoded_columns.push_back(reader.read_string());
  check_at_end(reader);
  return encoded_columns;
}

}  // namespace

Bytes encode_manifest_column(const ManifestColumn& column) {
  const ColumnEncoding encoding = select_encoding(column);
  ByteWriter writer;
  writer.write_string(column.name);
  writer.write_fixed(static_cast<uint8_t>(encoding));
  writer.write_varint(column.get_edge_count());
  if (encoding == ColumnEncoding::kFloat32Edges) write_edges<float>(writer, column.edges);
  if (encoding == ColumnEncoding::kFloat64Edges) write_edges<double>(writer, column.edges);
  for (const std::string& category : column.categories) writer.write_string(category);
  return writer.take_bytes();
}

ManifestColumn decode_manifest_column(ByteView bytes, ManifestContent content) {
  ByteReader reader(bytes);
  ManifestColumn column = read_column(reader, content);
  check_at_end(reader);
  return column;
}

uint64_t get_encoded_edge_count(ByteView column_bytes) {
  ByteReader reader(column_bytes);
  reader.read_string();
  reader.read_fixed<uint8_t>();
  return std::min<uint64_t>(reader.read_varint(), kMaxEdgeCount);
}

uint64_t read_manifest_column_count(const ManifestSource& read_bytes) {
  if (read_bytes(kMagic.size()) != kMagic) throw_internal("cannot decode manifest: wrong signature");
  check_format(ByteReader(read_bytes(sizeof(kFormat))).read_fixed<uint32_t>());
  return read_varint(read_bytes);
}

uint64_t read_manifest_column_size(const ManifestSource& read_bytes) { return read_varint(read_bytes); }

Bytes encode_manifest(const Manifest& manifest) {
  std::vector<Bytes> columns(manifest.columns.size());
  process_columns(columns.size(), [&](size_t index) {
    ByteWriter writer;
    writer.write_string(encode_manifest_column(manifest.columns[index]));
    columns[index] = writer.take_bytes();
  });
  ByteWriter writer;
  writer.write_raw(kMagic);
  writer.write_fixed(kFormat);
  writer.write_varint(manifest.columns.size());
  Bytes bytes = writer.take_bytes();
  size_t size = bytes.size() + sizeof(uint64_t);
  for (const Bytes& column : columns) size += column.size();
  bytes.reserve(size);
  for (const Bytes& column : columns) bytes += column;
  writer.write_fixed(compute_checksum(bytes));
  bytes += writer.take_bytes();
  return bytes;
}

bool is_encoding_of(ByteView bytes, const Manifest& manifest) {
  const std::vector<ByteView> encoded_columns = split_columns(bytes);
  std::atomic<bool> is_equal = encoded_columns.size() == manifest.columns.size();
  process_columns(encoded_columns.size(), [&](size_t index) {
    if (is_equal && encoded_columns[index] != encode_manifest_column(manifest.columns[index])) is_equal = false;
  });
  return is_equal;
}

Manifest decode_manifest(ByteView bytes, ManifestContent decoded_content) {
  const std::vector<ByteView> encoded_columns = split_columns(bytes);
  std::vector<ManifestColumn> columns(encoded_columns.size());
  process_columns(encoded_columns.size(), [&](size_t index) {
    columns[index] = decode_manifest_column(encoded_columns[index], decoded_content);
  });
  return create_manifest(std::move(columns));
}

std::optional<std::string> compute_canonical_digest(ByteView bytes,
                                                    const std::function<void(ByteView)>& prepare_column) {
  const std::vector<ByteView> encoded_columns = split_columns(bytes);
  size_t canonical_size = kMagic.size() + sizeof(kFormat) + get_varint_size(encoded_columns.size()) + sizeof(uint64_t);
  ManifestDescription description;
  std::optional<std::string> previous_name;
  for (const ByteView encoded_column : encoded_columns) {
    prepare_column(encoded_column);
    const ManifestColumn column = decode_manifest_column(encoded_column);
    if (column.name <= previous_name || encode_manifest_column(column) != encoded_column) return std::nullopt;
    previous_name = column.name;
    description.add_column(column);
    canonical_size += get_varint_size(encoded_column.size()) + encoded_column.size();
  }
  return canonical_size == bytes.size() ? std::optional(description.compute_digest()) : std::nullopt;
}

Manifest decode_untrusted_manifest(ByteView bytes) {
  try {
    return decode_manifest(bytes);
  } catch (const Error& error) {
    throw_refused("{}", error.what());
  }
}

}  // namespace exactsplit
