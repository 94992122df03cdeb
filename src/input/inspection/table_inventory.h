#pragma once

#include <optional>
#include <span>

#include "input/inventory/file_list_memory.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"

// Thread-safe. Both functions throw as a table's resolver does.
namespace exactsplit {

// Resolves and pins the snapshot of the table that `input.paths` names. Returns nothing if it names none. Reads no
// footer of a file whose row count the table records. Throws kRefused for a table beside other paths, and for
// input.snapshot without a table.
std::optional<Inventory> find_table_inventory(const InputStorage& storage, const JobInput& input,
                                              FileListMemory& memory);

// Throws kRefused if `input.paths` names one of `files` that is in a table's directory, and the table's deletes or
// column mapping would change its rows, or if no snapshot has all of the named ones. A replay is not checked, because
// its files were accepted before the table's later commits. `memory` has the reservation of `files`.
void check_table_file_list(const InputStorage& storage, std::span<const InputFile> files, const JobInput& input,
                           FileListMemory& memory);

}  // namespace exactsplit
