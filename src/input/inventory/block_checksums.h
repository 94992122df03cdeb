#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// A 32-bit checksum for each block of the content with one digest, so that a part of a file can be verified. A block
// has 4 KiB, or more in a file of over 1 GiB. The checksums are in the worker's cache while it has room, and in its
// record directory for 30 days. Thread-safe.
class BlockChecksums {
 public:
  // Appends the checksums of `blocks`, which are the next whole blocks of a file or all of its remainder.
  static void append_checksums(ByteView blocks, uint64_t file_size, Bytes& checksums);

  BlockChecksums(const std::string& digest, uint64_t file_size);

  // Keeps the `checksums` of the whole file.
  void save_checksums(Bytes checksums) const;
  // A record has no checksum of its own, so call this after a mismatch.
  void remove_record() const;

  // The result divides kSequentialPartBytes.
  [[nodiscard]] uint64_t get_block_size() const;

  // `offset` must be a multiple of the block size, and `blocks` must end at another or at the end of the file. Returns
  // nothing if the checksums are not kept.
  [[nodiscard]] std::optional<bool> matches_blocks(uint64_t offset, ByteView blocks) const;
  // The same, with the checksums of the whole file.
  [[nodiscard]] bool matches_blocks(uint64_t offset, ByteView blocks, ByteView file_checksums) const;

 private:
  [[nodiscard]] uint64_t get_checksum_offset(uint64_t offset) const;

  std::string cache_key_;
  std::filesystem::path record_path_;  // Empty if there can be no record.
  uint64_t file_size_;
};

}  // namespace exactsplit
