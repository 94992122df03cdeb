#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>

#include "common/bytes.h"
#include "common/error.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// The entries that workers report to each other are JSON values, and take this times the following estimates.
inline constexpr uint64_t kReportedFileMemoryFactor = 2;

// These return the peak memory of building or decoding an inventory: for one file, for several, and for encoded ones.
uint64_t estimate_file_memory(std::string_view uri);
uint64_t estimate_any_file_memory(std::string_view uri);  // Whatever its format and storage.
uint64_t estimate_table_file_memory(std::string_view uri, const DeletedRows& deleted_rows);
uint64_t estimate_file_list_memory(std::span<const InputFile> files);
uint64_t estimate_encoded_file_list_memory(ByteView encoded_files);

// These return the part of such a peak that a job holds while it runs, and the part of that which counts as its state.
uint64_t compute_held_file_list_bytes(uint64_t peak_bytes);
uint64_t compute_file_list_state_bytes(uint64_t peak_bytes);
// Returns whether a worker whose cache has `cache_bytes` can build or decode the list.
bool can_hold_file_list(uint64_t cache_bytes, uint64_t peak_bytes);
// Names a --memory-limit for the list beside a job's state of `state_bytes`.
Error create_file_list_refusal(uint64_t peak_bytes, uint64_t state_bytes);

// The list fits in the worker's memory, but other work holds that memory.
struct FileListBusyError : Error {
  explicit FileListBusyError(uint64_t size_bytes);
};

// The reservation for building or decoding one file list. It grows without waiting, and an attempt that finds no room
// starts again from nothing, so lists cannot deadlock. Thread-safe.
class FileListMemory {
 public:
  // Returns null if there is no room.
  using Reserver = std::function<std::shared_ptr<void>(uint64_t size_bytes)>;

  // Has no limit.
  FileListMemory() = default;
  // `estimate_state_bytes` returns what a refusal adds for the job's state. The first attempt reserves `initial_bytes`.
  FileListMemory(
      uint64_t cache_bytes, Reserver reserver, std::function<uint64_t()> estimate_state_bytes = [] { return 0; },
      uint64_t initial_bytes = 0);

  // Reserves in `parent`, which must outlive it, beside the `held_bytes` of another list. It runs no attempts.
  FileListMemory(FileListMemory& parent, uint64_t held_bytes) : parent_(&parent), held_bytes_(held_bytes) {}

  // Raises the reservation to at least `size_bytes`. If that fails, the caller must allocate no more.
  [[nodiscard]] bool try_reserve(uint64_t size_bytes);
  // Throws create_file_list_refusal for `max_size_bytes` if `size_bytes` can never fit, or else FileListBusyError.
  [[noreturn]] void throw_shortage(uint64_t size_bytes, uint64_t max_size_bytes);
  // Calls the second method if the first one fails.
  void reserve_bytes(uint64_t size_bytes, uint64_t max_size_bytes = 0);

  // Calls `attempt` again after each FileListBusyError, once its size is reserved. Throws that error after `timeout`.
  void run_attempts(std::chrono::milliseconds timeout, const std::function<void()>& attempt);

  // Returns the greatest size that an attempt has waited for.
  [[nodiscard]] uint64_t get_awaited_bytes() const;

 private:
  FileListMemory* const parent_ = nullptr;
  const uint64_t held_bytes_ = 0;
  const uint64_t cache_bytes_ = 0;
  const Reserver reserver_;
  const std::function<uint64_t()> estimate_state_bytes_;
  mutable std::mutex mutex_;
  uint64_t awaited_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  std::shared_ptr<void> reservation_;
};

}  // namespace exactsplit
