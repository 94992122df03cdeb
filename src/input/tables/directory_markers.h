#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace exactsplit {

// Returns whether Iceberg's writers give `name` to a versioned metadata file or a manifest.
bool is_iceberg_metadata_name(const std::string& name);

// Recognizes the directories whose files are not their rows: tables that keep removed files, and the outputs of
// unfinished writes. Performs no I/O. Not thread-safe.
class DirectoryMarkers {
 public:
  // The entries to look for in each ancestor of an input path. kIcebergDirectory counts only through its own entries.
  static constexpr std::string_view kIcebergDirectory = "metadata";
  static constexpr std::string_view kHudiDirectory = ".hoodie";
  static constexpr std::array<std::string_view, 3> kTableDirectories = {"_delta_log", kHudiDirectory,
                                                                        kIcebergDirectory};
  // The entries to look for in each ancestor from which only partition directories lead to an input path.
  static constexpr std::string_view kStagingDirectory = "_temporary";
  static constexpr std::string_view kStreamLogDirectory = "_spark_metadata";
  // The same for entries that begin with one of these.
  static constexpr std::array<std::string_view, 2> kStagingPrefixes = {".spark-staging-", "__magic"};
  // Databricks writes _started_ID before a transaction's files, and _committed_ID after them.
  static constexpr std::string_view kStartPrefix = "_started_";

  // Returns the prefix of `path` that precedes its first component that marks a write in progress, if it has one.
  static std::optional<std::string_view> find_staging_parent(std::string_view path);

  // Records that the file or directory `uri` exists.
  void add_entry(std::string_view uri);

  // Records that the file `uri` is to be read. The names of some tables' files identify the format.
  void add_data_file(std::string_view uri, uint32_t reader_version);

  // Throws kRefused if a recorded entry marks an ancestor of `uri`, which was reached from `input_path`.
  void check_ancestors(std::string_view uri, std::string_view input_path) const;

 private:
  std::map<std::string, std::string_view, std::less<>> table_formats_by_directory_;
  std::map<std::string, std::set<std::string>, std::less<>> staging_names_by_directory_;
  std::map<std::string, std::string, std::less<>> iceberg_names_by_directory_;
  std::set<std::string> commit_uris_;
};

}  // namespace exactsplit
