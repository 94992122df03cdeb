// These functions have their own file so that the client commands can use them without loading the AWS SDK.

#include <filesystem>

#include "input/io/file_operation.h"
#include "input/tables/table_root.h"

namespace exactsplit {

bool is_iceberg_metadata_file(std::string_view name) {
  return name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz");
}

std::string get_table_directory(const std::string& path) {
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  const bool is_in_table = is_iceberg_metadata_file(path) && directory.filename() == "metadata";
  return is_in_table ? directory.parent_path().native() : path;
}

std::string get_commit_directory(const std::string& uri, TableFormat format) {
  return uri + (uri.ends_with('/') ? "" : "/") + (format == TableFormat::kDelta ? "_delta_log" : "metadata");
}

std::optional<TableFormat> find_plain_table_format(const std::string& path) {
  if (is_iceberg_metadata_file(path)) return TableFormat::kIceberg;
  const std::filesystem::path directory = path;
  const FileOperationScope scope(directory.native());
  std::error_code error;
  if (std::filesystem::is_directory(directory / "_delta_log", error)) return TableFormat::kDelta;
  for (std::filesystem::directory_iterator entry(directory / "metadata", error), end; !error && entry != end;
       entry.increment(error)) {
    if (is_iceberg_metadata_file(entry->path().native())) return TableFormat::kIceberg;
  }
  return std::nullopt;
}

}  // namespace exactsplit
