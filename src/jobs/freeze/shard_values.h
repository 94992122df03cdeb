#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "cache/buffer.h"
#include "step/job_context.h"

// Reads one column of one shard for freezing. All functions are thread-safe, and throw as Dataset's reads do.
namespace exactsplit {

// NaN is a missing value.
using NumericValueSpan = std::variant<std::span<const float>, std::span<const double>>;

// Returns a value buffer with the value of every row of `shard`: float32 unless the input yields a float64 batch.
Buffer read_shard_values(const JobContext& context, const std::string& column_name, RowRange shard);

// Returns a value buffer with a copy of `values`.
Buffer copy_values(JobCache& cache, NumericValueSpan values);

NumericValueSpan view_values(const Buffer& value_buffer);

// Replaces the values of the rows that input.filter removes with NaN.
void mask_filtered_rows(const JobContext& context, RowRange shard, Buffer& value_buffer);

// Returns the distinct non-empty texts of the rows that input.filter keeps, in no particular order.
std::vector<std::string> read_shard_categories(const JobContext& context, const std::string& column_name,
                                               RowRange shard);

}  // namespace exactsplit
