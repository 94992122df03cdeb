#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "input/inventory/path_pattern.h"

namespace exactsplit {

class FileListMemory;

// An absolute path, and the absolute PathPattern that selects the job's files below it.
using SelectedPath = std::pair<std::string, std::string>;
using PathSet = std::set<SelectedPath>;

// Returns false for an I/O error, after which a retry may succeed.
bool is_permanent(const std::filesystem::filesystem_error& error);

// Returns whether `pattern` selects a file that is not empty at or below `entry`. Throws filesystem_error.
bool has_data(const std::filesystem::directory_entry& entry, const PathPattern& pattern);

// Returns whether `path` is a file, or a directory with data. Throws kUnavailable for an I/O error.
bool is_path_present(const SelectedPath& path);

// Returns whether each file-system path of `paths` (input.paths) is present, up to its first wildcard. It is not on a
// machine that lacks a mount. URIs are ignored. Throws as is_path_present does.
bool has_files_at_paths(const std::vector<std::string>& paths);

// Returns whether this process may list the file-system paths of `paths`, and read all of their files.
bool has_read_permission(std::vector<std::string> paths, uint32_t reader_version, FileListMemory& memory);

}  // namespace exactsplit
