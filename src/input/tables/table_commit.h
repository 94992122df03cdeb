#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The files that make up a table's history. The client program uses this file, so it must need neither Arrow nor S3.
namespace exactsplit {

// A file of a Delta table's log, or an Iceberg metadata file. The time distinguishes it from the commit with that name
// of a table that was created again.
struct TableCommit {
  std::string name;
  int64_t modification_time_ms = 0;  // Since 1970.
};

// Returns the version that a commit's file name has, or 0 for a metadata file without one. Returns nothing for any
// other file.
std::optional<uint64_t> parse_commit_number(std::string_view name);

// Returns whether `name` is that of a commit, and follows `other_name`, which may be empty.
bool is_later_commit(std::string_view name, std::string_view other_name);

// Returns whether writers never reuse the name of this commit, because it has a UUID. Some of them create such a file
// before they fill it.
bool has_unique_commit_name(std::string_view name);

}  // namespace exactsplit
