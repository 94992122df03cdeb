#include "input/listing/file_collector.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/paths/file_uri.h"
#include "input/paths/staged_partitions.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_reached_twice(const std::string& first_uri, const std::string& second_uri) {
  throw_refused("cannot list input.paths: one file is reached twice, as {} and as {}", quote_text(first_uri),
                quote_text(second_uri));
}

}  // namespace

FileCollector::FileCollector(uint32_t reader_version, FileListMemory* memory, uint64_t memory_divisor)
    : reader_version_(reader_version),
      checks_directories_(reader_rules::kDirectoryChecks.applies_to(reader_version)),
      memory_(memory != nullptr ? *memory : unlimited_memory_),
      memory_divisor_(memory_divisor) {}

void FileCollector::add_file(const std::string& uri, const std::string& identity) {
  file_bytes_ += estimate_file_memory(uri) * (is_local_uri(uri) ? kReportedFileMemoryFactor : 1);
  listing_bytes_ +=
      estimate_any_file_memory(uri) * (is_local_uri(uri) ? kReportedFileMemoryFactor : 1) / memory_divisor_;
  is_only_counting_ = is_only_counting_ || !memory_.try_reserve(listing_bytes_);
  if (is_only_counting_) return used_directories_.clear();
  skipped_files_.add_read_file(uri);
  if (identity != uri || path_file_index_ > 0) index_files();
  const File& file = files_.emplace_back(uri, identity == uri ? "" : identity);
  if (files_by_identity_.empty() && file.identity.empty()) return;
  const auto [entry, is_new] = files_by_identity_.emplace(file.get_identity(), &file);
  if (is_new) return;
  files_.pop_back();
  // Another worker's files may make it staged for one of the paths, so assemble_inventory checks it.
  if (!reader_rules::kStagedPartitions.applies_to(reader_version_) || entry->second->uri != uri || !is_local_uri(uri) ||
      !may_be_staged(uri))
    throw_reached_twice(entry->second->uri, uri);
}

void FileCollector::index_files() {
  if (!files_by_identity_.empty()) return;
  for (const File& file : files_) {
    if (!file.uri.empty()) files_by_identity_.emplace(file.get_identity(), &file);
  }
}

void FileCollector::add_selected_entry(const std::string& path) {
  if (!is_only_counting_ && !used_directories_.contains(get_directory(path)))
    used_directories_.emplace(get_directory(path));
  markers_.add_data_file(path, reader_version_);
}

void FileCollector::add_entry(const std::string& path) {
  markers_.add_entry(path);
  if (std::string_view(path).substr(path.rfind('/') + 1).starts_with(kCommitPrefix)) commit_paths_.insert(path);
}

bool FileCollector::may_hide_data(const PathPattern& pattern, const std::string& relative_path) const {
  return reader_rules::kSkippedData.applies_to(reader_version_) &&
         has_hidden_component(relative_path, reader_version_) && !is_in_tool_directory(relative_path) &&
         (is_output_marker(relative_path) || pattern.include_hidden_names().selects_entry(relative_path));
}

bool FileCollector::add_skipped_file(const std::string& root, const std::string& relative_path,
                                     const std::string& identity, uint64_t size_bytes) {
  size_t hidden_size = 0;
  while (hidden_size < relative_path.size() &&
         !has_hidden_component(std::string_view(relative_path).substr(0, hidden_size), reader_version_))
    hidden_size = std::min(relative_path.find('/', hidden_size), relative_path.size() - 1) + 1;
  return skipped_files_.add_skipped_file(root + relative_path, identity, root.size() + hidden_size, size_bytes);
}

std::vector<std::string> FileCollector::list_marker_candidates(const std::string& root, std::string_view directory) {
  std::vector<std::string> candidates;
  if (!checks_directories_) return candidates;
  const std::vector<std::string_view> names = split_path(directory);
  for (auto name = names.begin(); name != names.end(); ++name) {
    const std::string ancestor(directory.begin(), name->begin());
    for (const auto marker : DirectoryMarkers::kTableDirectories)
      candidates.push_back(fmt::format("{}{}/", ancestor, marker));
    if (!std::all_of(name, names.end(), is_partition_name)) continue;
    for (const auto marker : {DirectoryMarkers::kStagingDirectory, DirectoryMarkers::kStreamLogDirectory})
      candidates.push_back(fmt::format("{}{}/", ancestor, marker));
    if (!reader_rules::kTableFileChecks.applies_to(reader_version_)) continue;
    for (const auto prefix : DirectoryMarkers::kStagingPrefixes) candidates.push_back(ancestor + std::string(prefix));
  }
  std::erase_if(candidates,
                [&](const std::string& candidate) { return !probed_uris_.insert(root + candidate).second; });
  return candidates;
}

bool FileCollector::try_reserve_object(uint64_t listing_bytes, uint64_t file_bytes) {
  object_bytes_ = std::max(object_bytes_, listing_bytes);
  is_only_counting_ = is_only_counting_ || !memory_.try_reserve(listing_bytes);
  if (is_only_counting_) omitted_bytes_ += file_bytes;
  return !is_only_counting_;
}

void FileCollector::remove_staged_partitions() {
  const auto files = files_ | std::views::drop(path_file_index_);
  if (std::ranges::none_of(files, may_be_staged, &File::uri)) return;
  StagedPartitions partitions;
  for (const File& file : files) partitions.add_file(file.uri);
  for (File& file : files) {
    if (!partitions.is_staged(file.uri)) continue;
    files_by_identity_.erase(file.get_identity());
    file = {};
  }
}

void FileCollector::finish_path(const std::string& path, bool has_content) {
  if (is_only_counting_) return;
  if (reader_rules::kStagedPartitions.applies_to(reader_version_)) remove_staged_partitions();
  path_file_index_ = files_.size();
  if (!checks_directories_) return;
  for (const std::string& directory : std::exchange(used_directories_, {})) markers_.check_ancestors(directory, path);
  if (!has_content && !is_local_uri(path)) {
    throw_refused(
        "cannot list input path {}: it has no files to read; check that it is mounted and written, or remove it",
        quote_text(path));
  }
}

std::vector<std::string> FileCollector::take_uris(const CommitReader& read_commit, const PrefixReader& read_prefix) {
  if (is_only_counting_) memory_.throw_shortage(std::max(listing_bytes_, object_bytes_), file_bytes_ + omitted_bytes_);
  if (checks_directories_ && !commit_paths_.empty()) {
    index_files();
    const auto identities = std::views::keys(files_by_identity_);
    check_no_removed_files(commit_paths_, {identities.begin(), identities.end()}, read_commit);
  }
  const auto is_read = [this](const std::string& identity) {
    index_files();
    return files_by_identity_.contains(identity);
  };
  skipped_files_.check_files(is_read, read_prefix);
  std::vector<std::string> uris;
  uris.reserve(files_.size());
  files_by_identity_.clear();
  for (; !files_.empty(); files_.pop_front()) {
    if (!files_.front().uri.empty()) uris.push_back(std::move(files_.front().uri));
  }
  path_file_index_ = 0;
  std::ranges::sort(uris);
  if (const auto uri = std::ranges::adjacent_find(uris); uri != uris.end()) throw_reached_twice(*uri, *uri);
  return uris;
}

}  // namespace exactsplit
