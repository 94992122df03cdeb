#pragma once

#include <set>
#include <string>

#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "input/tables/table_snapshot.h"

namespace exactsplit {

// Replays the log of the Delta Lake table in the directory `uri`, by the Delta transaction log protocol up to reader
// version 3. It reserves the live files and their deleted rows in `memory`. See table_snapshot.h.
TableSnapshot resolve_delta_snapshot(const InputStorage& storage, const std::string& uri,
                                     const SnapshotRequest& request, FileListMemory& memory);

// Returns the greatest number of `listed` files that one version has, among those up to `version` whose later commits
// the log retains. `live_indices` are the files of `version`.
size_t count_coexisting_delta_files(const InputStorage& storage, const std::string& uri, uint64_t version,
                                    std::set<size_t> live_indices, const ListedFiles& listed, FileListMemory& memory);

// Returns whether the log, whose latest version is `version`, may no longer name a file that the table has removed.
bool has_expired_delta_commits(const InputStorage& storage, const std::string& uri, uint64_t version);

}  // namespace exactsplit
