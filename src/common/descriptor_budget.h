#pragma once

#include <cstdint>

namespace exactsplit {

inline constexpr int64_t kMaxS3ConnectionCount = 256;

// The division of RLIMIT_NOFILE. The shares leave at least 7/16 of the limit, or 3,584 descriptors, for the store, the
// peers and short-lived reads. The two S3 clients use up to 3/16 of the limit.
struct DescriptorBudget {
  int64_t input_file_count = 0;  // Kept open between reads.
  int64_t temporary_file_count = 0;
  int64_t http_connection_count = 0;
  int64_t s3_connection_count = 0;  // Of each client. libcurl keeps three descriptors for each, also while it is idle.
};

// Divides the process's current limit. Thread-safe.
DescriptorBudget compute_descriptor_budget();

}  // namespace exactsplit
