#pragma once

#include <map>
#include <set>
#include <utility>

#include "input/inventory/directory_summary.h"

namespace exactsplit {

using DirectorySummaries = std::map<SelectedPath, DirectorySummary>;

// Where a listing may have missed a volume that this machine lacks: in directories without data, at broken links, and
// in directories that may lack even the mount point. Every worker is asked about them, so each kind is limited to the
// kMaxComparedPathCount paths with the fewest components.
class AbsentPaths {
 public:
  void add_path(const SelectedPath& path);
  [[nodiscard]] PathSet list_paths() const;

  // `path` ends in "/". Replaces an earlier listing of it.
  void add_directory(const SelectedPath& path, ListedDirectory directory);
  void clear_directories() { directories_by_depth_.clear(); }
  [[nodiscard]] DirectorySummaries summarize_directories() const;
  // Returns whether the parent of `path` is an added directory, whose listing lacked it.
  [[nodiscard]] bool is_unlisted_entry(const SelectedPath& path) const;

 private:
  std::set<std::pair<size_t, SelectedPath>> paths_by_depth_;
  std::map<std::pair<size_t, SelectedPath>, ListedDirectory> directories_by_depth_;  // With sorted name_checksums.
};

}  // namespace exactsplit
