#include "input/listing/skipped_files.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <fstream>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/io/file_operation.h"
#include "input/io/input_path.h"
#include "input/paths/compression_extensions.h"
#include "input/paths/file_uri.h"
#include "input/paths/name_pattern.h"
#include "input/paths/path_pattern.h"
#include "input/tables/directory_markers.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

std::string_view get_name(std::string_view uri) { return uri.substr(uri.rfind('/') + 1); }

std::string_view get_extension(std::string_view uri) {
  const std::string_view name = get_name(uri);
  return name.substr(std::min(name.rfind('.'), name.size()));
}

// The leading "." of a hidden name begins no extension.
std::string_view get_hidden_extension(std::string_view uri) { return get_extension(get_name(uri).substr(1)); }

// Returns whether a file that begins with `prefix` is Parquet with a page, or text with two delimited lines.
bool begins_like_data(ByteView prefix) {
  // In Thrift, the second field of a page header is an i32, and that of the footer, with which a summary begins, a
  // list.
  constexpr size_t kSecondFieldOffset = 6;
  constexpr char kNextInt32Field = 0x15;
  if (prefix.starts_with("PAR1"))
    return prefix.size() > kSecondFieldOffset && prefix[kSecondFieldOffset] == kNextInt32Field;
  // JSON, and binary files such as .DS_Store. UTF-16 has no three adjacent NUL bytes.
  if (prefix.starts_with('{') || prefix.starts_with('[') || prefix.find(ByteView("\0\0\0", 3)) != ByteView::npos)
    return false;
  const size_t first_delimiter = prefix.find_first_of(",;|\t");
  return prefix.find_first_of(",;|\t", prefix.find_first_of("\r\n", first_delimiter)) != ByteView::npos;
}

// macOS stores the attributes of the file NAME as ._NAME on other file systems.
bool is_apple_double(const std::string& identity, const std::function<bool(const std::string&)>& is_read,
                     const PrefixReader& read_prefix) {
  constexpr ByteView kMagic("\0\5\26\7", 4);
  const std::string_view name = get_name(identity);
  return name.starts_with("._") && (is_read(fmt::format("{}{}", get_directory(identity), name.substr(2))) ||
                                    read_prefix(identity, kMagic.size()).starts_with(kMagic));
}

}  // namespace

Bytes read_file_prefix(const std::string& path, uint64_t max_size, const InputStorage& storage) {
  const FileOperationScope scope(path);
  Bytes prefix(max_size, '\0');
  try {
    std::ifstream stream(InputPath(path, storage).get_path(), std::ios::binary);
    prefix.resize(stream.read(prefix.data(), std::ssize(prefix)).gcount());
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    prefix.clear();
  }
  return prefix;
}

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
  // Hadoop adds a checksum file such as .a.parquet.crc to each file, and these need not be kept.
  const bool is_sidecar =
      name.starts_with('.') && !has_data_extension(name) && has_data_extension(name.substr(0, name.rfind('.')));
  if (size_bytes == 0 || is_sidecar) return false;
  // Markers, summaries and unfinished files have such names too.
  const bool is_auxiliary_name = name.starts_with('.') || (name.starts_with('_') && get_extension(name).empty());
  if (is_auxiliary_name && !reader_rules::kHiddenDataFiles.applies_to(reader_version_)) return false;
  files_by_uri_.try_emplace(uri, SkippedFile{identity, hidden_size});
  return !is_auxiliary_name && (!name.starts_with('_') || has_data_extension(name));
}

void SkippedFiles::check_files(const std::function<bool(const std::string& identity)>& is_read,
                               const PrefixReader& read_prefix) const {
  constexpr uint64_t kMaxPrefixBytes = uint64_t{256} << 10;
  for (const auto& [uri, file] : files_by_uri_) {
    const bool has_hidden_name = get_name(uri).starts_with('.') || get_name(uri).starts_with('_');
    const std::string_view extension = has_hidden_name ? get_hidden_extension(uri) : get_extension(uri);
    const bool has_data_name = has_data_extension(uri) || read_extensions_.contains(extension);
    if (!has_data_name || output_directories_.contains(get_directory(uri)) || is_read(file.identity) ||
        is_apple_double(file.identity, is_read, read_prefix) ||
        (has_hidden_name && extension.empty() && !begins_like_data(read_prefix(file.identity, kMaxPrefixBytes))))
      continue;
    throw_refused(
        "cannot list input.paths: {} has a hidden name, so the data file {} would be skipped; add the hidden path to "
        "input.paths to read it, or move it out of the input",
        quote_text(uri.substr(0, file.hidden_size)), quote_text(uri));
  }
}

}  // namespace exactsplit
