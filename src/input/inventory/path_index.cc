#include "input/inventory/path_index.h"

#include <algorithm>
#include <filesystem>
#include <ranges>

namespace exactsplit {
namespace {

// Removes redundant segments, and appends '/'. So a directory's result is a prefix of its files' results.
std::string normalize_root(const std::string& uri) { return std::filesystem::path(uri + "/").lexically_normal(); }

// Removes redundant segments, and keeps a final '/'.
std::string normalize_uri(const std::string& uri) { return std::filesystem::path(uri).lexically_normal(); }

}  // namespace

PathIndex::PathIndex(const std::vector<std::string>& paths, uint32_t reader_version) : paths_(paths) {
  for (size_t index = 0; index < paths.size(); ++index) {
    indices_by_root_.emplace(normalize_root(paths[index]), index);
    if (has_wildcard(paths[index])) patterns_by_index_.try_emplace(index, normalize_uri(paths[index]), reader_version);
  }
}

bool PathIndex::contains_uri(const std::string& uri, bool is_pattern) const {
  if (!find_literal_paths(uri, is_pattern).empty()) return true;
  const std::string path = normalize_uri(uri);
  return !is_pattern && std::ranges::any_of(std::views::values(patterns_by_index_),
                                            [&](const PathPattern& pattern) { return pattern.contains(path); });
}

std::optional<std::string> PathIndex::find_path_without_files(const std::vector<InputFile>& files) const {
  std::vector<bool> has_file(paths_.size());
  for (const InputFile& file : files) {
    for (const size_t index : find_literal_paths(file.uri, /*is_pattern=*/false)) has_file[index] = true;
  }
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (has_file[index]) continue;
    const auto pattern = patterns_by_index_.find(index);
    const auto is_match = [&](const InputFile& file) { return pattern->second.contains(normalize_uri(file.uri)); };
    if (pattern == patterns_by_index_.end() || std::ranges::none_of(files, is_match)) return paths_[index];
  }
  return std::nullopt;
}

std::vector<size_t> PathIndex::find_literal_paths(const std::string& uri, bool is_pattern) const {
  const std::string root = normalize_root(uri);
  std::vector<size_t> indices;
  for (size_t end = root.find('/'); end != std::string::npos; end = root.find('/', end + 1)) {
    const auto [first, last] = indices_by_root_.equal_range(std::string_view(root).substr(0, end + 1));
    for (auto entry = first; entry != last; ++entry) {
      // "data/*/" omits the plain files that "data/*" selects.
      const bool is_narrower =
          is_pattern && end + 1 == root.size() && !uri.ends_with('/') && paths_[entry->second].ends_with('/');
      if (!is_narrower) indices.push_back(entry->second);
    }
  }
  return indices;
}

}  // namespace exactsplit
