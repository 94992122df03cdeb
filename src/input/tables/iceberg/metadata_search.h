#pragma once

#include <cstdint>
#include <string>

#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "input/tables/iceberg/iceberg_metadata.h"

namespace exactsplit {

// The limit on the JSON of a metadata file.
inline constexpr uint64_t kMaxIcebergMetadataBytes = uint64_t{128} << 20;

// Reads `uri` if it is a metadata file, which may be gzip, and otherwise the current one of the table's directory
// `uri`. That is the file that version-hint.text names, or a later commit of a Hadoop catalog, or else the highest
// version. Throws kRefused if another file could be the current one, and otherwise as a resolver does. Thread-safe.
IcebergMetadata read_iceberg_metadata(const InputStorage& storage, const std::string& uri, FileListMemory& memory);

}  // namespace exactsplit
