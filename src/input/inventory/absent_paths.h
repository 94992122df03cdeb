#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <utility>

namespace exactsplit {

// Returns whether `path` is a file, or a directory in which a listing would find a file that is not empty. Throws
// kUnavailable for an I/O error.
bool is_path_present(const std::filesystem::path& path);

// The directories without data and the broken links that a listing has met. Each may be a mount that this machine
// lacks.
class AbsentPaths {
 public:
  // Keeps only the 1,024 shortest paths, because every worker is asked about them.
  void add_path(const std::string& path);
  [[nodiscard]] std::set<std::string> list_paths() const;

 private:
  std::set<std::pair<size_t, std::string>> paths_by_size_;
};

}  // namespace exactsplit
