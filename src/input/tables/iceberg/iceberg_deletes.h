#pragma once

#include <vector>

#include "input/inventory/deleted_rows.h"
#include "input/inventory/file_list_memory.h"
#include "input/tables/iceberg/iceberg_files.h"
#include "input/tables/iceberg/iceberg_manifests.h"

namespace exactsplit {

// Returns the deleted rows of each of `data_files`, which are sorted by their distinct paths. A deletion vector
// replaces its file's position deletes, and neither applies to a file with a greater sequence number. Refuses equality
// deletes that apply to any file. Reserves its memory beside the `held_bytes` of `memory`. Throws as that and
// IcebergFiles::read_file do.
std::vector<DeletedRows> read_deleted_rows(const IcebergFiles& files, const std::vector<IcebergEntry>& data_files,
                                           std::vector<IcebergEntry> delete_files, FileListMemory& memory,
                                           uint64_t held_bytes);

}  // namespace exactsplit
