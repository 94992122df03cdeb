#include "input/inventory/block_checksums.h"

#include <algorithm>
#include <bit>

#include "common/hash.h"
#include "input/io/object_chunk_cache.h"
#include "input/io/sequential_read.h"

namespace exactsplit {
namespace {

using Checksum = uint32_t;

// The result divides kSequentialPartBytes.
uint64_t compute_block_size(uint64_t file_size) {
  constexpr uint64_t kMinBlockSize = 4096;
  constexpr uint64_t kMaxBlockCount = uint64_t{1} << 18;
  return std::clamp<uint64_t>(std::bit_ceil(file_size / kMaxBlockCount), kMinBlockSize, kSequentialPartBytes);
}

std::string format_cache_key(const std::string& digest) { return "block-checksums/" + digest; }

}  // namespace

void BlockChecksums::append_checksums(ByteView blocks, uint64_t file_size, Bytes& checksums) {
  const uint64_t block_size = compute_block_size(file_size);
  for (size_t offset = 0; offset < blocks.size(); offset += block_size) {
    const auto checksum = static_cast<Checksum>(compute_checksum(blocks.substr(offset, block_size)));
    checksums.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  }
}

void BlockChecksums::cache_checksums(const std::string& digest, Bytes checksums) {
  checksums.shrink_to_fit();
  ObjectChunkCache::keep_bytes(format_cache_key(digest), std::make_shared<const Bytes>(std::move(checksums)));
}

std::optional<BlockChecksums> BlockChecksums::find_checksums(const std::string& digest, uint64_t file_size) {
  std::shared_ptr<const Bytes> checksums = ObjectChunkCache::find_bytes(format_cache_key(digest));
  if (!checksums) return std::nullopt;
  return BlockChecksums(std::move(checksums), file_size);
}

uint64_t BlockChecksums::get_block_size() const { return compute_block_size(file_size_); }

bool BlockChecksums::matches_blocks(uint64_t offset, ByteView blocks) const {
  Bytes checksums;
  append_checksums(blocks, file_size_, checksums);
  return ByteView(*checksums_).substr(offset / get_block_size() * sizeof(Checksum)).starts_with(checksums);
}

}  // namespace exactsplit
