#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace exactsplit {

inline constexpr size_t kMaxBatchedReadCount = 32;

struct FileRead {
  int descriptor = -1;
  uint64_t offset = 0;
  std::span<std::byte> output;
  bool is_complete = false;  // Whether `output` was filled.
};

// Performs at most kMaxBatchedReadCount `reads`, and returns once all have ended. Direct reads run at the
// same time and wake the caller once, where the kernel has asynchronous I/O (journal/prepared-pass.md). Does not throw.
void read_file_ranges(std::span<FileRead> reads);

}  // namespace exactsplit
