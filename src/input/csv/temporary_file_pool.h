#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

namespace exactsplit {

// An unlinked file in TMPDIR whose content can be computed again. Its user keeps the two times current.
struct TemporaryFile {
  using Clock = std::chrono::steady_clock;

  // Throws std::system_error.
  TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  int descriptor = -1;
  bool is_removed = false;               // From the pool, whose mutex guards it.
  std::atomic<uint64_t> size_bytes = 0;  // What it may occupy. Only the pool changes it.
  std::atomic<Clock::time_point> last_use_time = Clock::now();
  std::atomic<Clock::duration> write_duration = Clock::duration::zero();  // The cost of computing the content again.
};

// Owns the process's temporary files, and closes the least recently used to stay within the descriptor budget, the disk
// limit, and half of the space that TMPDIR has for them. Users hold weak pointers between uses. A file keeps its disk
// space while it is referenced, and until it has been idle for its write_duration, so that files that exceed the limit
// together do not displace each other in each read. The files never exceed a strict disk limit. Thread-safe.
class TemporaryFilePool {
 public:
  // The other data under the disk limit, which yields to files in use. Its functions may call evict_files.
  struct Sharer {
    std::function<uint64_t()> get_used_bytes;
    std::function<void()> evict_excess;
  };

  static TemporaryFilePool& get_instance();

  void set_disk_limit(uint64_t size_bytes) { disk_limit_ = size_bytes; }
  [[nodiscard]] uint64_t get_disk_limit() const { return disk_limit_; }
  // Otherwise the limit only closes idle files, and the sharer has all of it too. The default limit is not strict,
  // because it describes the cache directory at the worker's start, and not TMPDIR.
  void set_limit_strict(bool is_strict) { is_limit_strict_ = is_strict; }
  [[nodiscard]] bool is_limit_strict() const { return is_limit_strict_; }
  // No function of the previous sharer runs after this returns.
  void set_sharer(Sharer sharer);
  // Returns what the files take of the sharer's limit.
  [[nodiscard]] uint64_t get_charged_bytes() const { return is_limit_strict_ ? used_bytes_.load() : 0; }
  // Returns the part of that which evict_files can release.
  [[nodiscard]] uint64_t sum_evictable_bytes();

  // Throws std::system_error.
  std::shared_ptr<TemporaryFile> create_file();
  void remove_file(const std::shared_ptr<TemporaryFile>& file);

  // Lets `file` occupy `size_bytes`. Returns false if the files in use, and without `displaces_sharer` the sharer's
  // data, leave no room for that.
  [[nodiscard]] bool try_grow_file(TemporaryFile& file, uint64_t size_bytes, bool displaces_sharer);

  // Closes idle files as far as the disk limit lacks room for `other_bytes` beside them.
  void evict_files(uint64_t other_bytes = 0);

 private:
  std::atomic<uint64_t> used_bytes_ = 0;  // Of files_.
  std::mutex sharer_mutex_;               // Precedes the sharer's locks, which precede mutex_.
  Sharer sharer_;
  std::atomic<uint64_t> disk_limit_ = UINT64_MAX;
  std::atomic<bool> is_limit_strict_ = true;
  std::mutex mutex_;
  std::vector<std::shared_ptr<TemporaryFile>> files_;
};

}  // namespace exactsplit
