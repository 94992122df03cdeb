#pragma once

#include <cstdint>
#include <string>

#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "input/tables/iceberg/iceberg_metadata.h"
#include "input/tables/table_snapshot.h"

namespace exactsplit {

// The limit on the JSON of a metadata file.
inline constexpr uint64_t kMaxIcebergMetadataBytes = uint64_t{128} << 20;

// Reads `uri` if it is a metadata file, which may be gzip. In a table's directory, it reads a file that has the
// selected snapshot id, or else the current one: the file that version-hint.text names, or the last commit of a Hadoop
// catalog. Throws kRefused if the directory does not show which that is, and otherwise as a resolver does. Thread-safe.
IcebergMetadata read_iceberg_metadata(const InputStorage& storage, const std::string& uri,
                                      const SnapshotRequest& request, FileListMemory& memory);

}  // namespace exactsplit
