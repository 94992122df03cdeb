#include "input/listing/output_overlap.h"

#include <sys/stat.h>

#include <map>
#include <optional>
#include <set>

#include "common/error.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/tables/table_root.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;
using FileIdentity = std::pair<dev_t, ino_t>;

// Follows links.
std::optional<FileIdentity> find_identity(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileIdentity(status.st_dev, status.st_ino);
}

// Returns an empty path if `path` cannot be resolved, as for a pipe.
fs::path resolve_path(const fs::path& path) {
  std::error_code error;
  return fs::weakly_canonical(fs::absolute(path, error), error);
}

// The output of `apply` is a directory, which holds parts.
bool is_output_selected(const PathPattern& pattern, const std::string& path, bool is_directory) {
  return pattern.selects(is_directory ? path + "/part-00000000.parquet" : path);
}

// Finds an output, which need not exist, under any name that an input gives it. What the client cannot list is skipped.
class OutputFinder {
 public:
  OutputFinder(const fs::path& output, bool is_directory) : is_directory_(is_directory) {
    const fs::path resolved_output = resolve_path(output);
    for (fs::path path = resolved_output; !path.empty(); path = path.parent_path()) {
      if (const auto identity = find_identity(path))
        paths_by_ancestor_.emplace(*identity, resolved_output.lexically_relative(path));
      if (!path.has_relative_path()) break;
    }
    std::error_code error;
    has_hard_links_ = fs::is_regular_file(output, error) && fs::hard_link_count(output, error) > 1;
  }

  // Returns the output's path relative to `path`, if `path` is the output or one of its ancestors.
  [[nodiscard]] std::optional<fs::path> find_relative_path(const fs::path& path) const {
    const auto identity = find_identity(path);
    const auto entry = identity ? paths_by_ancestor_.find(*identity) : paths_by_ancestor_.end();
    return entry == paths_by_ancestor_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns whether a listing of `input_path` includes the output, once that is written.
  [[nodiscard]] bool is_listed(const std::string& input_path) const {
    std::error_code error;
    const std::string path = fs::absolute(input_path, error);
    std::string root = path;
    while (has_wildcard(root) && !fs::exists(root, error)) {
      root.resize(root.rfind('/', root.find_last_of(kWildcardCharacters)) + 1);
    }
    std::set<FileIdentity> visited_directories;
    return is_selected(PathPattern(path.substr(root.size())), root, "", visited_directories);
  }

  // Returns whether `input_path` is a table that has the output. A table's files may have any names.
  [[nodiscard]] bool is_in_table(const std::string& input_path) const {
    if (!find_plain_table_format(input_path)) return false;
    const std::string directory = get_table_directory(resolve_path(input_path));
    return !directory.empty() &&
           (find_relative_path(directory) || is_listed(directory) || is_listed(directory + "/_delta_log"));
  }

 private:
  // `relative_path` is that of `path` below the pattern's root.
  bool is_selected(const PathPattern& pattern, const fs::path& path, const std::string& relative_path,
                   std::set<FileIdentity>& visited_directories) const {
    if (const auto remainder = find_relative_path(path)) {
      const std::string name = *remainder == "." ? relative_path : relative_path + remainder->native();
      if (is_output_selected(pattern, name, is_directory_)) return true;
    }
    const auto identity = find_identity(path);
    if (!identity || !visited_directories.insert(*identity).second) return false;
    std::error_code error;
    for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      std::error_code entry_error;
      const bool is_directory = entry->is_directory(entry_error);
      if (!is_directory && !has_hard_links_ && !entry->is_symlink(entry_error)) continue;
      const std::string child_path = relative_path + entry->path().filename().native() + (is_directory ? "/" : "");
      if ((is_directory ? pattern.selects_descendant(child_path) : pattern.selects(child_path)) &&
          is_selected(pattern, entry->path(), child_path, visited_directories)) {
        return true;
      }
    }
    return false;
  }

  bool is_directory_;
  std::map<FileIdentity, fs::path> paths_by_ancestor_;  // The output itself has the path ".".
  bool has_hard_links_ = false;
};

}  // namespace

bool is_same_file(const fs::path& first, const fs::path& second) {
  const fs::path resolved_first = resolve_path(first);
  const fs::path resolved_second = resolve_path(second);
  std::error_code error;
  return fs::equivalent(first, second, error) ||
         (resolved_first.filename() == resolved_second.filename() &&
          fs::equivalent(resolved_first.parent_path(), resolved_second.parent_path(), error));
}

std::vector<std::string> resolve_local_paths(std::vector<std::string> paths, const fs::path& data_directory) {
  for (std::string& path : paths) {
    if (is_local_uri(path) && !data_directory.empty())
      path = resolve_file_path(normalize_local_uri(path), data_directory);
  }
  return paths;
}

void check_output_outside_inputs(const std::string& output, const std::vector<std::string>& input_paths,
                                 bool is_directory) {
  const OutputFinder finder(output, is_directory);
  for (const std::string& input_path : input_paths) {
    if (is_uri(input_path) != is_uri(output)) continue;
    const bool is_remote = is_uri(output);
    if (is_remote ? split_path(input_path) == split_path(output) : is_same_file(input_path, output)) {
      throw_refused("cannot write {}: it is also an input; name another output", output);
    }
    if (is_remote ? is_output_selected(PathPattern(get_table_directory(input_path)), output, is_directory)
                  : finder.is_listed(input_path) || finder.is_in_table(input_path)) {
      throw_refused("cannot write {}: it is inside the input {:?}, where jobs read it as data", output, input_path);
    }
  }
  check_output_outside_tables(output);
}

void check_output_outside_tables(const std::string& output) {
  if (is_uri(output)) return;
  for (fs::path path = resolve_path(output); path.has_relative_path(); path = path.parent_path()) {
    if (std::error_code error; fs::is_directory(path, error) && find_plain_table_format(path / ""))
      throw_output_in_table(output);
  }
}

void throw_output_in_table(std::string_view output) {
  throw_refused(
      "cannot write {:?}: it is inside a Delta or Iceberg table; name an output outside the table's directory", output);
}

}  // namespace exactsplit
