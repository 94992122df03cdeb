#pragma once

#include <optional>

#include "input/inventory/file_list_memory.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"
#include "input/tables/table_commit.h"

// Thread-safe. The functions throw as a table's resolver does.
namespace exactsplit {

// Returns whether the rows of `input` would depend on later commits, if its path is a table on S3. Performs no I/O.
bool may_select_current_s3_table(const JobInput& input);

// Returns the last commit in the table's directory `uri`.
// The name is empty if a Delta log has no commit, but perhaps a checkpoint.
std::optional<TableCommit> fetch_last_commit(const InputStorage& storage, const std::string& uri, TableFormat format);

// Resolves and pins the snapshot of the table that `input.paths` names, as it was at `last_commit`. Returns nothing if
// it names none. Reads a file's footer only if the table does not record its row count, or if it may have been imported
// into a partition. Throws kRefused for a table beside other paths, and for input.snapshot without a table.
std::optional<Inventory> find_table_inventory(const InputStorage& storage, const JobInput& input,
                                              const std::optional<TableCommit>& last_commit, FileListMemory& memory);

}  // namespace exactsplit
