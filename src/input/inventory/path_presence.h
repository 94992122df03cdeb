#pragma once

#include <string>
#include <vector>

namespace exactsplit {

// Returns whether this process finds a readable file at or below each file-system path of `paths` (input.paths), up to
// its first wildcard. It does not on a machine that lacks a mount. URIs are ignored, and no directory is listed in
// full.
bool has_files_at_paths(const std::vector<std::string>& paths);

}  // namespace exactsplit
