#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "input/inventory/input_file.h"
#include "input/inventory/path_pattern.h"

namespace exactsplit {

// Relates URIs to the input paths, patterns included, that contain them. Performs no I/O. Immutable.
class PathIndex {
 public:
  // `paths` must outlive the index.
  PathIndex(const std::vector<std::string>& paths, uint32_t reader_version);

  // A pattern is contained only by its own text, or that of a directory above it.
  [[nodiscard]] bool contains_uri(const std::string& uri, bool is_pattern = false) const;

  // Returns the first path that contains none of `files`.
  [[nodiscard]] std::optional<std::string> find_path_without_files(const std::vector<InputFile>& files) const;

 private:
  // Returns the indices of the paths whose own text contains `uri`.
  [[nodiscard]] std::vector<size_t> find_literal_paths(const std::string& uri, bool is_pattern) const;

  const std::vector<std::string>& paths_;
  std::multimap<std::string, size_t, std::less<>> indices_by_root_;
  std::map<size_t, PathPattern> patterns_by_index_;
};

}  // namespace exactsplit
