#pragma once

#include <set>
#include <string>
#include <utility>

namespace exactsplit {

// An absolute path, and the absolute PathPattern that selects the job's files below it.
using SelectedPath = std::pair<std::string, std::string>;
using PathSet = std::set<SelectedPath>;

// Returns whether `path` is a file, or a directory in which a listing would find a file that is not empty. Throws
// kUnavailable for an I/O error.
bool is_path_present(const SelectedPath& path);

// The directories without data and the broken links that a listing has met. Each may be a mount that this machine
// lacks.
class AbsentPaths {
 public:
  // Keeps only the 1,024 shortest paths, because every worker is asked about them.
  void add_path(const SelectedPath& path);
  [[nodiscard]] PathSet list_paths() const;

 private:
  std::set<std::pair<size_t, SelectedPath>> paths_by_size_;
};

}  // namespace exactsplit
