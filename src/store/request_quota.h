#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <set>

namespace exactsplit {

// One worker's part of the requests a second that a whole cluster may send to a bucket. Thread-safe.
class RequestQuota : public std::enable_shared_from_this<RequestQuota> {
 public:
  explicit RequestQuota(double total_rate) : total_rate_(total_rate) {}

  // Declares that `worker_count` workers send requests, until the result is destroyed. The greatest count applies.
  [[nodiscard]] std::shared_ptr<void> divide_rate(size_t worker_count);

  [[nodiscard]] double get_own_rate() const;

 private:
  const double total_rate_;
  mutable std::mutex mutex_;
  std::multiset<size_t> worker_counts_ = {1};
};

// Returns whether EXACTSPLIT_S3_REQUEST_RATE is set.
bool has_configured_request_rate();

// Returns EXACTSPLIT_S3_REQUEST_RATE, or its default. Throws kRefused unless it is a positive integer.
double get_configured_request_rate();

}  // namespace exactsplit
