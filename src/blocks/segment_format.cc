#include "blocks/segment_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr ByteView kMagic = "XSBLOCK2";  // A segment with another has no blocks, and is removed.
constexpr uint64_t kContentSeed = 1;
static_assert(kSegmentDataOffset % kSegmentPageBytes == 0);

Bytes append_checksum(ByteView bytes) {
  ByteWriter writer;
  writer.write_raw(bytes);
  writer.write_fixed(compute_checksum(bytes));
  return writer.take_bytes();
}

bool has_valid_checksum(ByteView bytes) {
  const size_t size = bytes.size() - sizeof(uint64_t);
  return ByteReader(bytes.substr(size)).read_fixed<uint64_t>() == compute_checksum(bytes.substr(0, size));
}

std::optional<InputLabel> parse_header(ByteView page) {
  if (!page.starts_with(kMagic) || !has_valid_checksum(page)) return std::nullopt;
  ByteReader reader(page.substr(kMagic.size()));
  const auto id = reader.read_fixed<uint64_t>();
  const auto size = reader.read_fixed<uint16_t>();
  if (size > kMaxInputDescriptionBytes) return std::nullopt;
  return InputLabel{id, std::string(reader.read_raw(size))};
}

}  // namespace

uint64_t hash_key_part(ByteView part) { return compute_checksum(part); }

uint64_t compute_block_checksum(const BlockKey& key, ByteView content) {
  return compute_checksum(content, compute_checksum(key.column, compute_checksum(key.stripe, kContentSeed)));
}

InputLabel create_input_label(const std::vector<std::string>& paths) {
  constexpr size_t kMaxListedBytes = kMaxInputDescriptionBytes - 64;
  InputLabel label;
  for (const std::string& path : paths) label.id = compute_checksum(path, label.id);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (index > 0 && label.description.size() + paths[index].size() > kMaxListedBytes) {
      label.description += fmt::format(" and {} more", paths.size() - index);
      break;
    }
    label.description += (index > 0 ? ", " : "") + paths[index].substr(0, kMaxListedBytes);
  }
  return label;
}

Bytes encode_segment_header(const InputLabel& label) {
  ByteWriter writer;
  writer.write_raw(kMagic);
  writer.write_fixed(label.id);
  writer.write_fixed(static_cast<uint16_t>(label.description.size()));
  writer.write_raw(label.description);
  Bytes bytes = writer.take_bytes();
  bytes.resize(kSegmentPageBytes - sizeof(uint64_t));
  return append_checksum(bytes);
}

Bytes encode_table_entry(const TableEntry& entry) {
  ByteWriter writer;
  for (const uint64_t value : {entry.id.stripe, entry.id.column, entry.checksum}) writer.write_fixed(value);
  for (const uint32_t value : {entry.offset, entry.size, entry.column_group}) writer.write_fixed(value);
  const BlockCoverage& coverage = entry.coverage;
  for (const uint32_t value : {coverage.first_row, coverage.end_row, uint32_t{coverage.column_tag}})
    writer.write_fixed(value);
  return append_checksum(writer.take_bytes());
}

Bytes encode_erased_entry() { return encode_table_entry({}); }

std::optional<SegmentTable> parse_segment_table(ByteView bytes, uint64_t file_size) {
  if (bytes.size() < kSegmentPageBytes) return std::nullopt;
  std::optional<InputLabel> label = parse_header(bytes.substr(0, kSegmentPageBytes));
  if (!label) return std::nullopt;
  SegmentTable table{std::move(*label)};
  for (uint32_t index = 0; index < kMaxSegmentBlockCount && get_table_entry_offset(index + 1) <= bytes.size();
       ++index) {
    const ByteView entry_bytes = bytes.substr(get_table_entry_offset(index), kTableEntryBytes);
    if (!has_valid_checksum(entry_bytes)) continue;
    ByteReader reader(entry_bytes);
    const TableEntry entry{.id = {reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()},
                           .checksum = reader.read_fixed<uint64_t>(),
                           .offset = reader.read_fixed<uint32_t>(),
                           .size = reader.read_fixed<uint32_t>(),
                           .table_index = index,
                           .column_group = reader.read_fixed<uint32_t>(),
                           .coverage = {reader.read_fixed<uint32_t>(), reader.read_fixed<uint32_t>(),
                                        static_cast<uint16_t>(reader.read_fixed<uint32_t>())}};
    if (entry.offset >= kSegmentDataOffset && entry.offset % kSegmentPageBytes == 0 &&
        entry.offset + pad_block_size(entry.size) <= file_size) {
      table.entries.push_back(entry);
    }
  }
  return table;
}

}  // namespace exactsplit
