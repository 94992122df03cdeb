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
// keeps up with the rest (journal/first-search.md). It changes only time, and has no clock. Thread-safe.
class DiskBypass {
 public:
  using Seconds = std::chrono::duration<double>;

  // `disk_thread_count` threads share the disk. With 0, only waits cause a bypass. The job's bins would take
  // `cache_share` of the memory cache.
  explicit DiskBypass(uint32_t disk_thread_count = 0, double cache_share = 0)
      : disk_thread_count_(disk_thread_count), cache_share_(cache_share) {}

  // Returns whether the column's blocks of `shard` are to be neither read nor written. A true result holds for the
  // whole job, and a false one until finish_read. `uses_disk` returns whether the blocks are or would be on disk, and
  // `is_input_cached` whether reading the rows needs no disk.
  bool should_bypass(RowRange shard, const std::string& column_name, const std::function<bool()>& uses_disk,
                     const std::function<bool()>& is_input_cached);

  // `block_time` is what finding and inserting the column's blocks took.
  void finish_read(RowRange shard, const std::string& column_name, Seconds block_time);

  // Call it with the `time` of binning all rows of `shard`, before their blocks are inserted. Returns whether they are
  // to be discarded, which should_bypass then repeats. The functions are as above.
  bool record_input_read(RowRange shard, const std::string& column_name, Seconds time,
                         const std::function<bool()>& uses_disk, const std::function<bool()>& is_input_cached);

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
