#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace exactsplit {

// Returns whether a component of `relative_path` begins with "." or "_", so that a listing does not reach it.
inline bool has_hidden_component(std::string_view relative_path) {
  return relative_path.starts_with('.') || relative_path.starts_with('_') ||
         relative_path.find("/.") != std::string_view::npos || relative_path.find("/_") != std::string_view::npos;
}

// Returns the sorted URIs of the files that `paths` (input.paths) reach, without reading them. Directories and S3
// prefixes are listed recursively, following links and skipping names that begin with "." or "_". A local:// path
// yields this worker's files under `data_directory`, and none if the path is absent or `data_directory` is empty.
// Errors:
//   kRefused: an unknown scheme, a path that does not exist, a link cycle, or a file that is reached twice.
//   kUnavailable: an I/O error or an S3 outage.
std::vector<std::string> list_input_files(const std::vector<std::string>& paths,
                                          const std::filesystem::path& data_directory);

}  // namespace exactsplit
