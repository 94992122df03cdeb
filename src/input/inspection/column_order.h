#pragma once

#include <span>

#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"

// Inventory::column_order has the columns of the first Parquet or synthetic file with rows. A local:// one counts only
// if there is no other. Before reader version 5, only objects on S3 count.
namespace exactsplit {

// Returns that file among the sorted `files`, or null.
const InputFile* find_ordering_file(std::span<const InputFile> files, uint32_t reader_version);

// Returns its columns, or none if there is no such file. Throws as FileReader does.
std::vector<std::string> read_column_order(const InputStorage& storage, std::span<const InputFile> files,
                                           uint32_t reader_version);

}  // namespace exactsplit
