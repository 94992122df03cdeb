#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "input/io/file_reader.h"
#include "input/io/input_storage.h"

struct evp_md_ctx_st;

namespace exactsplit {

inline constexpr std::string_view kDigestPrefix = "sha256:";
inline constexpr std::string_view kHolderPrefix = ",holder=";

// Returns the content digest that the holder of a local:// file has recorded for a version with a holder suffix.
using RecordedDigestFinder =
    std::function<std::optional<std::string>(const std::string& uri, const std::string& pinned_version)>;
// Call it while no other thread reads files.
void set_recorded_digest_finder(RecordedDigestFinder finder);

// Computes a content digest in parts.
class ContentHasher {
 public:
  ContentHasher();
  void append_bytes(ByteView bytes);
  // Returns "sha256:HEX". Call it once.
  std::string finish_digest();

 private:
  std::shared_ptr<evp_md_ctx_st> context_;
};

// Reads the whole file, and returns "sha256:HEX". Saves the BlockChecksums of a local:// file.
// `block_checksums`, unless null, receives a copy of them.
std::string hash_content(const FileReader& reader, Bytes* block_checksums = nullptr);

// Returns hash_content for the version of a file that `status` describes. Each version is hashed once.
// Thread-safe. Throws as FileReader does.
std::string compute_content_digest(const std::string& uri, const FileStatus& status, const InputStorage& storage);

// The same for the checksum of 64 KiB each from the middle and the end of the file, which tells most files apart.
uint64_t compute_sample_checksum(const std::string& uri, const FileStatus& status, const InputStorage& storage);

// The same for a version that identifies one copy of a local:// file: its status and its sample checksum. Cloned
// machines can give different files the same status.
std::string compute_copy_version(const std::string& uri, const FileStatus& status, const InputStorage& storage);

// Returns compute_content_digest or compute_copy_version, whichever `pinned_version` is a result of. Adds its reads to
// `counters`.
std::string compute_comparable_version(const std::string& pinned_version, const std::string& uri,
                                       const FileStatus& status, const InputStorage& storage,
                                       const std::shared_ptr<ReadCounters>& counters);

// Returns whether the local:// file with `status` is the pinned copy, or has the pinned or recorded digest.
bool has_pinned_content(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                        const InputStorage& storage, const std::shared_ptr<ReadCounters>& counters = nullptr);

// Returns the content digest of that file, which must be known to be the pinned one: the pinned or recorded digest, or
// else compute_content_digest.
std::string find_pinned_digest(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                               const InputStorage& storage, const std::shared_ptr<ReadCounters>& counters);

// Returns a suffix for a pinned copy version that names this machine and `storage.data_directory`. Comparisons ignore
// it, so a disk may move to another machine.
std::string format_holder_suffix(const InputStorage& storage);
inline bool has_holder_suffix(std::string_view version) { return version.find(kHolderPrefix) != std::string::npos; }
inline std::string remove_holder_suffix(const std::string& version) {
  return version.substr(0, version.find(kHolderPrefix));
}

// Returns whether `status` shows that the copy with `pinned_version` was here, and has been changed or replaced by
// other content. A file with a recorded digest may be being restored, so its last change must be 10 s ago.
bool is_changed_copy(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                     const InputStorage& storage);

// Returns whether `version` is a result of compute_content_digest.
inline bool is_content_digest(std::string_view version) { return version.starts_with(kDigestPrefix); }

// Returns whether the file's content is now durable. After a power loss, a file that was not synced may have the same
// status and other content.
bool try_sync_file(const std::filesystem::path& path);
// The same for an open file. It writes a large one in parts, each of which is progress of the FileOperationScope. Sets
// errno if it fails.
bool try_sync_descriptor(int descriptor);

}  // namespace exactsplit
