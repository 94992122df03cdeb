#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/range_set.h"
#include "steps/job_context.h"

namespace exactsplit {

// The class of a row that input.filter removes.
inline constexpr uint8_t kFilteredRowClass = 255;

// One element for each row of a shard, in input order: 2 * treatment + label, or kFilteredRowClass.
using RowClasses = std::vector<uint8_t>;

// Returns the classes of the rows of `shard`, which the cache keeps across jobs. Call it after the validation step: an
// unknown label or treatment throws kRefused without the totals of the other shards. Thread-safe.
std::shared_ptr<const RowClasses> get_row_classes(const JobContext& context, RowRange shard);

}  // namespace exactsplit
