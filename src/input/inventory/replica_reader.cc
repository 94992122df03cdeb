#include "input/inventory/replica_reader.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/inventory/block_checksums.h"
#include "input/inventory/content_digest.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_corrupt_replica(const FileReader& reader, std::string_view reason) {
  throw_unavailable("cannot read file {}: this worker's replica is corrupt: {}", quote_text(reader.get_uri()), reason);
}

class ReplicaReader final : public FileReader {
 public:
  ReplicaReader(std::unique_ptr<FileReader> source, std::shared_ptr<ReplicaVerifier> verifier)
      : FileReader(source->get_uri(), {source->get_version(), source->get_size()}),
        source_(std::move(source)),
        verifier_(std::move(verifier)) {}

  [[nodiscard]] size_t get_efficient_read_size() const override { return source_->get_efficient_read_size(); }
  [[nodiscard]] bool is_in_memory() const override { return source_->is_in_memory(); }

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    std::optional<BlockChecksums> checksums = BlockChecksums::find_checksums(verifier_->get_digest(), get_size());
    if (!checksums) {
      verifier_->verify_content(*source_);
      checksums = BlockChecksums::find_checksums(verifier_->get_digest(), get_size());
    }
    if (!checksums) return source_->read_into(offset, destination);
    while (!destination.empty()) {
      const size_t size = read_prefix(*checksums, offset, destination);
      offset += size;
      destination = destination.subspan(size);
    }
  }

  // Fills the start of `destination` with whole blocks, or else with a part of one. Returns the number of bytes.
  [[nodiscard]] size_t read_prefix(const BlockChecksums& checksums, uint64_t offset,
                                   std::span<char> destination) const {
    const uint64_t block_size = checksums.get_block_size();
    const uint64_t skipped_size = offset % block_size;
    if (skipped_size == 0 && destination.size() >= block_size) {
      const size_t size = destination.size() - destination.size() % block_size;
      read_blocks(checksums, offset, destination.first(size));
      return size;
    }
    Bytes block(std::min(block_size, get_size() - (offset - skipped_size)), '\0');
    read_blocks(checksums, offset - skipped_size, block);
    return block.copy(destination.data(), destination.size(), skipped_size);
  }

  void read_blocks(const BlockChecksums& checksums, uint64_t offset, std::span<char> blocks) const {
    source_->read_into(offset, blocks);
    if (checksums.matches_blocks(offset, {blocks.data(), blocks.size()})) return;
    verifier_->reset_verification();
    throw_corrupt_replica(
        *this, fmt::format("the {} bytes at offset={} differ from the pinned content", blocks.size(), offset));
  }

  void check_version() const override {
    source_->run_with_version_check([] {});
  }

  const std::unique_ptr<const FileReader> source_;
  const std::shared_ptr<ReplicaVerifier> verifier_;
};

}  // namespace

void ReplicaVerifier::verify_content(const FileReader& reader) {
  const std::lock_guard lock(mutex_);
  if (is_verified_) return;
  std::string digest;
  reader.run_with_version_check([&] { digest = hash_content(reader); });
  if (digest != digest_) throw_corrupt_replica(reader, fmt::format("it has {}, expected {}", digest, digest_));
  is_verified_ = true;
}

void ReplicaVerifier::reset_verification() {
  const std::lock_guard lock(mutex_);
  is_verified_ = false;
}

std::unique_ptr<FileReader> create_replica_reader(std::unique_ptr<FileReader> source,
                                                  std::shared_ptr<ReplicaVerifier> verifier) {
  return std::make_unique<ReplicaReader>(std::move(source), std::move(verifier));
}

}  // namespace exactsplit
