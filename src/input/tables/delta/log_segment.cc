#include "input/tables/delta/log_segment.h"

#include <algorithm>
#include <bit>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <regex>

#include "input/tables/delta/log_actions.h"
#include "input/tables/table_root.h"
#include "input/tables/table_storage.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

struct LogListing {
  std::map<uint64_t, int64_t> modification_times_by_commit;
  std::map<uint64_t, std::vector<std::string>> checkpoints;  // Complete ones.
};

LogListing list_log(const InputStorage& storage, const std::string& table_uri) {
  // A version has 20 digits, and those from 10^15 on are not JSON integers.
  static const std::regex name_pattern(
      R"(0{5}(\d{15})\.(?:(json)|checkpoint\.(?:parquet|(\d{10})\.(\d{10})\.parquet|[0-9a-fA-F-]{36}\.(?:json|parquet))))");
  LogListing listing;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<std::string>> parts_by_version_and_count;
  for (const DirectoryEntry& entry : list_table_directory(storage, get_log_uri(table_uri))) {
    std::smatch match;
    if (!std::regex_match(entry.name, match, name_pattern)) continue;
    const uint64_t version = std::stoull(match[1]);
    std::string uri = resolve_table_uri(get_log_uri(table_uri), entry.name);
    if (match[2].matched) {
      listing.modification_times_by_commit[version] = entry.modification_time_ms;
    } else if (!match[3].matched) {
      listing.checkpoints[version] = {std::move(uri)};
    } else {
      const uint64_t part_count = std::stoull(match[4]);
      std::vector<std::string>& parts = parts_by_version_and_count[{version, part_count}];
      if (std::stoull(match[3]) != parts.size() + 1) continue;
      parts.push_back(std::move(uri));
      if (parts.size() == part_count) listing.checkpoints[version] = parts;
    }
  }
  return listing;
}

void remove_later_commits(const std::string& table_uri, const TableCommit& last_commit, LogListing& listing) {
  auto& commits = listing.modification_times_by_commit;
  if (last_commit.name.empty()) {  // The log had only checkpoints.
    if (!commits.empty())
      listing.checkpoints.erase(listing.checkpoints.lower_bound(commits.begin()->first), listing.checkpoints.end());
    return commits.clear();
  }
  const uint64_t version = parse_commit_number(last_commit.name).value_or(0);
  const auto commit = commits.find(version);
  if (commit == commits.end() || commit->second != last_commit.modification_time_ms)
    throw_replaced_commit(table_uri, last_commit);
  commits.erase(std::next(commit), commits.end());
  listing.checkpoints.erase(listing.checkpoints.upper_bound(version), listing.checkpoints.end());
}

// Returns the time that a commit records. A copy of the table keeps it, unlike the modification time.
std::optional<int64_t> read_commit_time(const InputStorage& storage, const std::string& uri, uint32_t reader_version,
                                        FileListMemory& memory) {
  const std::unique_ptr<FileReader> reader = open_table_file(storage, uri);
  std::optional<int64_t> time_ms;
  const auto read_time = [&](const nlohmann::json& action) {
    const auto information = action.find("commitInfo");
    if (information == action.end()) return;
    const bool has_writer_time =
        !information->contains("inCommitTimestamp") && reader_rules::kRecordedCommitTimes.applies_to(reader_version);
    const auto value = information->find(has_writer_time ? "timestamp" : "inCommitTimestamp");
    if (value != information->end() && value->is_number_integer()) time_ms = value->get<int64_t>();
  };
  if (reader) read_json_actions(*reader, {}, [&](uint64_t size_bytes) { memory.reserve_bytes(size_bytes); }, read_time);
  return time_ms;
}

// Returns the last version that was committed up to `time_ms`. The search fixes one bit of it after the other, so later
// commits do not change its result, even if the clocks of two writers disagree.
std::optional<uint64_t> find_version_at(const InputStorage& storage, const std::string& table_uri,
                                        std::map<uint64_t, int64_t> modification_times, int64_t time_ms,
                                        uint32_t reader_version, FileListMemory& memory) {
  if (modification_times.empty()) return std::nullopt;
  // As in Spark, each commit is later than the previous one.
  int64_t previous_time_ms = INT64_MIN;
  for (int64_t& commit_time_ms : std::views::values(modification_times))
    previous_time_ms = commit_time_ms = std::max(commit_time_ms, previous_time_ms + 1);
  const auto is_committed = [&](uint64_t version) {
    const auto commit = modification_times.lower_bound(version);
    return commit != modification_times.end() &&
           read_commit_time(storage, get_commit_uri(table_uri, commit->first), reader_version, memory)
                   .value_or(commit->second) <= time_ms;
  };
  uint64_t version = 0;
  if (!is_committed(version)) return std::nullopt;
  for (uint64_t bit = std::bit_floor(modification_times.rbegin()->first); bit != 0; bit /= 2) {
    if (is_committed(version + bit)) version += bit;
  }
  if (!reader_rules::kRecordedCommitTimes.applies_to(reader_version)) return version;
  // A commit that is retried after a conflict keeps its time, so it may follow one with a later time.
  constexpr uint64_t kMaxConcurrentWriterCount = 16;
  const uint64_t first_version = modification_times.begin()->first;
  for (uint64_t earlier = version; earlier > first_version + 1 && earlier + kMaxConcurrentWriterCount > version;) {
    if (!is_committed(--earlier)) version = earlier - 1;
  }
  return version;
}

uint64_t select_version(const InputStorage& storage, const std::string& table_uri, const LogListing& listing,
                        const SnapshotRequest& request, FileListMemory& memory) {
  const SnapshotSelector& selector = request.selector;
  const auto& commits = listing.modification_times_by_commit;
  if (selector.id) throw_invalid_table(table_uri, R"(input.snapshot has an "id", but a Delta table has a "version")");
  if (commits.empty() && listing.checkpoints.empty()) throw_invalid_table(table_uri, "its _delta_log has no commit");
  if (const std::optional<int64_t> time_ms = parse_selected_time(selector)) {
    if (const std::optional<uint64_t> version =
            find_version_at(storage, table_uri, commits, *time_ms, request.reader_version, memory))
      return *version;
    throw_expired_snapshot(table_uri, selector, "the log has only later commits");
  }
  const uint64_t last_version = std::max(commits.empty() ? 0 : commits.rbegin()->first,
                                         listing.checkpoints.empty() ? 0 : listing.checkpoints.rbegin()->first);
  if (selector.version > last_version)
    throw_expired_snapshot(table_uri, selector, fmt::format("the last version is {}", last_version));
  return selector.version.value_or(last_version);
}

}  // namespace

std::string get_log_uri(const std::string& table_uri) { return get_commit_directory(table_uri, TableFormat::kDelta); }

std::string get_commit_uri(const std::string& table_uri, uint64_t version) {
  return fmt::format("{}/{:020}.json", get_log_uri(table_uri), version);
}

LogSegment select_log_segment(const InputStorage& storage, const std::string& table_uri, const SnapshotRequest& request,
                              FileListMemory& memory) {
  LogListing listing = list_log(storage, table_uri);
  if (request.last_commit) remove_later_commits(table_uri, *request.last_commit, listing);
  const uint64_t version = select_version(storage, table_uri, listing, request, memory);
  const auto later_checkpoint = listing.checkpoints.upper_bound(version);
  if (later_checkpoint == listing.checkpoints.begin()) return {version, {}, {0, version + 1}};
  const auto& [checkpoint_version, uris] = *std::prev(later_checkpoint);
  return {version, uris, {checkpoint_version + 1, version + 1}};
}

}  // namespace exactsplit
