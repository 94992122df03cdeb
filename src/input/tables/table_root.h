#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "input/inventory/table_schema.h"
#include "input/io/input_storage.h"

namespace exactsplit {

bool is_iceberg_metadata_file(std::string_view name);

// Returns the table's directory if `path` is an Iceberg metadata file in its `metadata/`, and otherwise `path`.
// Performs no I/O.
std::string get_table_directory(const std::string& path);

// Returns the format, or Delta if there are two, if `path`, an entry of input.paths, is a table's directory or an
// Iceberg metadata file, on disk or S3. Such a path is not listed: a worker resolves it. Reads no file. Thread-safe.
// Throws kUnavailable for an I/O error.
std::optional<TableFormat> find_table_format(const InputStorage& storage, const std::string& path);

// Returns the directory of the commits of the table whose directory is `uri`. Performs no I/O.
std::string get_commit_directory(const std::string& uri, TableFormat format);

// The same as find_table_format for a path that is no URI.
std::optional<TableFormat> find_plain_table_format(const std::string& path);

}  // namespace exactsplit
