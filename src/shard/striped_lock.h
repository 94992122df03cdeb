#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <mutex>
#include <vector>

#include "common/hash.h"
#include "common/range_set.h"
#include "counting/bin_column.h"

namespace exactsplit {

// Lets several threads update every element of one per-row array at the same time. Thread-safe.
class StripedLock {
 public:
  explicit StripedLock(size_t row_count)
      : row_count_(row_count), mutexes_((row_count + kStripeRowCount - 1) / kStripeRowCount) {}

  [[nodiscard]] size_t get_stripe_count() const { return mutexes_.size(); }
  [[nodiscard]] Range get_stripe_rows(size_t index) const {
    return {index * kStripeRowCount, std::min((index + 1) * kStripeRowCount, row_count_)};
  }

  // Calls `visit` with the rows of each stripe, while it holds that stripe's lock.
  template <typename Visit>
  void visit_stripes(Visit visit) {
    // Concurrent calls start at different stripes, so they rarely wait for each other.
    const size_t first_index = static_cast<uint32_t>(mix_bits(++visit_count_));
    for (size_t offset = 0; offset < mutexes_.size(); ++offset) {
      const size_t index = (first_index + offset) % mutexes_.size();
      const std::scoped_lock lock(mutexes_[index]);
      visit(get_stripe_rows(index));
    }
  }

 private:
  static constexpr size_t kStripeRowCount = 16 * kChunkRowCount;

  size_t row_count_;
  std::vector<std::mutex> mutexes_;
  std::atomic<uint64_t> visit_count_ = 0;
};

}  // namespace exactsplit
