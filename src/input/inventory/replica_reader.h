#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "input/inventory/block_checksums.h"
#include "input/io/file_reader.h"

namespace exactsplit {

// Compares this worker's replica of a local:// file with its pinned digest, for one job. A disk can corrupt a file
// without changing its status. Thread-safe.
class ReplicaVerifier {
 public:
  explicit ReplicaVerifier(std::string digest) : digest_(std::move(digest)) {}

  [[nodiscard]] const std::string& get_digest() const { return digest_; }

  // Hashes the whole file, and saves and returns its block checksums. Throws kUnavailable if the digest differs.
  Bytes verify_content(const FileReader& reader) const;
  // As BlockChecksums::matches_blocks, but calls verify_content if `checksums` are not kept. If they are lost again, it
  // retains those of a second call, so that the file is not hashed for each read. All verifiers together may charge an
  // eighth of the worker's cache for that.
  bool matches_blocks(const FileReader& reader, const BlockChecksums& checksums, uint64_t offset, ByteView blocks);

 private:
  const std::string digest_;
  std::mutex mutex_;
  bool is_hashed_ = false;
  Bytes retained_checksums_;
  std::shared_ptr<void> retained_charge_;
};

// Returns a reader that checks each read from `source` against the block checksums of the digest. Its reads throw
// kUnavailable if the replica is corrupt.
std::unique_ptr<FileReader> create_replica_reader(std::unique_ptr<FileReader> source,
                                                  std::shared_ptr<ReplicaVerifier> verifier);

}  // namespace exactsplit
