#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/range_set.h"
#include "model/policy.h"
#include "step/job_context.h"

// The strata of the rows that pass input.filter, in a job with treatment.strata. Call the functions after the
// validation step. They are thread-safe, and throw as Dataset's reads do.
namespace exactsplit {

// The class counts of the first kMaxStratumCount + 1 strata in byte order, which are exact under any merge order.
struct StrataSummary {
  uint32_t class_count = 0;
  std::map<std::string, ClassCounts> counts;

  [[nodiscard]] Bytes encode_summary() const;
  // Adds the result of encode_summary for other rows. Throws kInternal if it is malformed.
  void add_encoded_summary(ByteView encoded);
};

// Returns the encoded StrataSummary of `shard`, and leaves its rows' strata in the cache.
Bytes summarize_row_strata(const JobContext& context, RowRange shard);

// Returns each row's index in `texts`, the job's strata in byte order. A filtered row has any valid index.
std::vector<uint8_t> list_row_strata(const JobContext& context, RowRange shard, std::span<const std::string> texts);

}  // namespace exactsplit
