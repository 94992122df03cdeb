#include "input/listing/path_viewer.h"

#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <optional>
#include <unordered_set>
#include <vector>

#include "common/canonical_json.h"
#include "common/file.h"
#include "common/io_task_runner.h"
#include "common/mount.h"
#include "input/io/file_operation.h"
#include "input/io/input_path.h"
#include "input/listing/directory_walker.h"
#include "input/tables/last_commit.h"
#include "input/tables/table_root.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxViewAttemptCount = 3;
// A listing holds only the files' names, which take less than this part of their inventory's memory.
constexpr uint64_t kMemoryDivisor = 8;

// File systems take their timestamps from this clock, which lags behind the precise one.
PosixTime get_file_system_time() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

// The viewer need not be allowed to read a file.
PosixStatus fetch_status(const std::string& path) {
  const FileOperationScope scope(path);
  std::error_code error;
  if (const std::optional<PosixStatus> status = find_posix_status(path, error)) return *status;
  struct stat status{};
  if (error != std::errc::permission_denied || ::stat(path.c_str(), &status) != 0)
    throw fs::filesystem_error("status", path, error);
  return convert_posix_status(status, /*has_inode=*/true);
}

// A network file system needs several requests in flight.
void append_files(const std::vector<std::string>& paths, const std::unordered_set<std::string>& indirect_paths,
                  PathListing& listing) {
  constexpr size_t kBatchSize = 16384;
  constexpr size_t kMinFilesPerThread = 32;
  for (size_t begin = 0; begin < paths.size(); begin += kBatchSize) {
    std::vector<PosixStatus> statuses(std::min(kBatchSize, paths.size() - begin));
    IoTaskRunner(std::min(1 + statuses.size() / kMinFilesPerThread, IoTaskRunner::kDefaultThreadCount))
        .run_parallel(statuses.size(), [&](size_t index) { statuses[index] = fetch_status(paths[begin + index]); });
    for (size_t index = 0; index < statuses.size(); ++index) {
      const std::string& path = paths[begin + index];
      (indirect_paths.contains(path) ? listing.indirect_files : listing.files).append_entry({path, statuses[index]});
    }
  }
}

// A metadata file is its own last commit. Returns nothing if the viewer may not read the table.
std::optional<std::string> find_last_commit(const std::string& path, TableFormat format, const InputStorage& storage) {
  if (is_iceberg_metadata_file(path)) return path;
  const std::string directory = get_commit_directory(path, format);
  check_input_scope(directory, storage);
  check_input_scope(fs::path(directory) / kVersionHintName, storage);
  std::error_code error;
  const std::string name = search_commit_directory(directory, error).get_last_name();
  if (error) throw fs::filesystem_error("cannot list the table's commits", directory, error);
  return name.empty() ? std::nullopt : std::optional(directory + '/' + name);
}

PathListing list_once(const JobInput& input, const InputStorage& storage, FileListMemory* memory) {
  PathListing listing{
      .reader_version = input.reader_version, .paths_checksum = compute_paths_checksum(input), .is_on_network = true};
  const auto note_file_system = [&](const std::string& path) {
    listing.is_on_network = listing.is_on_network && is_network_file_system(path);
  };
  check_input_scope(input.paths.front(), storage);
  const bool may_be_table = reader_rules::kTables.applies_to(input.reader_version) && input.paths.size() == 1;
  if (const auto format = may_be_table ? find_plain_table_format(input.paths.front()) : std::nullopt) {
    const std::string& path = input.paths.front();
    listing.is_table = true;
    note_file_system(path);
    listing.indirect_files.append_entry({path, fetch_status(path)});
    if (const auto commit =
            input.is_replay_before_release_07() ? std::nullopt : find_last_commit(path, *format, storage))
      listing.indirect_files.append_entry({*commit, fetch_status(*commit)});
    return listing;
  }
  const auto visit_directory = [&](const ListedRoot& root, const std::string& path) {
    if (path == root.directory) listing.roots.push_back(root);
    note_file_system(path);
    listing.directories.append_entry(
        {path, path.ends_with('/') ? fetch_status(path) : PosixStatus(), listing.roots.size() - 1});
  };
  std::unordered_set<std::string> indirect_paths;
  FileCollector collector(input.reader_version, memory, kMemoryDivisor);
  const auto visit_indirect_file = [&](const std::string& path) {
    note_file_system(path);
    if (!collector.is_only_counting()) indirect_paths.insert(path);
  };
  DirectoryWalker walker(collector, {.scope = storage.scope.get(),
                                     .has_expected_row_count = input.expected_row_count.has_value(),
                                     .visit_directory = visit_directory,
                                     .visit_indirect_file = visit_indirect_file});
  for (const std::string& path : input.paths) {
    if (is_plain_path(path)) walker.add_path(path);
  }
  const auto read_commit = [&](const std::string& path) {
    check_input_scope(path, storage);
    return read_file(path);
  };
  const auto read_prefix = [&](const std::string& path, uint64_t max_size) {
    return read_file_prefix(path, max_size, storage);
  };
  append_files(collector.take_uris(read_commit, read_prefix), indirect_paths, listing);
  return listing;
}

// Returns the first of the entries that `visit_entries` passes on, and that is absent or has another status now.
std::optional<std::string> find_changed_entry(const auto& visit_entries) {
  std::optional<std::string> changed_path;
  visit_entries([&](const ListedEntry& entry) {
    if (changed_path || entry.status == PosixStatus()) return;
    try {
      if (fetch_status(entry.path) != entry.status) changed_path = entry.path;
    } catch (const fs::filesystem_error&) {
      changed_path = entry.path;
    }
  });
  return changed_path;
}

// Names the remedies for a path that is absent or denied here.
Error convert_viewer_error(const fs::filesystem_error& error, const std::string& viewer) {
  Error converted = convert_listing_error(error);
  const bool is_absent = error.code() == std::errc::no_such_file_or_directory;
  if (!is_absent && error.code() != std::errc::permission_denied) return converted;
  std::error_code link_error;
  return {ErrorKind::kRefused,
          is_absent && fs::is_symlink(error.path1(), link_error)
              ? fmt::format("{}; {} lacks the target of this link: mount its volume, remove the link, or set "
                            "input.expected_row_count",
                            converted.what(), viewer)
              : fmt::format("{}; {} lists the job's paths: if only other machines have them, run `exactsplit "
                            "inventory` on a worker that does, and set input.inventory",
                            converted.what(), viewer)};
}

}  // namespace

bool has_plain_paths(const JobInput& input) { return std::ranges::any_of(input.paths, is_plain_path); }

PathView view_plain_paths(const JobInput& input, std::string viewer, FileListMemory* memory,
                          const std::filesystem::path& data_directory) {
  const InputStorage storage = confine_storage({.data_directory = data_directory}, input.allowed_prefixes);
  PathView view{.origin = {.viewer = std::move(viewer)}};
  std::optional<PathListing> previous_listing;
  for (int attempt = 1;; ++attempt) {
    view.origin.time = get_file_system_time();
    try {
      view.listing = list_once(input, storage, memory);
    } catch (const fs::filesystem_error& error) {
      // A writer may have removed an entry after its directory was read.
      if (error.code() != std::errc::no_such_file_or_directory || attempt == kMaxViewAttemptCount)
        throw convert_viewer_error(error, view.origin.viewer);
      previous_listing.reset();
      continue;
    }
    const std::optional<std::string> changed_directory =
        find_changed_entry([&](const auto& visit) { view.listing.directories.visit_entries(visit); });
    if (!changed_directory) return view;
    if (attempt == kMaxViewAttemptCount) {
      // A rewrite also looks like added files, but it changes the files of the previous attempt.
      const std::optional<std::string> changed_path =
          previous_listing ? find_changed_entry([&](const auto& visit) { previous_listing->visit_files(visit); })
                           : changed_directory;
      if (!changed_path) return view;
      throw_refused(
          "cannot list the input: it changed during each of {} attempts, last at {}; run the job when the writer has "
          "finished",
          kMaxViewAttemptCount, quote_text(*changed_path));
    }
    previous_listing = std::move(view.listing);
  }
}

}  // namespace exactsplit
