#pragma once

#include <filesystem>

#include "worker/retention/gc_run.h"

// The parts of `gc` that only a store in a directory needs. The functions block.
namespace exactsplit {

// Throws kUnavailable if a durable write blocks, so that the client tries another worker. One that fails passes.
void check_writes_return(const std::filesystem::path& directory);

// Removes the temporary files that killed writers have left before the cutoff, and adds them to `report` as leftovers.
// Skips what it cannot read or remove.
void remove_temporary_files(const std::filesystem::path& directory, const GcOptions& options, GcReport& report);

}  // namespace exactsplit
