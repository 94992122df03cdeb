#include "cache/scratch_limiter.h"

namespace exactsplit {

std::shared_ptr<void> ScratchLimiter::acquire_permit(uint64_t size_bytes,
                                                     const std::function<std::optional<Reservation>()>& try_reserve) {
  std::optional<Reservation> reservation;
  std::unique_lock lock(mutex_);
  released_.wait(lock, [&] {
    if (used_bytes_ == 0) return true;
    if (used_bytes_ + size_bytes <= capacity_bytes_) reservation = try_reserve();
    return reservation.has_value();
  });
  used_bytes_ += size_bytes;
  lock.unlock();
  const auto release_permit = [this, size_bytes, reservation](void*) mutable {
    reservation.reset();
    const std::lock_guard release_lock(mutex_);
    used_bytes_ -= size_bytes;
    released_.notify_all();
  };
  return {nullptr, release_permit};
}

}  // namespace exactsplit
