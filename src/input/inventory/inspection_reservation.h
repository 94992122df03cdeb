#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace exactsplit {

// Returns the memory of one thread that inspects the file, without a Parquet footer.
uint64_t estimate_inspection_bytes(std::string_view uri, uint64_t size_bytes = UINT64_MAX);

// Reserves memory for the inspection of one CSV file by an inventory request, or for a large Parquet footer. No other
// budget covers those.
class InspectionReservation {
 public:
  // Waits, in order of arrival, until the process's reservations fit in get_io_thread_memory_limit() plus one task.
  // Those of files with a blocked system call do not count, and those of S3 objects count only for S3 objects.
  // A small `size_bytes` never waits, and one that can never fit waits until it is the first.
  InspectionReservation(std::string uri, uint64_t size_bytes);
  InspectionReservation(const InspectionReservation&) = delete;
  InspectionReservation& operator=(const InspectionReservation&) = delete;
  ~InspectionReservation();

 private:
  // Returns whether this reservation fits beside those that arrived earlier. Requires the queue's mutex.
  [[nodiscard]] bool fits_in_limit() const;

  std::string uri_;
  uint64_t size_bytes_;
};

}  // namespace exactsplit
