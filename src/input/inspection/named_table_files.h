#pragma once

#include <span>

#include "input/inventory/file_list_memory.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Checks those of `files` that `input.paths` names one by one, or that links reach, whatever their scheme. Throws
// kRefused if they are in a table that cannot be read or in an unfinished write, if the deletes, column mapping or
// defaults of their table would change their rows, or if none of its snapshots has all of them. A replay is not
// checked, because its files were accepted before the table's later commits. `memory` has the reservation of `files`.
// Also throws as a table's resolver does. Thread-safe.
void check_table_file_list(const InputStorage& storage, std::span<const InputFile> files, const JobInput& input,
                           FileListMemory& memory);

}  // namespace exactsplit
