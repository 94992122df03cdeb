#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "common/range_set.h"

namespace exactsplit {

// Selects the columns of shards that a job bins from its input again, although the disk has or could take their blocks.
// These are the columns that decode faster than a typical disk supplies them, and then others until the actual disk
// keeps up with the rest (journal/first-search.md). It changes only time. Thread-safe.
class DiskBypass {
 public:
  using Seconds = std::chrono::duration<double>;

  // Where the bins of one shard and column are.
  struct Location {
    std::function<bool()> uses_disk;        // Its blocks are or would be on disk alone.
    std::function<bool()> would_spill;      // A new block would go to the disk alone, and only for this job.
    std::function<bool()> is_input_cached;  // Reading its rows needs no disk.
  };

  // Times one read of a shard's column, and passes the times to the methods below. Not thread-safe.
  class ColumnAccess {
   public:
    // Never bypasses the disk.
    ColumnAccess() = default;
    // `was_read` if this worker has read the shard's input in this job. The references must outlive this object.
    ColumnAccess(DiskBypass& bypass, RowRange shard, const std::string& column_name, bool was_read, Location location);

    [[nodiscard]] bool is_bypassed() const { return is_bypassed_; }

    // Returns the result of `function`, which finds or inserts a block.
    template <typename Function>
    auto time_block_access(Function function) {
      const Clock::time_point start_time = Clock::now();
      auto result = function();
      block_time_ += Clock::now() - start_time;
      return result;
    }

    // They enclose the binning of all rows of the shard.
    void start_input_read() { input_start_time_ = Clock::now(); }
    void finish_input_read();

    void finish_read();

   private:
    using Clock = std::chrono::steady_clock;

    DiskBypass* bypass_ = nullptr;
    RowRange shard_;
    const std::string* column_name_ = nullptr;
    Location location_;
    bool is_bypassed_ = false;
    Clock::duration block_time_{};
    Clock::time_point input_start_time_;
  };

  // `disk_thread_count` threads share the disk. With 0, only waits cause a bypass. The job's bins would take
  // `cache_share` of the memory cache.
  explicit DiskBypass(uint32_t disk_thread_count = 0, double cache_share = 0)
      : disk_thread_count_(disk_thread_count), cache_share_(cache_share) {}

  // Returns whether the column's blocks of `shard` are to be neither read nor written. A true result holds for the
  // whole job, and a false one until finish_read.
  bool should_bypass(RowRange shard, const std::string& column_name, const Location& location);

  // `block_time` is what finding and inserting the column's blocks took.
  void finish_read(RowRange shard, const std::string& column_name, Seconds block_time);

  // Call it with the `time` of binning all rows of `shard`, before their blocks are inserted. Returns whether they are
  // to be discarded, which should_bypass then repeats.
  bool record_input_read(RowRange shard, const std::string& column_name, Seconds time, const Location& location);

 private:
  // Requires mutex_.
  [[nodiscard]] Seconds estimate_input_time(RowRange shard) const {
    return input_time_ / input_row_count_ * shard.size();
  }

  // A job ignores waits of this total, so a short one never bypasses the disk.
  static constexpr Seconds kIgnoredWait{0.2};

  const uint32_t disk_thread_count_;
  const double cache_share_;
  std::mutex mutex_;
  double cheap_row_count_ = 0;  // Of the columns that decode faster than a typical disk supplies them.
  // Of the other columns. They begin with the typical cost of Snappy pages.
  double input_row_count_ = 1e6;
  Seconds input_time_{3e-3};
  Seconds credit_ = -kIgnoredWait;
  std::map<std::pair<RowRange, std::string>, bool> decisions_;
};

}  // namespace exactsplit
