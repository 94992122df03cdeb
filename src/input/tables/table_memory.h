#pragma once

#include <atomic>
#include <cstdint>

#include "input/inventory/file_list_memory.h"

namespace exactsplit {

// The memory of the threads that read one table's deleted rows, within the reservation of its file list. Thread-safe.
class TableMemory {
 public:
  // `memory` must outlive the object, and already holds `held_bytes`. A refusal also has room for `max_added_bytes`.
  TableMemory(FileListMemory& memory, uint64_t held_bytes, uint64_t max_added_bytes)
      : memory_(memory), size_bytes_(held_bytes), max_added_bytes_(max_added_bytes) {}

  // Call it before one use of memory grows or after it shrinks. It may later grow to `max_bytes`. Throws as
  // FileListMemory::reserve_bytes does.
  void resize_charge(uint64_t old_bytes, uint64_t new_bytes, uint64_t max_bytes = 0) {
    const uint64_t total_bytes = size_bytes_ += new_bytes - old_bytes;
    if (new_bytes > old_bytes) memory_.reserve_bytes(total_bytes, total_bytes + max_bytes + max_added_bytes_);
  }

 private:
  FileListMemory& memory_;
  std::atomic<uint64_t> size_bytes_;
  const uint64_t max_added_bytes_;
};

}  // namespace exactsplit
