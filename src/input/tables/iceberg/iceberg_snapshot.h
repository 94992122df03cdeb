#pragma once

#include <string>

#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "input/tables/table_snapshot.h"

namespace exactsplit {

// The resolver of Iceberg's format versions 1 to 3. `uri` is a table's directory or one of its metadata files. It
// reserves the metadata file and the live files in `memory` before it holds them.
TableSnapshot resolve_iceberg_snapshot(const InputStorage& storage, const std::string& uri,
                                       const SnapshotRequest& request, FileListMemory& memory);

// Returns the greatest number of `listed` files that one snapshot of the newest metadata file has. Reads each manifest
// at most once.
size_t count_coexisting_iceberg_files(const InputStorage& storage, const std::string& uri, const ListedFiles& listed,
                                      FileListMemory& memory);

// Returns whether the newest metadata file may no longer name a file that the table has removed.
bool has_expired_iceberg_snapshots(const InputStorage& storage, const std::string& uri, FileListMemory& memory);

}  // namespace exactsplit
