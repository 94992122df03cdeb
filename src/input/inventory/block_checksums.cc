#include "input/inventory/block_checksums.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <memory>
#include <utility>

#include "common/file.h"
#include "common/hash.h"
#include "input/inventory/record_directory.h"
#include "input/io/object_chunk_cache.h"
#include "input/io/sequential_read.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

using Checksum = uint32_t;

uint64_t compute_block_size(uint64_t file_size) {
  constexpr uint64_t kMinBlockSize = 4096;
  constexpr uint64_t kMaxBlockCount = uint64_t{1} << 18;
  return std::clamp<uint64_t>(std::bit_ceil(file_size / kMaxBlockCount), kMinBlockSize, kSequentialPartBytes);
}

// Looks at most once an hour. Throws fs::filesystem_error.
void remove_old_records(const fs::path& directory) {
  static std::atomic<std::chrono::steady_clock::time_point> next_time;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_time.load()) return;
  next_time = now + std::chrono::hours(1);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    std::error_code error;  // Another worker may have removed it.
    if (entry.last_write_time(error) < fs::file_time_type::clock::now() - std::chrono::days(30) && !error)
      fs::remove(entry, error);
  }
}

bool try_read_record(const fs::path& path, uint64_t offset, Bytes& destination) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const ssize_t size = ::pread(descriptor, destination.data(), destination.size(), static_cast<off_t>(offset));
  ::close(descriptor);
  return std::cmp_equal(size, destination.size());
}

}  // namespace

void BlockChecksums::append_checksums(ByteView blocks, uint64_t file_size, Bytes& checksums) {
  const uint64_t block_size = compute_block_size(file_size);
  for (size_t offset = 0; offset < blocks.size(); offset += block_size) {
    const auto checksum = static_cast<Checksum>(compute_checksum(blocks.substr(offset, block_size)));
    checksums.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  }
}

BlockChecksums::BlockChecksums(const std::string& digest, uint64_t file_size)
    : cache_key_("block-checksums/" + digest), file_size_(file_size) {
  if (file_size >= kMinRecordedFileBytes) record_path_ = prepare_record_directory("checksums");
  if (!record_path_.empty()) record_path_ /= compute_sha256(digest);
}

void BlockChecksums::save_checksums(Bytes checksums) const {
  checksums.shrink_to_fit();
  const auto shared_checksums = std::make_shared<const Bytes>(std::move(checksums));
  ObjectChunkCache::keep_bytes(cache_key_, shared_checksums);
  if (record_path_.empty()) return;
  try {
    remove_old_records(record_path_.parent_path());
    replace_file(record_path_, *shared_checksums, {.is_durable = false});
  } catch (const std::exception&) {
    return;  // A full disk costs only time.
  }
}

void BlockChecksums::remove_record() const { ::unlink(record_path_.c_str()); }

uint64_t BlockChecksums::get_block_size() const { return compute_block_size(file_size_); }

uint64_t BlockChecksums::get_checksum_offset(uint64_t offset) const {
  return offset / get_block_size() * sizeof(Checksum);
}

std::optional<bool> BlockChecksums::matches_blocks(uint64_t offset, ByteView blocks) const {
  if (const std::shared_ptr<const Bytes> cached = ObjectChunkCache::find_bytes(cache_key_))
    return matches_blocks(offset, blocks, *cached);
  if (record_path_.empty()) return std::nullopt;
  Bytes checksums;
  append_checksums(blocks, file_size_, checksums);
  Bytes recorded(checksums.size(), '\0');
  if (!try_read_record(record_path_, get_checksum_offset(offset), recorded)) return std::nullopt;
  return recorded == checksums;
}

bool BlockChecksums::matches_blocks(uint64_t offset, ByteView blocks, ByteView file_checksums) const {
  Bytes checksums;
  append_checksums(blocks, file_size_, checksums);
  return file_checksums.substr(get_checksum_offset(offset)).starts_with(checksums);
}

}  // namespace exactsplit
