#include "common/descriptor_budget.h"

#include <unistd.h>

#include <algorithm>

namespace exactsplit {

DescriptorBudget compute_descriptor_budget() {
  constexpr int64_t kMaxTemporaryFileCount = 512;
  constexpr int64_t kMaxHttpConnectionCount = 4096;
  constexpr int64_t kOtherDescriptorCount = 8192;  // Includes both of the above, and the S3 connections.
  const int64_t limit = ::sysconf(_SC_OPEN_MAX);
  return {.input_file_count = std::max(limit / 4, limit - kOtherDescriptorCount),
          .temporary_file_count = std::min(limit / 16, kMaxTemporaryFileCount),
          .http_connection_count = std::min(limit / 4, kMaxHttpConnectionCount),
          .s3_connection_count = std::clamp<int64_t>(limit / 32, 1, kMaxS3ConnectionCount)};
}

}  // namespace exactsplit
