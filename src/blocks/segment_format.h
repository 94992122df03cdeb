#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "blocks/block_key.h"
#include "common/bytes.h"

// A segment is a file of blocks: a header page, a table of kMaxSegmentBlockCount fixed-size entries, and the blocks at
// page boundaries. The header and each entry have their own checksum, so writes need no order and no fsync.
namespace exactsplit {

inline constexpr uint64_t kSegmentPageBytes = 4096;
inline constexpr uint32_t kMaxSegmentBlockCount = 4096;
inline constexpr uint64_t kTableEntryBytes = 56;
inline constexpr uint64_t kSegmentDataOffset = kSegmentPageBytes + kMaxSegmentBlockCount * kTableEntryBytes;
inline constexpr size_t kMaxInputDescriptionBytes = 2048;

constexpr uint64_t pad_block_size(uint64_t size) {
  return (size + kSegmentPageBytes - 1) / kSegmentPageBytes * kSegmentPageBytes;
}

constexpr uint64_t get_table_entry_offset(uint32_t table_index) {
  return kSegmentPageBytes + table_index * kTableEntryBytes;
}

// The hashes of a BlockKey's parts. Two keys with one id fail each other's checksum.
struct BlockId {
  uint64_t stripe = 0;
  uint64_t column = 0;

  bool operator==(const BlockId&) const = default;
};

uint64_t hash_key_part(ByteView part);
inline BlockId compute_block_id(const BlockKey& key) { return {hash_key_part(key.stripe), hash_key_part(key.column)}; }

// Covers the whole key, independently of its id.
uint64_t compute_block_checksum(const BlockKey& key, ByteView content);

// The input of the job that wrote a block, by which users list and drop blocks. It has no effect on lookups.
struct InputLabel {
  uint64_t id = 0;
  std::string description;  // At most kMaxInputDescriptionBytes.
};

InputLabel create_input_label(const std::vector<std::string>& paths);

// The TableEntry::column_group of a block with BlockKey::is_expendable.
inline constexpr uint32_t kExpendableGroup = kNoColumnGroup - 1;

struct TableEntry {
  BlockId id;
  uint64_t checksum = 0;  // From compute_block_checksum.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t table_index = 0;  // Implied by the entry's position.
  uint32_t column_group = 0;
  BlockCoverage coverage;

  bool operator==(const TableEntry&) const = default;
};

Bytes encode_segment_header(const InputLabel& label);
Bytes encode_table_entry(const TableEntry& entry);
// Differs from an unused entry, which is zero.
Bytes encode_erased_entry();

struct SegmentTable {
  InputLabel label;
  std::vector<TableEntry> entries;
};

// Parses the first bytes of a segment of `file_size` bytes. Omits entries that are corrupt or lie outside the file's
// data. Returns nothing if the header is corrupt or has another format. Does not throw.
std::optional<SegmentTable> parse_segment_table(ByteView bytes, uint64_t file_size);

}  // namespace exactsplit
