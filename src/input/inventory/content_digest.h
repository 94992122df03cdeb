#pragma once

#include <filesystem>
#include <string>

#include "input/io/file_reader.h"

namespace exactsplit {

inline constexpr std::string_view kDigestPrefix = "sha256:";
inline constexpr std::string_view kHolderPrefix = ",holder=";

// Makes this process record digests under `cache_directory`, and use the records of earlier processes. Thread-safe.
void set_digest_cache_directory(const std::filesystem::path& cache_directory);

// Reads the whole file, and returns "sha256:HEX". Caches the BlockChecksums of a local:// file.
std::string hash_content(const FileReader& reader);

// Returns hash_content for the version of a file that `status` describes. Each version is hashed once.
// Thread-safe. Throws as FileReader does.
std::string compute_content_digest(const std::string& uri, const FileStatus& status,
                                   const std::filesystem::path& data_directory);

// The same for the checksum of 64 KiB each from the middle and the end of the file, which tells most files apart.
uint64_t compute_sample_checksum(const std::string& uri, const FileStatus& status,
                                 const std::filesystem::path& data_directory);

// The same for a version that identifies one copy of a local:// file: its status and its sample checksum. Cloned
// machines can give different files the same status.
std::string compute_copy_version(const std::string& uri, const FileStatus& status,
                                 const std::filesystem::path& data_directory);

// Returns compute_content_digest or compute_copy_version, whichever `pinned_version` is a result of. Adds its reads to
// `counters`.
std::string compute_comparable_version(const std::string& pinned_version, const std::string& uri,
                                       const FileStatus& status, const std::filesystem::path& data_directory,
                                       const std::shared_ptr<ReadCounters>& counters);

// Returns a suffix for a pinned copy version that names this machine and `data_directory`. Comparisons ignore it, so a
// disk may move to another machine.
std::string format_holder_suffix(const std::filesystem::path& data_directory);
inline std::string remove_holder_suffix(const std::string& version) {
  return version.substr(0, version.find(kHolderPrefix));
}

// Returns whether `status` shows that the copy with `pinned_version` was here, and has been changed or replaced.
bool is_changed_copy(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                     const std::filesystem::path& data_directory);

// Returns whether `version` is a result of compute_content_digest.
inline bool is_content_digest(std::string_view version) { return version.starts_with(kDigestPrefix); }

// Returns whether the file's content is now durable. After a power loss, a file that was not synced may have the same
// status and other content.
bool try_sync_file(const std::filesystem::path& path);

}  // namespace exactsplit
