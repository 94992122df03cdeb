#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// A 32-bit checksum for each block of the content with one digest, so that a part of a file can be verified. A block
// has 4 KiB, or more in a file of over 1 GiB.
class BlockChecksums {
 public:
  // Appends the checksums of `blocks`, which are the next whole blocks of a file or all of its remainder.
  static void append_checksums(ByteView blocks, uint64_t file_size, Bytes& checksums);

  // Keeps the `checksums` of a whole file in the worker's cache, if it has room.
  static void cache_checksums(const std::string& digest, Bytes checksums);
  static std::optional<BlockChecksums> find_checksums(const std::string& digest, uint64_t file_size);

  [[nodiscard]] uint64_t get_block_size() const;

  // `offset` must be a multiple of the block size, and `blocks` must end at another or at the end of the file.
  [[nodiscard]] bool matches_blocks(uint64_t offset, ByteView blocks) const;

 private:
  BlockChecksums(std::shared_ptr<const Bytes> checksums, uint64_t file_size)
      : checksums_(std::move(checksums)), file_size_(file_size) {}

  std::shared_ptr<const Bytes> checksums_;
  uint64_t file_size_;
};

}  // namespace exactsplit
