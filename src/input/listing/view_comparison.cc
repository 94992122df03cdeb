#include "input/listing/view_comparison.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/cells/value_text.h"
#include "input/io/file_operation.h"
#include "input/io/file_reader.h"
#include "input/listing/skipped_files.h"
#include "input/paths/path_pattern.h"
#include "input/paths/staged_partitions.h"
#include "input/tables/last_commit.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Returns whether `path` is a short text without two delimited lines, such as a note in a mount point.
bool is_short_note(const std::string& path, uint64_t size_bytes) {
  constexpr uint64_t kMaxNoteBytes = 4096;
  if (size_bytes > kMaxNoteBytes) return false;
  std::ifstream stream(path);
  size_t delimited_line_count = 0;
  for (std::string line; std::getline(stream, line);) {
    if (!is_valid_utf8(line) || line.find('\0') != std::string::npos) return false;
    if (const size_t offset = line.find('\r'); offset != std::string::npos && offset + 1 < line.size()) return false;
    if (line.find_first_of(",;|\t\x01") != std::string::npos) ++delimited_line_count;
  }
  return stream.eof() && delimited_line_count <= 1;
}

std::optional<PosixStatus> find_status(const std::string& path) {
  const FileOperationScope scope(path);
  std::error_code error;
  return find_posix_status(path, error);
}

std::optional<std::string> find_version(const std::string& path) {
  const std::optional<PosixStatus> status = find_status(path);
  return status ? std::optional(status->format_version()) : std::nullopt;
}

// Ignores the ctime, which changes when a writer removes the commit's temporary name.
bool is_same_commit(const ListedEntry& commit, const PosixStatus& status) {
  return may_have_same_inode(status.format_version(), commit.status.format_version()) &&
         (status.modification_time == commit.status.modification_time ||
          has_unique_commit_name(fs::path(commit.path).filename().native()));
}

class ViewComparer {
 public:
  ViewComparer(const PathListing& listing, PosixTime listing_time, const PathScope* scope)
      : listing_(listing), listing_time_(listing_time), scope_(scope) {}

  // A commit changes a table's directory, so its last commit identifies it.
  ViewComparison compare_table() {
    std::vector<ListedEntry> entries;
    listing_.indirect_files.visit_entries([&](const ListedEntry& entry) { entries.push_back(entry); });
    const std::optional<std::string> version = entries.empty() ? std::nullopt : find_version(entries.front().path);
    const bool is_same_root = version && may_have_same_inode(*version, entries.front().status.format_version());
    if (entries.size() < 2) return {.has_all_files = is_same_root};
    const ListedEntry& commit = entries.back();
    const std::optional<PosixStatus> status = find_status(commit.path);
    if (!status || !is_same_commit(commit, *status)) compare_file(commit);
    // The clients of a network file system have one table, but not one clock.
    const bool is_shared = result_.has_all_files && listing_.is_on_network;
    if (commit.path != entries.front().path && !is_shared) search_later_commits(commit.path, is_same_root && !status);
    return result_;
  }

  ViewComparison compare_entries(bool is_outline) {
    listing_.directories.visit_entries([&](const ListedEntry& directory) { compare_directory(directory); });
    if (is_outline && !differing_directories_.empty()) return {.needs_files = true};
    listing_.indirect_files.visit_entries([&](const ListedEntry& file) { compare_file(file); });
    if (differing_directories_.empty()) return result_;
    listing_.files.visit_entries([&](const ListedEntry& file) {
      if (differing_directories_.contains(std::string_view(file.path).substr(0, file.path.rfind('/') + 1)))
        compare_file(file);
    });
    listing_.directories.visit_entries([&](const ListedEntry& directory) {
      if (directory.path.ends_with('/'))
        listed_checksums_.push_back(compute_checksum(directory.path, directory.root_index + 1));
    });
    listing_.visit_files([&](const ListedEntry& file) {
      listed_checksums_.push_back(compute_checksum(file.path));
      if (file.status.size_bytes != 0) listed_extensions_.insert(fs::path(file.path).extension());
    });
    std::ranges::sort(listed_checksums_);
    for (const auto& [path, root_index] : differing_directories_) {
      const FileOperationScope scope(path);
      check_scope(path);
      const ListedRoot& root = listing_.roots[root_index];
      const Selection selection{root_index, PathPattern(root.pattern, listing_.reader_version, /*root_size=*/0)};
      if (path.ends_with('/')) {
        search_directory(selection, path, /*link_count=*/0);
      } else {
        search_entry(selection, path, /*link_count=*/0);
      }
    }
    return result_;
  }

 private:
  struct Selection {
    uint64_t root_index;
    PathPattern pattern;
  };

  // Precedes each search below `path`, so that no result shows whether a file outside the scope exists.
  void check_scope(const std::string& path) const {
    if (scope_ == nullptr) return;
    const FileOperationScope operation_scope(path);
    scope_->check_input(path);
  }

  // Reports the file `path`, which was found at or below the listed path `listed_path`. A link may have been replaced
  // since check_scope, so the file that the name leads to now must be inside the scope too.
  void report_conflict(const std::string& path, const std::string& listed_path, std::string conflict) {
    if (scope_ != nullptr) {
      const int descriptor = ::open(path.c_str(), O_PATH | O_CLOEXEC);
      if (descriptor < 0) return;
      const std::shared_ptr<void> descriptor_guard(nullptr, [descriptor](void*) { ::close(descriptor); });
      scope_->check_opened_input(listed_path, descriptor);
    }
    result_.conflict = std::move(conflict);
  }

  void compare_directory(const ListedEntry& directory) {
    const std::optional<std::string> version = find_version(directory.path);
    if (!version) {
      check_scope(directory.path);
      // It may have been empty, but only its files would show that.
      if (directory.path.ends_with('/')) result_.has_all_files = false;
    } else if (!is_same_version(*version, directory.status.format_version())) {
      differing_directories_.emplace(directory.path, directory.root_index);
    }
  }

  void compare_file(const ListedEntry& file) {
    const std::optional<std::string> version = find_version(file.path);
    const std::string listed_version = file.status.format_version();
    if (version && is_same_version(*version, listed_version)) return;
    result_.has_all_files = false;
    check_scope(file.path);
    if (!version || !result_.conflict.empty() || !is_superseded(listed_version, *version)) return;
    report_conflict(file.path, file.path,
                    fmt::format("has version {} of the file {}, which was listed with version {}", quote_text(*version),
                                quote_text(file.path), quote_text(listed_version)));
  }

  // A rename changes the ctime of the entry that it moves, but not that of the files below it.
  [[nodiscard]] bool is_older_than_listing(const struct stat& status) const {
    constexpr int64_t kCoarseResolutionSeconds = 2;
    PosixTime time = convert_posix_status(status, /*has_inode=*/false).change_time;
    if (time.nanoseconds == 0) time.seconds += kCoarseResolutionSeconds;
    return time < listing_time_;
  }

  // If the listed commit `is_removed`, any later one is a conflict, because no worker can resolve the table any more.
  void search_later_commits(const fs::path& listed_path, bool is_removed) {
    const fs::path directory = listed_path.parent_path();
    const fs::path hint_path = directory / kVersionHintName;
    const FileOperationScope scope(listed_path.native());
    check_scope(directory);
    check_scope(hint_path);
    const auto compare_commit = [&](const fs::path& path, const fs::path& committing_path) {
      const bool is_later =
          parse_commit_number(path.filename().native()) > parse_commit_number(listed_path.filename().native());
      struct stat status{};
      if (::stat(committing_path.c_str(), &status) != 0) return;
      if (is_later && is_older_than_listing(status)) {
        report_conflict(path, directory,
                        fmt::format("has the later commit {}, which was not listed", quote_text(path.native())));
      } else if (is_removed && (is_later || path != committing_path)) {
        result_.conflict = fmt::format("no longer has the listed commit {}", quote_text(listed_path.native()));
      }
    };
    std::error_code error;
    const std::string hinted_name =
        fs::exists(hint_path, error) ? search_commit_directory(directory, error).get_hinted_name() : "";
    const bool is_hadoop = parse_metadata_version(hinted_name).is_hadoop;
    // Files that the hint excludes may be failed commits, or belong to an earlier catalog.
    if (!hinted_name.empty() && !is_hadoop) return compare_commit(directory / hinted_name, hint_path);
    for (fs::directory_iterator entry(directory, error);
         !error && entry != fs::directory_iterator() && result_.conflict.empty(); entry.increment(error)) {
      FileOperationScope::record_progress();
      const std::string name = entry->path().filename();
      if (is_later_commit(name, listed_path.filename().native()) &&
          (!is_hadoop || parse_metadata_version(name).is_hadoop))
        compare_commit(entry->path(), entry->path());
    }
  }

  void search_directory(const Selection& selection, const std::string& directory, size_t link_count) {
    std::error_code error;
    for (fs::directory_iterator entry(directory, error);
         !error && entry != fs::directory_iterator() && result_.conflict.empty(); entry.increment(error)) {
      FileOperationScope::record_progress();
      search_entry(selection, directory + entry->path().filename().native(), link_count);
    }
  }

  // Looks for a data file at or below `path`, unless that is listed.
  void search_entry(const Selection& selection, std::string path, size_t link_count) {
    constexpr size_t kMaxLinkCount = 8;  // Ends a cycle.
    if (std::ranges::binary_search(listed_checksums_, compute_checksum(path))) return;
    struct stat link_status{};
    struct stat status{};
    const std::string& root = listing_.roots[selection.root_index].directory;
    const auto is_selected = [&](const std::string& entry_path) {
      return !may_be_staged(entry_path) && selection.pattern.selects_entry(entry_path.substr(root.size()));
    };
    if (::lstat(path.c_str(), &link_status) != 0 || !is_older_than_listing(link_status)) return;
    if (S_ISLNK(link_status.st_mode) && (is_selected(path) || is_selected(path + '/'))) check_scope(path);
    if (::stat(path.c_str(), &status) != 0) return;
    if (S_ISDIR(status.st_mode)) path += '/';
    if (!is_older_than_listing(status) || !is_selected(path)) return;
    if (S_ISDIR(status.st_mode)) {
      if (S_ISLNK(link_status.st_mode) && ++link_count > kMaxLinkCount) return;
      if (!std::ranges::binary_search(listed_checksums_, compute_checksum(path, selection.root_index + 1)))
        search_directory(selection, path, link_count);
    } else if (S_ISREG(status.st_mode) && status.st_size != 0 && result_.conflict.empty() &&
               (has_data_extension(path) || listed_extensions_.contains(fs::path(path).extension()) ||
                !is_short_note(path, status.st_size))) {
      report_conflict(path, root, fmt::format("has the older data file {}, which was not listed", quote_text(path)));
    }
  }

  const PathListing& listing_;
  const PosixTime listing_time_;
  const PathScope* const scope_;
  ViewComparison result_{.has_all_files = true};
  std::multimap<std::string, uint64_t, std::less<>> differing_directories_;  // With their root_index.
  // Of each file's path, and of each directory's path seeded by its root.
  std::vector<uint64_t> listed_checksums_;
  std::set<std::string> listed_extensions_;
};

}  // namespace

ViewComparison compare_view(const PathListing& listing, PosixTime listing_time, bool is_outline,
                            const PathScope* scope) {
  ViewComparer comparer(listing, listing_time, scope);
  return listing.is_table ? comparer.compare_table() : comparer.compare_entries(is_outline);
}

}  // namespace exactsplit
