#pragma once

#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Returns Inventory::column_order: the columns of the first Parquet object on S3, where merging matters most. Throws as
// FileReader does.
std::vector<std::string> read_column_order(const InputStorage& storage, const std::vector<InputFile>& files,
                                           const JobInput& input);

}  // namespace exactsplit
