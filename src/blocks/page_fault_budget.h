#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

namespace exactsplit {

// Decides which of a job's blocks stay in memory, although the disk has them too. On a virtual machine, the first touch
// of their pages can cost more than reading them in each of the job's passes. So the pages are faulted in ahead, and
// timed: by the calling thread while that is the cheaper choice, and otherwise by idle threads
// (journal/first-pass.md). It changes only time. Thread-safe.
class PageFaultBudget {
 public:
  static constexpr uint64_t kPageBytes = uint64_t{2} << 20;

  // Faults in a free page of kPageBytes, and returns the CPU seconds of that. Returns nothing instead if the memory
  // cache has many free pages, or no room for more.
  using PrefaultFunction = std::function<std::optional<double>()>;
  // Runs a task on a thread that has no other work, or never.
  using IdleRunner = std::function<void(std::function<void()>)>;

  // `run_when_idle` must not run a task after this object is destroyed.
  PageFaultBudget(PrefaultFunction prefault_page, IdleRunner run_when_idle);

  // Returns whether a block of `size_bytes` should stay in memory. `wait_seconds` is what the calling thread has waited
  // for storage since its previous block. `is_new` is false if the block may have been passed before.
  bool should_keep_block(uint64_t size_bytes, double wait_seconds, bool is_new);

 private:
  // Requires mutex_.
  [[nodiscard]] bool is_fault_cheaper() const;
  // Returns the result of the PrefaultFunction as a bool. Unlocks `lock` meanwhile.
  bool try_add_page(std::unique_lock<std::mutex>& lock);
  void add_idle_page();

  const PrefaultFunction prefault_page_;
  const IdleRunner run_when_idle_;
  std::mutex mutex_;
  // Moving averages.
  double page_seconds_ = 0;
  double wait_seconds_per_byte_ = 0;
  uint64_t prefaulted_bytes_ = 0;  // That no block has taken.
  uint64_t rejected_bytes_ = 0;    // Of the new blocks that are not in memory.
  uint64_t unprobed_bytes_ = 0;    // Of the blocks that were rejected since the latest page.
  bool has_idle_task_ = false;
};

}  // namespace exactsplit
