#pragma once

#include <chrono>
#include <cstdio>
#include <filesystem>

namespace exactsplit {

// Takes an exclusive flock on `file`, which is open on `path`. A longer wait is announced on standard error.
// Returns false, with errno set, if the file system cannot lock. Throws kUnavailable after `timeout`.
bool acquire_file_lock(FILE* file, const std::filesystem::path& path, std::chrono::seconds timeout);

}  // namespace exactsplit
