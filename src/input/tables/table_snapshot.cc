#include "input/tables/table_snapshot.h"

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/cells/date_text.h"

namespace exactsplit {

std::optional<int64_t> parse_selected_time(const SnapshotSelector& selector) {
  if (!selector.time) return std::nullopt;
  const std::optional<Timestamp> time = parse_timestamp(*selector.time);
  if (!time) {
    throw_refused(
        R"(invalid job at $.input.snapshot.time: expected an ISO 8601 time such as "2026-03-01T12:00:00Z", found {})",
        quote_text(*selector.time));
  }
  constexpr int64_t kNanosecondsPerMillisecond = 1'000'000;
  return static_cast<int64_t>(*time / kNanosecondsPerMillisecond) - (*time % kNanosecondsPerMillisecond < 0 ? 1 : 0);
}

std::string describe_snapshot(const SnapshotSelector& snapshot) {
  if (snapshot.version) return fmt::format("version {}", *snapshot.version);
  if (snapshot.id) return fmt::format("snapshot {}", *snapshot.id);
  return snapshot.time ? "the snapshot of " + quote_text(*snapshot.time) : "the current snapshot";
}

void throw_invalid_table(std::string_view uri, std::string_view reason) {
  throw_refused("cannot read table {}: {}", quote_text(uri), reason);
}

void throw_replaced_commit(std::string_view uri, const TableCommit& commit) {
  throw_invalid_table(uri, fmt::format("{} was its last commit when the job was submitted, and has been removed or "
                                       "replaced; submit the job again",
                                       quote_text(commit.name)));
}

void throw_expired_snapshot(std::string_view uri, const SnapshotSelector& snapshot, std::string_view reason) {
  throw_invalid_table(
      uri, fmt::format("{} has expired or does not exist: {}; select a retained snapshot with input.snapshot or "
                       "--snapshot, or restore the table",
                       describe_snapshot(snapshot), reason));
}

}  // namespace exactsplit
