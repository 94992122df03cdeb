#include "input/inventory/inspection_reservation.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "common/io_task_runner.h"
#include "input/inventory/csv_limits.h"
#include "input/io/file_operation.h"
#include "input/paths/file_uri.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxUnreservedBytes = uint64_t{1} << 20;
constexpr std::chrono::seconds kBlockedCallTimeout{3};
constexpr std::chrono::milliseconds kBlockedCallCheckInterval{250};

struct ReservationQueue {
  std::mutex mutex;
  std::condition_variable release_condition;
  std::vector<const InspectionReservation*> reservations;  // Both granted and waiting ones, in order of arrival.
};

ReservationQueue& get_queue() {
  static auto* const queue = new ReservationQueue;  // Blocked threads may outlive static objects.
  return *queue;
}

}  // namespace

uint64_t estimate_inspection_bytes(std::string_view uri, uint64_t size_bytes) {
  if (uri.ends_with(".parquet")) return 0;
  constexpr uint64_t kCopyCount = 4;
  constexpr uint64_t kCompressionRatio = 8;
  constexpr uint64_t kRequestBytes = uint64_t{128} << 10;
  constexpr uint64_t kDecoderBytes = uint64_t{1} << 20;
  const uint64_t copy_bytes = kCopyCount * std::min(size_bytes, kMaxCsvTaskBytes);
  const bool is_plain = uri.ends_with(".csv") || uri.ends_with(".tsv");
  return std::min(kMaxCsvTaskBytes,
                  is_plain ? kRequestBytes + copy_bytes : kDecoderBytes + kCompressionRatio * copy_bytes);
}

InspectionReservation::InspectionReservation(std::string uri, uint64_t size_bytes)
    : uri_(std::move(uri)), size_bytes_(size_bytes) {
  if (size_bytes_ <= kMaxUnreservedBytes) return;
  ReservationQueue& queue = get_queue();
  std::unique_lock lock(queue.mutex);
  queue.reservations.push_back(this);
  while (!fits_in_limit()) queue.release_condition.wait_for(lock, kBlockedCallCheckInterval);
}

InspectionReservation::~InspectionReservation() {
  ReservationQueue& queue = get_queue();
  const std::scoped_lock lock(queue.mutex);
  if (std::erase(queue.reservations, this) != 0) queue.release_condition.notify_all();
}

bool InspectionReservation::fits_in_limit() const {
  const std::vector<std::string> blocked_uris = list_blocked_uris(kBlockedCallTimeout);
  uint64_t earlier_bytes = 0;
  for (const InspectionReservation* reservation : get_queue().reservations) {
    if (reservation == this) break;
    // An S3 request can wait until its timeout without a blocked system call.
    if (reservation->uri_.starts_with(kS3Scheme) && !uri_.starts_with(kS3Scheme)) continue;
    if (!std::ranges::binary_search(blocked_uris, reservation->uri_)) earlier_bytes += reservation->size_bytes_;
  }
  const uint64_t total_bytes = earlier_bytes + size_bytes_;
  return earlier_bytes == 0 || total_bytes <= kMaxCsvTaskBytes ||
         total_bytes - kMaxCsvTaskBytes <= get_io_thread_memory_limit();
}

}  // namespace exactsplit
