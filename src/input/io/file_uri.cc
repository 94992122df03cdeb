#include "input/io/file_uri.h"

#include <arrow/util/string.h>
#include <arrow/util/uri.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/synthetic/synthetic_loans.h"

namespace exactsplit {

FileFormat get_file_format(std::string_view uri) {
  if (uri.starts_with(kSyntheticScheme)) return FileFormat::kSynthetic;
  const std::string name = arrow::internal::AsciiToLower(uri);
  if (name.ends_with(".csv") || name.ends_with(".tsv")) return FileFormat::kCsv;
  if (name.ends_with(".csv.gz") || name.ends_with(".tsv.gz")) return FileFormat::kGzipCsv;
  return FileFormat::kParquet;
}

std::string normalize_local_uri(const std::string& uri) {
  std::filesystem::path normalized;
  for (const auto& component : std::filesystem::path(uri.substr(kLocalScheme.size())).relative_path()) {
    if (component == "..") {
      throw_refused("cannot resolve {}: a local:// path must not have a \"..\" component", quote_text(uri));
    }
    if (!component.empty() && component != ".") normalized /= component;
  }
  return std::string(kLocalScheme) + normalized.string();
}

std::filesystem::path resolve_file_path(const std::string& uri, const std::filesystem::path& data_directory) {
  if (uri.find('\0') != std::string::npos) throw_refused("cannot resolve {}: it has a NUL character", quote_text(uri));
  if (!is_local_uri(uri)) return uri;
  if (data_directory.empty()) throw_unavailable("cannot read {}: this worker has no --data-directory", quote_text(uri));
  return data_directory / normalize_local_uri(uri).substr(kLocalScheme.size());
}

std::vector<PartitionColumn> parse_partition_columns(std::string_view uri) {
  std::vector<PartitionColumn> columns;
  std::vector<std::string_view> directories = arrow::internal::SplitString(uri, '/');
  directories.pop_back();
  for (const std::string_view directory : directories) {
    const size_t separator = directory.find('=');
    if (separator == 0 || separator == std::string_view::npos) continue;
    const std::string_view value = directory.substr(separator + 1);
    columns.push_back({arrow::util::UriUnescape(directory.substr(0, separator)),
                       value == "__HIVE_DEFAULT_PARTITION__" ? "" : arrow::util::UriUnescape(value)});
  }
  return columns;
}

}  // namespace exactsplit
