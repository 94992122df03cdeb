#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <system_error>
#include <vector>

#include "blocks/batched_read.h"
#include "blocks/segment_format.h"
#include "cache/buffer.h"

// The system calls on segment files. Each function opens the file, so a store needs no descriptors. None throws.
namespace exactsplit {

enum class IoMode : uint8_t {
  kDirect,  // Or buffered, where the file system lacks direct I/O.
  kBuffered,
};

struct LoadedSegment {
  SegmentTable table;  // Has no entries if the file is no valid segment.
  uint64_t allocated_bytes = 0;
  int64_t modification_time_ms = 0;
};

// Returns nothing after an I/O error.
std::optional<LoadedSegment> load_segment_file(const std::filesystem::path& path);

// Creates the file with mode 0600.
std::error_code create_segment_file(const std::filesystem::path& path, const InputLabel& label);

// Writes the `contents`, and then their `entries`, which are consecutive in the table and in the file.
std::error_code append_blocks(const std::filesystem::path& path, std::span<const TableEntry> entries,
                              std::span<const SharedBuffer> contents, IoMode mode);

// Makes a segment file, or their directory, outlast a power loss.
void sync_segment_path(const std::filesystem::path& path);

// Invalidates the entry, and returns the block's space to the file system.
void erase_stored_block(const std::filesystem::path& path, const TableEntry& entry);

// Returns the space of all but the blocks with `entries` to the file system. Returns the file's allocated bytes, or
// nothing after an I/O error.
std::optional<uint64_t> release_unused_space(const std::filesystem::path& path, std::vector<TableEntry> entries);

// Returns whether the file is known to be absent, or to end before `end_offset`.
bool is_file_range_missing(const std::filesystem::path& path, uint64_t end_offset);

// As read_file_ranges, where reads[i] is from the file paths[i]. Direct reads must have whole pages.
void read_stored_blocks(std::span<const std::filesystem::path* const> paths, std::span<FileRead> reads, IoMode mode);
// Returns whether the page cache has filled `content`, which has entry.size bytes.
bool read_cached_block(const std::filesystem::path& path, const TableEntry& entry, Buffer& content);

// Starts to read the block into the page cache.
void advise_block_read(const std::filesystem::path& path, const TableEntry& entry);

}  // namespace exactsplit
