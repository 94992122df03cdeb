#include "input/tables/delta/log_segment.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <regex>

#include "input/tables/table_snapshot.h"
#include "input/tables/table_storage.h"
#include "model/json_field.h"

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

// A commit with such a timestamp has it in its first action.
std::optional<int64_t> read_in_commit_timestamp(const InputStorage& storage, const std::string& table_uri,
                                                uint64_t version) {
  const Bytes commit = read_table_file(storage, get_commit_uri(table_uri, version)).value_or("");
  const auto action = nlohmann::json::parse(ByteView(commit).substr(0, commit.find('\n')), nullptr, false);
  const nlohmann::json::json_pointer pointer("/commitInfo/inCommitTimestamp");
  if (!action.contains(pointer) || !action.at(pointer).is_number_integer()) return std::nullopt;
  return action.at(pointer).get<int64_t>();
}

// Returns the last version that was committed up to `time_ms`.
std::optional<uint64_t> find_version_at(const InputStorage& storage, const std::string& table_uri,
                                        std::map<uint64_t, int64_t> modification_times, int64_t time_ms) {
  // As in Spark, each commit is later than the previous one.
  int64_t previous_time_ms = INT64_MIN;
  for (int64_t& commit_time_ms : std::views::values(modification_times))
    previous_time_ms = commit_time_ms = std::max(commit_time_ms, previous_time_ms + 1);
  bool has_in_commit_timestamps = true;  // They count only since they were last enabled.
  for (const auto& [version, modification_time_ms] : std::views::reverse(modification_times)) {
    const std::optional<int64_t> timestamp =
        has_in_commit_timestamps ? read_in_commit_timestamp(storage, table_uri, version) : std::nullopt;
    has_in_commit_timestamps = timestamp.has_value();
    if (timestamp.value_or(modification_time_ms) <= time_ms) return version;
  }
  return std::nullopt;
}

uint64_t select_version(const InputStorage& storage, const std::string& table_uri, const LogListing& listing,
                        const SnapshotSelector& selector) {
  const auto& commits = listing.modification_times_by_commit;
  if (selector.id) throw_invalid_table(table_uri, R"(input.snapshot has an "id", but a Delta table has a "version")");
  if (commits.empty() && listing.checkpoints.empty()) throw_invalid_table(table_uri, "its _delta_log has no commit");
  if (const std::optional<int64_t> time_ms = parse_selected_time(selector)) {
    if (const std::optional<uint64_t> version = find_version_at(storage, table_uri, commits, *time_ms)) return *version;
    throw_expired_snapshot(table_uri, selector, "the log has only later commits");
  }
  const uint64_t last_version = std::max(commits.empty() ? 0 : commits.rbegin()->first,
                                         listing.checkpoints.empty() ? 0 : listing.checkpoints.rbegin()->first);
  if (selector.version > last_version)
    throw_expired_snapshot(table_uri, selector, fmt::format("the last version is {}", last_version));
  return selector.version.value_or(last_version);
}

}  // namespace

std::string get_log_uri(const std::string& table_uri) { return resolve_table_uri(table_uri, "_delta_log"); }

std::string get_commit_uri(const std::string& table_uri, uint64_t version) {
  return fmt::format("{}/{:020}.json", get_log_uri(table_uri), version);
}

LogSegment select_log_segment(const InputStorage& storage, const std::string& table_uri,
                              const SnapshotSelector& selector) {
  const LogListing listing = list_log(storage, table_uri);
  const uint64_t version = select_version(storage, table_uri, listing, selector);
  const auto later_checkpoint = listing.checkpoints.upper_bound(version);
  if (later_checkpoint == listing.checkpoints.begin()) return {version, {}, {0, version + 1}};
  const auto& [checkpoint_version, uris] = *std::prev(later_checkpoint);
  return {version, uris, {checkpoint_version + 1, version + 1}};
}

}  // namespace exactsplit
