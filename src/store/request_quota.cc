#include "store/request_quota.h"

#include <charconv>
#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "common/error.h"

namespace exactsplit {
namespace {

std::string_view get_rate_text() {
  const char* const variable = std::getenv("EXACTSPLIT_S3_REQUEST_RATE");
  return variable != nullptr ? variable : "";
}

}  // namespace

std::shared_ptr<void> RequestQuota::divide_rate(size_t worker_count) {
  const std::lock_guard lock(mutex_);
  return {nullptr, [self = shared_from_this(), entry = worker_counts_.insert(worker_count)](void*) {
            const std::lock_guard erasure_lock(self->mutex_);
            self->worker_counts_.erase(entry);
          }};
}

double RequestQuota::get_own_rate() const {
  const std::lock_guard lock(mutex_);
  return total_rate_ / static_cast<double>(*worker_counts_.rbegin());
}

bool has_configured_request_rate() { return !get_rate_text().empty(); }

double get_configured_request_rate() {
  // With RequestPacer's bursts, no second exceeds the 5,500 GET requests that Amazon S3 allows a prefix.
  constexpr double kDefaultRate = 5000;
  const std::string_view text = get_rate_text();
  if (text.empty()) return kDefaultRate;
  uint32_t rate = 0;
  if (std::from_chars(text.begin(), text.end(), rate).ptr != text.end() || rate == 0) {
    throw_refused("invalid EXACTSPLIT_S3_REQUEST_RATE={:?}: expected the cluster's requests a second, from 1 to {}",
                  text, UINT32_MAX);
  }
  return rate;
}

}  // namespace exactsplit
