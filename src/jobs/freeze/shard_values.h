#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cache/buffer.h"
#include "quantile/value_reader.h"
#include "step/job_context.h"

// Reads one column of one shard for freezing. All functions are thread-safe, and throw as Dataset's reads do.
namespace exactsplit {

// Passes the values of `rows`, which lie in `shard`, to `consume` in row order. Those of rows that input.filter removes
// are NaN.
void read_kept_values(const JobContext& context, const std::string& column_name, RowRange shard, RowRange rows,
                      const ValueConsumer& consume);

// Returns a value buffer with those values for all of `shard`: float32 unless the input yields a float64 batch.
Buffer read_shard_values(const JobContext& context, const std::string& column_name, RowRange shard);

NumericValueSpan view_values(const Buffer& value_buffer);

// Returns the distinct non-empty texts of the rows that input.filter keeps, in no particular order. Of more than
// kMaxEdgeCount, it returns only kMaxEdgeCount + 1.
// Calls `report_size` as the set grows.
std::vector<std::string> read_shard_categories(
    const JobContext& context, const std::string& column_name, RowRange shard,
    const std::function<void(uint64_t count, uint64_t text_bytes)>& report_size);

}  // namespace exactsplit
