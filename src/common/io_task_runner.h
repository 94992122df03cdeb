#pragma once

#include <cstdint>
#include <thread>
#include <vector>

#include "common/task_runner.h"

namespace exactsplit {

// Appends a thread that runs `function`. Returns false if the process is at its thread limit.
bool try_start_thread(std::vector<std::jthread>& threads, const std::function<void()>& function);

// Derives from --memory-limit how much the additional threads of all IoTaskRunners may allocate together.
void limit_io_thread_memory(uint64_t memory_limit);
uint64_t get_io_thread_memory_limit();

// Runs tasks that mostly wait for the store, files or peers on temporary threads, outside the engine's thread pool.
class IoTaskRunner : public TaskRunner {
 public:
  static constexpr size_t kDefaultThreadCount = 16;

  // Each task allocates up to `task_bytes`. A thread beside the calling one starts only while those fit in the bound of
  // limit_io_thread_memory. Nothing waits for that memory, so blocked tasks cannot stall another runner. Tasks on a
  // file system can block indefinitely, so a quarter of the bound is only for runners with `is_remote`.
  explicit IoTaskRunner(size_t thread_count = kDefaultThreadCount, uint64_t task_bytes = 0, bool is_remote = false)
      : thread_count_(thread_count), task_bytes_(task_bytes), is_remote_(is_remote) {}

  // Starts no call after an exception, and rethrows that of the lowest index. Uses fewer threads at the process's
  // limit.
  void run_parallel(size_t count, const std::function<void(size_t)>& function) override;

  [[nodiscard]] size_t get_thread_count() const override { return thread_count_; }

 private:
  size_t thread_count_;
  uint64_t task_bytes_;
  bool is_remote_;
};

}  // namespace exactsplit
