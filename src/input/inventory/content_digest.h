#pragma once

#include <filesystem>
#include <string>

#include "input/io/file_reader.h"

namespace exactsplit {

// Makes this process record digests under `cache_directory`, and use the records of earlier processes. Thread-safe.
void set_digest_cache_directory(const std::filesystem::path& cache_directory);

// Returns "sha256:HEX" for the version of a file that `status` describes. Each version is hashed once.
// Thread-safe. Throws as FileReader does.
std::string compute_content_digest(const std::string& uri, const FileStatus& status,
                                   const std::filesystem::path& data_directory);

// The same for the checksum of the 64 KiB in the middle of the file, which tells most files apart.
uint64_t compute_sample_checksum(const std::string& uri, const FileStatus& status,
                                 const std::filesystem::path& data_directory);

}  // namespace exactsplit
