#pragma once

#include <string>
#include <vector>

#include "common/task_runner.h"
#include "input/cells/column_values.h"
#include "input/inventory/input_file.h"
#include "input/inventory/inventory.h"
#include "input/io/file_reader.h"
#include "input/io/input_storage.h"
#include "model/job.h"

namespace exactsplit {

// All functions are thread-safe. They throw kRefused, naming the file, for invalid content or a file that changes
// meanwhile, and kUnavailable if this process cannot reach the file.

// How a local:// file is pinned.
enum class LocalPin : uint8_t {
  kCopy,     // By compute_copy_version. Another copy can replace it once its holder has recorded its digest.
  kContent,  // By compute_content_digest, which reads all of it.
};

// Returns how local:// files are pinned unless select_files_to_hash names them.
LocalPin get_default_pin(const JobInput& input);

// As inspect_file for an S3 object, but returns nothing instead of indexing CSV, and so needs no memory for a block.
std::optional<InputFile> try_inspect_parquet_object(const InputStorage& storage, const std::string& uri,
                                                    const CsvOptions& csv_options);

// Reads a Parquet footer or indexes a whole CSV file. The process remembers the result by version, so that a repeated
// call costs one stat or HEAD request.
InputFile inspect_file(const std::string& uri, const CsvOptions& csv_options, const InputStorage& storage,
                       TaskRunner& task_runner, LocalPin pin = LocalPin::kContent);

// The same for a file with a listed `status`. A plain path must still have it: see check_same_version. A Parquet object
// needs no HEAD request.
InputFile inspect_listed_file(const InputStorage& storage, const std::string& uri, const FileStatus& status,
                              const CsvOptions& csv_options, TaskRunner& task_runner);

// Calls inspect_file for each of `uris` in parallel, and returns the results in the same order.
std::vector<InputFile> inspect_files(const std::vector<std::string>& uris, const CsvOptions& csv_options,
                                     const InputStorage& storage, TaskRunner& task_runner, LocalPin pin);

// Lists, inspects and assembles input.paths in this process alone.
Inventory build_inventory(const JobInput& input, const InputStorage& storage, TaskRunner& task_runner);

// Returns the file's columns in order, then its partition columns. `reader` is null for a synthetic:// URI.
std::vector<ColumnDescription> describe_columns(const std::string& uri, const CsvOptions& csv_options,
                                                const FileReader* reader);

}  // namespace exactsplit
