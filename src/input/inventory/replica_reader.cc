#include "input/inventory/replica_reader.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "cache/cache.h"
#include "common/canonical_json.h"
#include "common/error.h"
#include "input/inventory/block_checksums.h"
#include "input/inventory/content_digest.h"
#include "input/io/object_chunk_cache.h"
#include "input/io/sequential_read.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_corrupt_replica(const FileReader& reader, std::string_view reason) {
  throw_unavailable("cannot read file {}: this worker's replica is corrupt: {}", quote_text(reader.get_uri()), reason);
}

// The alignment lets direct I/O fill the bytes without a further copy.
struct alignas(4096) BlockBuffer {
  std::array<char, kSequentialPartBytes> bytes;
};

class ReplicaReader final : public FileReader {
 public:
  ReplicaReader(std::unique_ptr<FileReader> source, std::shared_ptr<ReplicaVerifier> verifier)
      : FileReader(source->get_uri(), {source->get_version(), source->get_size()}),
        source_(std::move(source)),
        verifier_(std::move(verifier)),
        checksums_(verifier_->get_digest(), get_size()) {}

  [[nodiscard]] size_t get_efficient_read_size() const override { return source_->get_efficient_read_size(); }
  [[nodiscard]] bool is_in_memory() const override { return source_->is_in_memory(); }

 private:
  // One read of the enclosing blocks and a copy cost less than separate reads of the first and the last block.
  void read_range(uint64_t offset, std::span<char> destination) const override {
    thread_local const auto buffer = std::make_unique_for_overwrite<BlockBuffer>();
    const uint64_t block_size = checksums_.get_block_size();
    const uint64_t blocks_end =
        std::min(get_size(), (offset + destination.size() + block_size - 1) / block_size * block_size);
    while (!destination.empty()) {
      const uint64_t skipped_size = offset % block_size;
      const std::span blocks(buffer->bytes.data(), std::min(kSequentialPartBytes, blocks_end - offset + skipped_size));
      read_blocks(offset - skipped_size, blocks);
      const size_t size =
          ByteView(blocks.data(), blocks.size()).copy(destination.data(), destination.size(), skipped_size);
      offset += size;
      destination = destination.subspan(size);
    }
  }

  void read_blocks(uint64_t offset, std::span<char> blocks) const {
    source_->read_into(offset, blocks);
    if (verifier_->matches_blocks(*source_, checksums_, offset, ByteView(blocks.data(), blocks.size()))) return;
    checksums_.remove_record();
    throw_corrupt_replica(
        *this, fmt::format("the {} bytes at offset={} differ from the pinned content", blocks.size(), offset));
  }

  void check_version() const override {
    source_->run_with_version_check([] {});
  }

  const std::unique_ptr<const FileReader> source_;
  const std::shared_ptr<ReplicaVerifier> verifier_;
  const BlockChecksums checksums_;
};

// Returns null if the worker's cache has no room. A process without a cache has no limit.
std::shared_ptr<void> try_charge_checksums(uint64_t size_bytes) {
  constexpr uint64_t kCacheDivisor = 8;
  static std::atomic<uint64_t> charged_bytes = 0;
  const uint64_t total_bytes = charged_bytes += size_bytes;
  std::optional<Reservation> reservation = Reservation();
  ObjectChunkCache::use_cache([&](JobCache& cache) {
    reservation =
        total_bytes <= cache.get_capacity_bytes() / kCacheDivisor ? cache.try_reserve(size_bytes) : std::nullopt;
  });
  const std::shared_ptr<void> charge(&charged_bytes, [size_bytes, reservation](void*) { charged_bytes -= size_bytes; });
  return reservation ? charge : nullptr;
}

}  // namespace

Bytes ReplicaVerifier::verify_content(const FileReader& reader) const {
  std::string digest;
  Bytes checksums;
  reader.run_with_version_check([&] { digest = hash_content(reader, &checksums); });
  if (digest != digest_) throw_corrupt_replica(reader, fmt::format("it has {}, expected {}", digest, digest_));
  return checksums;
}

bool ReplicaVerifier::matches_blocks(const FileReader& reader, const BlockChecksums& checksums, uint64_t offset,
                                     ByteView blocks) {
  if (const std::optional<bool> is_intact = checksums.matches_blocks(offset, blocks)) return *is_intact;
  const std::lock_guard lock(mutex_);
  if (!retained_checksums_.empty()) return checksums.matches_blocks(offset, blocks, retained_checksums_);
  // Another thread may have saved them meanwhile.
  if (const std::optional<bool> is_intact = checksums.matches_blocks(offset, blocks)) return *is_intact;
  Bytes file_checksums = verify_content(reader);
  const bool is_intact = checksums.matches_blocks(offset, blocks, file_checksums);
  if (std::exchange(is_hashed_, true)) retained_charge_ = try_charge_checksums(file_checksums.capacity());
  if (retained_charge_) retained_checksums_ = std::move(file_checksums);
  return is_intact;
}

std::unique_ptr<FileReader> create_replica_reader(std::unique_ptr<FileReader> source,
                                                  std::shared_ptr<ReplicaVerifier> verifier) {
  return std::make_unique<ReplicaReader>(std::move(source), std::move(verifier));
}

}  // namespace exactsplit
