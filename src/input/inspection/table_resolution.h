#pragma once

#include <optional>
#include <string>

#include "common/io_task_runner.h"
#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "input/parquet/parquet_footer.h"
#include "input/tables/table_snapshot.h"

// What a table's inventory and the check of its named files share. Thread-safe. The functions throw as a table's
// resolver does.
namespace exactsplit {

// Returns a runner for requests to the storage of `uri`.
IoTaskRunner create_task_runner(const std::string& uri);

// As find_table_format, but returns nothing if access is denied: a policy need not cover the directories above the
// input.
std::optional<TableFormat> find_visible_table_format(const InputStorage& storage, const std::string& path);

// Returns whether the directory `root` is more than a resemblance of a table. It may be above a token's prefixes.
bool has_commits(const InputStorage& storage, const std::string& root, TableFormat format);

// Calls the resolver of `format`, a result of find_table_format. If a Delta table's directory also has Iceberg
// metadata, a selected version or id decides. Without one, it throws kRefused unless both have the same rows.
TableSnapshot resolve_snapshot(const InputStorage& storage, const std::string& uri, TableFormat format,
                               const SnapshotRequest& request, FileListMemory& memory);

uint64_t estimate_snapshot_memory(const TableSnapshot& snapshot);

// Returns a text that is equal for all paths to one file.
std::string identify_file(const std::string& uri);

ParquetFooter read_footer(const InputStorage& storage, const std::string& uri, const FileStatus& status);

}  // namespace exactsplit
