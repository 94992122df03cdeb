#pragma once

#include <filesystem>

#include "common/range_set.h"
#include "input/synthetic/synthetic_table.h"

// Each function writes all columns of `rows` to one file, from which a job reads the values that `table` generates.
// Memory does not grow with the number of rows. They throw kInternal if the file cannot be written.
namespace exactsplit {

// Missing values are nulls. The model `loans` is uncompressed. The model `realistic` is stored as DataFrame libraries
// store data: with nullable columns, Snappy compression and statistics.
void write_synthetic_parquet(const SyntheticTable& table, RowRange rows, const std::filesystem::path& path);

// Numbers have the digits that identify them as float64. Missing values are empty.
void write_synthetic_csv(const SyntheticTable& table, RowRange rows, const std::filesystem::path& path);

}  // namespace exactsplit
