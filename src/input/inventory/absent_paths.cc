#include "input/inventory/absent_paths.h"

#include <algorithm>
#include <ranges>

#include "common/hash.h"
#include "input/value_text.h"

namespace exactsplit {
namespace {

std::pair<size_t, SelectedPath> prepend_depth(const SelectedPath& path) {
  return {split_path(path.first).size(), path};
}

}  // namespace

void AbsentPaths::add_path(const SelectedPath& path) {
  if (!is_valid_utf8(path.first)) return;  // Files below it would be refused.
  paths_by_depth_.insert(prepend_depth(path));
  if (paths_by_depth_.size() > kMaxComparedPathCount) paths_by_depth_.erase(std::prev(paths_by_depth_.end()));
}

PathSet AbsentPaths::list_paths() const {
  const auto paths = std::views::values(paths_by_depth_);
  return {paths.begin(), paths.end()};
}

void AbsentPaths::add_directory(const SelectedPath& path, ListedDirectory directory) {
  if (!is_valid_utf8(path.first)) return;
  std::ranges::sort(directory.name_checksums);
  directories_by_depth_[prepend_depth(path)] = std::move(directory);
  if (directories_by_depth_.size() > kMaxComparedPathCount)
    directories_by_depth_.erase(std::prev(directories_by_depth_.end()));
}

DirectorySummaries AbsentPaths::summarize_directories() const {
  DirectorySummaries summaries;
  for (const auto& [key, directory] : directories_by_depth_) summaries[key.second] = directory.compute_summary();
  return summaries;
}

bool AbsentPaths::is_unlisted_entry(const SelectedPath& path) const {
  const size_t name_offset = path.first.rfind('/') + 1;
  const auto parent = directories_by_depth_.find(prepend_depth({path.first.substr(0, name_offset), path.second}));
  return parent != directories_by_depth_.end() && name_offset < path.first.size() &&
         !std::ranges::binary_search(parent->second.name_checksums, compute_checksum(path.first.substr(name_offset)));
}

}  // namespace exactsplit
