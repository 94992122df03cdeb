#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/error.h"
#include "input/listing/file_collector.h"
#include "input/listing/path_listing.h"
#include "input/paths/path_scope.h"

namespace exactsplit {

// Returns kUnavailable for an I/O error, after which a retry may succeed, and otherwise kRefused.
Error convert_listing_error(const std::filesystem::filesystem_error& error);

struct WalkOptions {
  std::filesystem::path data_directory;
  const PathScope* scope = nullptr;  // If set, it checks each path, and each link before that is followed.
  // Whether the job states its row count, which reveals an absent volume. Under a plain path, an empty directory and a
  // broken link are then skipped instead of refused.
  bool has_expected_row_count = false;
  // If set, a path that gives EACCES is skipped, and its error message is stored here.
  std::string* denial_message = nullptr;
  // Each of these may be empty. The first receives a directory before it is read, or a skipped broken link.
  std::function<void(const ListedRoot& root, const std::string& path)> visit_directory;
  // Receives each file that is named by its path, or that is a link.
  std::function<void(const std::string& uri)> visit_indirect_file;
};

// Passes the files of plain and local:// paths to a FileCollector. Throws as that does, kRefused for a link cycle or an
// empty directory, and filesystem_error. Not thread-safe.
class DirectoryWalker {
 public:
  DirectoryWalker(FileCollector& collector, WalkOptions options)
      : collector_(collector), options_(std::move(options)) {}

  // Lists and finishes one entry of input.paths.
  void add_path(const std::string& path);

 private:
  // The files below `root.directory` whose relative paths `pattern` selects.
  struct Selection {
    ListedRoot root;
    PathPattern pattern;
  };

  void run_unless_denied(const std::function<void()>& list_path);
  // `uri` is an absolute path, or a normalized local:// URI, which has lost its final slash.
  void add_root(const std::string& uri, bool has_final_slash);
  void probe_ancestors(const std::filesystem::path& canonical_path);
  // Records the entries whose paths begin with `prefix`, and have no further "/".
  void add_marker_entries(const std::filesystem::path& prefix);
  void add_directory(const Selection& selection, const std::string& relative_path,
                     const std::filesystem::path& canonical_path);
  void add_selected_child(const Selection& selection, const std::string& relative_path,
                          const std::filesystem::directory_entry& child);
  // The path of `entry` is canonical.
  void add_regular_file(const std::string& uri, const std::filesystem::directory_entry& entry);
  // Returns whether it has found a file that may be data.
  bool add_hidden_child(const Selection& selection, const std::string& relative_path,
                        const std::filesystem::directory_entry& child);
  void check_link(const std::string& uri, const std::filesystem::directory_entry& entry) const;
  void count_entry();

  FileCollector& collector_;
  const WalkOptions options_;
  std::vector<std::filesystem::path> ancestors_;
  size_t entry_count_ = 0;
  // These describe the current path.
  bool has_content_ = false;
  std::string empty_directory_;
};

}  // namespace exactsplit
