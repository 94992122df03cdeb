#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace exactsplit {

class FileListMemory;

// Returns whether this process finds a readable file at or below each file-system path of `paths` (input.paths), up to
// its first wildcard. It does not on a machine that lacks a mount. URIs are ignored, and no directory is listed in
// full.
bool has_files_at_paths(const std::vector<std::string>& paths);

// Returns whether this process may list the file-system paths of `paths`, and read all of their files.
bool has_read_permission(std::vector<std::string> paths, uint32_t reader_version, FileListMemory& memory);

}  // namespace exactsplit
