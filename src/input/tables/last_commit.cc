#include "input/tables/last_commit.h"

#include <charconv>
#include <filesystem>
#include <fstream>

#include "input/io/file_operation.h"
#include "input/tables/table_commit.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Returns an empty string if the file is absent or unreadable, which the table's resolver then reports.
std::string read_plain_hint(const fs::path& path) {
  constexpr std::streamsize kMaxHintBytes = 8192;
  if (std::error_code error; !fs::is_regular_file(path, error)) return {};
  std::string hint(kMaxHintBytes, '\0');
  hint.resize(std::ifstream(path, std::ios::binary).read(hint.data(), kMaxHintBytes).gcount());
  return hint;
}

}  // namespace

std::string_view get_metadata_stem(std::string_view name) {
  name = name.substr(0, name.rfind(".metadata.json"));
  return name.ends_with(".gz") ? name.substr(0, name.size() - 3) : name;
}

MetadataVersion parse_metadata_version(std::string_view name) {
  const std::string_view stem = get_metadata_stem(name);
  const bool is_hadoop = stem.starts_with('v');
  const char* const end = stem.data() + stem.size();
  uint64_t number = 0;
  const auto result = std::from_chars(stem.data() + (is_hadoop ? 1 : 0), end, number);
  const bool is_valid = result.ec == std::errc() && (result.ptr == end || (!is_hadoop && *result.ptr == '-'));
  return is_valid ? MetadataVersion{number, is_hadoop} : MetadataVersion{};
}

bool is_hinted_file(std::string_view hint, std::string_view name) {
  hint = hint.substr(0, hint.find_last_not_of(" \t\r\n") + 1);
  if (hint.empty()) return false;
  const std::string_view stem = get_metadata_stem(hint.substr(hint.rfind('/') + 1));
  if (stem == get_metadata_stem(name)) return true;
  const MetadataVersion version = parse_metadata_version("v" + std::string(stem));
  return version.number && version == parse_metadata_version(name);
}

void LastCommitFinder::add_name(std::string_view name) {
  if (!parse_commit_number(name)) return;
  if (is_later_commit(name, highest_name_)) highest_name_ = name;
  if (parse_metadata_version(name).is_hadoop && is_later_commit(name, highest_hadoop_name_))
    highest_hadoop_name_ = name;
  if (is_hinted_file(hint_, name) && (hinted_name_.empty() || name < hinted_name_)) hinted_name_ = name;
}

const std::string& LastCommitFinder::get_last_name() const {
  if (hinted_name_.empty()) return highest_name_;
  // A Hadoop catalog writes the hint after the commit.
  return parse_metadata_version(hinted_name_).is_hadoop ? highest_hadoop_name_ : hinted_name_;
}

LastCommitFinder search_commit_directory(const std::string& directory, std::error_code& error) {
  const FileOperationScope scope(directory);
  // A hint follows its file, so it is read first.
  LastCommitFinder finder(read_plain_hint(fs::path(directory) / kVersionHintName));
  for (fs::directory_iterator entry(directory, fs::directory_options::skip_permission_denied, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    FileOperationScope::record_progress();
    finder.add_name(entry->path().filename().native());
  }
  return finder;
}

}  // namespace exactsplit
