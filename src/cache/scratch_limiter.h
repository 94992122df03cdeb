#pragma once

#include <condition_variable>
#include <mutex>

#include "cache/cache.h"

namespace exactsplit {

// Limits the large scratch buffers that exist at one time. Thread-safe. Must outlive its permits.
class ScratchLimiter {
 public:
  explicit ScratchLimiter(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Blocks until no other permit exists, or until `size_bytes` fit beside the others and `try_reserve` succeeds.
  // Destroying the last copy of the result releases the permit.
  std::shared_ptr<void> acquire_permit(uint64_t size_bytes,
                                       const std::function<std::optional<Reservation>()>& try_reserve);

 private:
  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  std::condition_variable released_;
  uint64_t used_bytes_ = 0;
};

}  // namespace exactsplit
