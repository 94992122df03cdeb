#pragma once

#include <cstdint>
#include <span>

#include "input/inspection/named_files.h"

namespace exactsplit {

// Throws kRefused if DirectoryMarkers or a Databricks commit would refuse a listing of the directories of `files`,
// which are in no Delta or Iceberg table. A marker that access rules hide counts as absent. Throws kUnavailable for an
// I/O error. Thread-safe.
void check_named_file_markers(const InputStorage& storage, std::span<const NamedFile> files, uint32_t reader_version);

}  // namespace exactsplit
