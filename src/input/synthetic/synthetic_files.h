#pragma once

#include <filesystem>

#include "common/range_set.h"
#include "input/synthetic/synthetic_loans.h"

// Each function writes all columns of `rows` to one file, from which a job reads the values that `loans` generates.
// Memory does not grow with the number of rows. They throw kInternal if the file cannot be written.
namespace exactsplit {

// Uncompressed, with float32 features and scores. Missing values are nulls.
void write_synthetic_parquet(const SyntheticLoans& loans, RowRange rows, const std::filesystem::path& path);

// Numbers have the digits that identify them as float64. Missing values are empty.
void write_synthetic_csv(const SyntheticLoans& loans, RowRange rows, const std::filesystem::path& path);

}  // namespace exactsplit
