#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/range_set.h"
#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "input/tables/table_snapshot.h"

namespace exactsplit {

// The files of a Delta log that determine one version.
struct LogSegment {
  uint64_t version = 0;
  std::vector<std::string> checkpoint_uris;  // The parts of one checkpoint. May be empty.
  Range commit_versions;                     // The commits after it, up to `version`.
};

std::string get_log_uri(const std::string& table_uri);
std::string get_commit_uri(const std::string& table_uri, uint64_t version);

// Lists the log, and selects the version and the newest complete checkpoint up to it. A listing may omit a commit that
// is being written, so the commits are not checked. Throws as a resolver does.
LogSegment select_log_segment(const InputStorage& storage, const std::string& table_uri, const SnapshotRequest& request,
                              FileListMemory& memory);

}  // namespace exactsplit
