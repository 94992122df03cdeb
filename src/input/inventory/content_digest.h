#pragma once

#include <filesystem>
#include <string>

#include "input/io/file_reader.h"

namespace exactsplit {

// Returns "sha256:HEX" for the version of a local:// file that `status` describes. A process hashes each version once.
// Thread-safe. Throws as FileReader does.
std::string compute_content_digest(const std::string& uri, const FileStatus& status,
                                   const std::filesystem::path& data_directory);

}  // namespace exactsplit
