#include "input/listing/skipped_files.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/paths/compression_extensions.h"
#include "input/paths/file_uri.h"
#include "input/paths/name_pattern.h"
#include "input/paths/path_pattern.h"
#include "input/tables/directory_markers.h"

namespace exactsplit {
namespace {

std::string_view get_name(std::string_view uri) { return uri.substr(uri.rfind('/') + 1); }

std::string_view get_extension(std::string_view uri) {
  const std::string_view name = get_name(uri);
  return name.substr(std::min(name.rfind('.'), name.size()));
}

}  // namespace

bool is_output_marker(std::string_view uri) { return get_name(uri) == "_JOB"; }

bool has_data_extension(std::string_view uri) {
  std::string name(get_name(uri));
  std::ranges::transform(name, name.begin(), [](unsigned char character) { return std::tolower(character); });
  if (const std::string_view last = get_extension(name); find_compression_extension(last) != nullptr)
    name.erase(name.size() - last.size());
  const std::string_view extension = get_extension(name);
  return extension == ".parquet" || extension == ".csv" || extension == ".tsv";
}

bool is_in_tool_directory(std::string_view relative_path) {
  // A directory that is missing here causes a refusal, never a wrong result.
  constexpr std::array kPatterns = {".git",           ".ipynb_checkpoints",     ".snapshot",  ".zfs",   ".Trash*",
                                    ".hive-staging*", "_impala_insert_staging", "_delta_log", ".hoodie"};
  const std::string_view directory = relative_path.substr(0, relative_path.rfind('/') + 1);
  return DirectoryMarkers::find_staging_parent(directory) ||
         std::ranges::any_of(split_path(directory), [&](std::string_view name) {
           return std::ranges::any_of(kPatterns, [&](const char* pattern) { return match_name_bytes(pattern, name); });
         });
}

void SkippedFiles::add_read_file(std::string_view uri) {
  if (const std::string_view extension = get_extension(uri); !read_extensions_.contains(extension))
    read_extensions_.emplace(extension);
}

bool SkippedFiles::add_skipped_file(const std::string& uri, const std::string& identity, size_t hidden_size,
                                    uint64_t size_bytes) {
  const std::string_view name = get_name(uri);
  if (is_output_marker(uri)) output_directories_.emplace(get_directory(uri));
  // Writers begin the name of an unfinished file with ".". A marker or a summary begins with "_" and has no extension.
  if (size_bytes == 0 || name.starts_with('.') || (name.starts_with('_') && get_extension(name).empty())) return false;
  files_by_uri_.try_emplace(uri, SkippedFile{identity, hidden_size});
  return !name.starts_with('_') || has_data_extension(name);
}

void SkippedFiles::check_files(const std::function<bool(const std::string& identity)>& is_read) const {
  for (const auto& [uri, file] : files_by_uri_) {
    const bool is_data = has_data_extension(uri) || read_extensions_.contains(get_extension(uri));
    if (!is_data || output_directories_.contains(get_directory(uri)) || is_read(file.identity)) continue;
    throw_refused(
        "cannot list input.paths: {} has a hidden name, so the data file {} would be skipped; add the hidden path to "
        "input.paths to read it, or move it out of the input",
        quote_text(uri.substr(0, file.hidden_size)), quote_text(uri));
  }
}

}  // namespace exactsplit
