#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "input/inventory/file_list_memory.h"
#include "input/listing/skipped_files.h"
#include "input/paths/path_pattern.h"
#include "input/tables/commit_files.h"
#include "input/tables/directory_markers.h"

namespace exactsplit {

inline std::string append_slash(const std::string& prefix) {
  return prefix.empty() || prefix.ends_with('/') ? prefix : prefix + '/';
}

// An empty Parquet file is truncated, which its inspection reports by name.
inline bool may_hold_rows(std::string_view name, uint64_t size_bytes) {
  return size_bytes > 0 || name.ends_with(".parquet");
}

// Collects the files of input.paths, and applies the rules that are the same for directories and S3 prefixes. Methods
// throw kRefused. Not thread-safe.
class FileCollector {
 public:
  // Reserves a `memory_divisor`th of the memory that the inventory of the files needs. If `memory`, which may be null,
  // has no room, the remaining files are only counted.
  FileCollector(uint32_t reader_version, FileListMemory* memory, uint64_t memory_divisor = 1);

  [[nodiscard]] uint32_t get_reader_version() const { return reader_version_; }
  [[nodiscard]] bool is_only_counting() const { return is_only_counting_; }

  // Adds a file to be read. `identity` is its canonical path or its URI.
  void add_file(const std::string& uri, const std::string& identity);
  // Notes that a directory's listing has selected the file at the canonical `path`.
  void add_selected_entry(const std::string& path);
  // Notes that a file or directory exists. It may mark its ancestors as a table or as an unfinished write.
  void add_entry(const std::string& path);
  // Notes that the current path depends on `directory`, which ends in "/", so that its ancestors' marks count.
  void add_used_directory(std::string directory) { used_directories_.insert(std::move(directory)); }

  // Returns whether `pattern` skips `relative_path`, or a path below it, only for a hidden name that may hide data.
  [[nodiscard]] bool may_hide_data(const PathPattern& pattern, const std::string& relative_path) const;
  // Adds such a file. Returns whether it may be data.
  bool add_skipped_file(const std::string& root, const std::string& relative_path, const std::string& identity,
                        uint64_t size_bytes);

  // Returns the beginnings of the paths that would mark an ancestor of `root` + `directory`, except those that an
  // earlier call returned. Both arguments end in "/", and so does a result that is a directory's whole name. The
  // results are relative to `root`.
  std::vector<std::string> list_marker_candidates(const std::string& root, std::string_view directory);

  // Reserves `listing_bytes` for an S3 listing. If that fails, its last object counts with `file_bytes`, and is
  // dropped.
  bool try_reserve_object(uint64_t listing_bytes, uint64_t file_bytes);

  // Ends the entry `path` of input.paths. `has_content` says whether it names a file, or selects one that is not empty.
  void finish_path(const std::string& path, bool has_content);

  // Returns the sorted URIs. Calls FileListMemory::throw_shortage if files were only counted.
  std::vector<std::string> take_uris(const CommitReader& read_commit, const PrefixReader& read_prefix);

 private:
  struct File {
    std::string uri;       // Empty if the file is staged.
    std::string identity;  // Empty if it equals `uri`.

    [[nodiscard]] const std::string& get_identity() const { return identity.empty() ? uri : identity; }
  };

  void index_files();
  void remove_staged_partitions();

  uint32_t reader_version_;
  bool checks_directories_;
  FileListMemory unlimited_memory_;
  FileListMemory& memory_;
  uint64_t memory_divisor_;
  uint64_t file_bytes_ = 0;     // The memory of the selected files.
  uint64_t listing_bytes_ = 0;  // What their listing reserves.
  uint64_t object_bytes_ = 0;   // That of the longest S3 listing.
  uint64_t omitted_bytes_ = 0;  // That of the S3 objects that were not kept, if all are selected.
  bool is_only_counting_ = false;
  std::deque<File> files_;  // In the order of the listing, in which they are sorted faster than in that of a hash.
  // Empty until a link or a second path can reach a file again.
  std::unordered_map<std::string_view, const File*> files_by_identity_;
  size_t path_file_index_ = 0;  // The first file of the current path.
  DirectoryMarkers markers_;
  SkippedFiles skipped_files_{reader_version_};
  std::unordered_set<std::string> probed_uris_;
  std::set<std::string> commit_paths_;
  // The current path's root, and its directories with selected files or with a write in progress.
  std::set<std::string, std::less<>> used_directories_;
};

}  // namespace exactsplit
