#include "input/tables/directory_markers.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/paths/path_pattern.h"
#include "input/tables/commit_files.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

constexpr std::string_view kDeltaFormat = "a Delta Lake";
constexpr std::string_view kIcebergFormat = "an Iceberg";

// Iceberg's writers name a data file by its partition's number, its task's number and the write's UUID.
constexpr const char* kIcebergDataPattern =
    "[0-9][0-9][0-9][0-9][0-9]-[0-9]*-???????[0-9a-f]-???[0-9a-f]-???[0-9a-f]-???[0-9a-f]-????????????*.parquet";

// Each pattern matches a file's name and that of its directory.
constexpr auto kTableFormatsByFilePattern = std::to_array<std::pair<const char*, std::string_view>>({
    {"*/ducklake-*-*-*-*-*", "a DuckLake"},
    {"base_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]*/[0-9]*_[0-9]", "a Hive ACID"},
    {"delta_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]*_[0-9]*/[0-9]*_[0-9]", "a Hive ACID"},
    {"bucket-[0-9]*/data-*-*-*-*-*-[0-9]*", "a Paimon"},
});

// From reader version 4. Impala does not pad a write id, and begins a file's name with the id of the query's fragment:
// twice 16 hexadecimal digits. Hive writes each branch of a UNION to a subdirectory.
constexpr std::array kFurtherAcidPatterns = {
    "base_[0-9]*/???????????????[0-9a-f]-???????????????[0-9a-f]_[0-9]*_data.[0-9]*",
    "delta_[0-9]*_[0-9]*/???????????????[0-9a-f]-???????????????[0-9a-f]_[0-9]*_data.[0-9]*",
    "base_[0-9]*/HIVE_UNION_SUBDIR_*", "delta_[0-9]*_[0-9]*/HIVE_UNION_SUBDIR_*"};

bool is_staging_name(std::string_view name) {
  return name == DirectoryMarkers::kStagingDirectory || name.starts_with(DirectoryMarkers::kStartPrefix) ||
         std::ranges::any_of(DirectoryMarkers::kStagingPrefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

}  // namespace

bool is_iceberg_metadata_name(const std::string& name) {
  return std::ranges::any_of(
      std::array{"v[0-9]*.metadata.json*", "[0-9][0-9][0-9][0-9][0-9]*.metadata.json*", "*-*-m[0-9]*.avro"},
      [&](const char* pattern) { return ::fnmatch(pattern, name.c_str(), 0) == 0; });
}

std::optional<std::string_view> DirectoryMarkers::find_staging_parent(std::string_view path) {
  for (const std::string_view name : split_path(path)) {
    if (is_staging_name(name) && !is_partition_name(name)) return std::string_view(path.begin(), name.begin());
  }
  return std::nullopt;
}

void DirectoryMarkers::add_data_file(std::string_view uri, uint32_t reader_version) {
  const size_t slash_index = uri.rfind('/');
  const std::string last_names(uri.substr(uri.substr(0, slash_index).rfind('/') + 1));
  for (const auto& [pattern, format] : kTableFormatsByFilePattern) {
    if (::fnmatch(pattern, last_names.c_str(), FNM_PATHNAME) == 0)
      table_formats_by_directory_.emplace(uri.substr(0, slash_index + 1), format);
  }
  if (const std::string name(uri.substr(slash_index + 1));
      reader_rules::kTableFileChecks.applies_to(reader_version) && ::fnmatch(kIcebergDataPattern, name.c_str(), 0) == 0)
    iceberg_names_by_directory_.emplace(uri.substr(0, slash_index + 1), name);
  if (!reader_rules::kFurtherAcidTables.applies_to(reader_version)) return;
  const std::string_view directory = uri.substr(0, slash_index);
  const std::string_view parent = directory.substr(0, directory.rfind('/'));
  const bool is_union_branch = last_names.starts_with("HIVE_UNION_SUBDIR_");
  const std::string names = is_union_branch ? std::string(directory.substr(parent.rfind('/') + 1)) : last_names;
  for (const char* pattern : kFurtherAcidPatterns) {
    if (::fnmatch(pattern, names.c_str(), FNM_PATHNAME) == 0)
      table_formats_by_directory_.emplace(uri.substr(0, slash_index + 1), "a Hive ACID");
  }
}

void DirectoryMarkers::add_entry(std::string_view uri) {
  const std::vector<std::string_view> names = split_path(uri);
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string_view name = names[index];
    const std::string_view directory(uri.begin(), name.begin());
    if (is_partition_name(name)) continue;
    if (name == "_delta_log") {
      table_formats_by_directory_.emplace(directory, kDeltaFormat);
    } else if (name == kHudiDirectory || name.starts_with(".hoodie_partition_metadata")) {
      table_formats_by_directory_.emplace(directory, "a Hudi");
    } else if (name == kStreamLogDirectory) {
      table_formats_by_directory_.emplace(directory, "a Spark streaming");
    } else if (name == kIcebergDirectory && index + 2 == names.size() &&
               is_iceberg_metadata_name(std::string(names.back()))) {
      table_formats_by_directory_.emplace(directory, kIcebergFormat);
    } else if (is_staging_name(name)) {
      staging_names_by_directory_[std::string(directory)].emplace(name);
    } else if (name.starts_with(kCommitPrefix)) {
      commit_uris_.emplace(uri);
    }
  }
}

void DirectoryMarkers::check_ancestors(std::string_view uri, std::string_view input_path) const {
  for (size_t end = uri.find('/'); end != std::string_view::npos; end = uri.find('/', end + 1)) {
    const std::string_view directory = uri.substr(0, end + 1);
    if (const auto table = table_formats_by_directory_.find(directory); table != table_formats_by_directory_.end()) {
      const bool is_readable = table->second == kDeltaFormat || table->second == kIcebergFormat;
      throw_refused(
          "cannot list input path {}: {} is {} table, whose directories also hold removed or uncommitted files; {}",
          quote_text(input_path), quote_text(directory), table->second,
          is_readable ? "set input.paths to the table alone, on shared storage and with reader version 5 or later, and "
                        "select rows with input.filter"
                      : "export the table to plain Parquet");
    }
    if (const auto file = iceberg_names_by_directory_.find(directory); file != iceberg_names_by_directory_.end()) {
      throw_refused(
          "cannot list input path {}: {} has the name of an Iceberg table's data file, which its table may have "
          "removed or deleted rows from; set input.paths to the metadata file that the table's catalog names, or "
          "rename "
          "the files if they are no table's",
          quote_text(input_path), quote_text(file->first + file->second));
    }
    const auto staging = staging_names_by_directory_.find(directory);
    if (staging == staging_names_by_directory_.end()) continue;
    for (const std::string& name : staging->second) {
      if (name.starts_with(kStartPrefix) &&
          commit_uris_.contains(fmt::format("{}{}{}", directory, kCommitPrefix, name.substr(kStartPrefix.size())))) {
        continue;
      }
      throw_refused(
          "cannot list input path {}: {} shows that a write to its directory is running or was interrupted, so rows "
          "may be missing; repeat the write, or delete that entry if the data is complete",
          quote_text(input_path), quote_text(std::string(directory) + name));
    }
  }
}

}  // namespace exactsplit
