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
// together do not displace each other in each read. The files never exceed the disk limit. Thread-safe.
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
  // No function of the previous sharer runs after this returns.
  void set_sharer(Sharer sharer);
  [[nodiscard]] uint64_t get_used_bytes() const { return used_bytes_; }

  // Throws std::system_error.
  std::shared_ptr<TemporaryFile> create_file();
  void remove_file(const std::shared_ptr<TemporaryFile>& file);

  // Lets `file` occupy `size_bytes`. Returns false if the files in use leave no room for that.
  [[nodiscard]] bool try_grow_file(TemporaryFile& file, uint64_t size_bytes);

  // Closes idle files as far as the disk limit lacks room for `other_bytes` beside them.
  void evict_files(uint64_t other_bytes = 0);

 private:
  std::atomic<uint64_t> used_bytes_ = 0;  // Of files_.
  std::mutex sharer_mutex_;               // Precedes the sharer's locks, which precede mutex_.
  Sharer sharer_;
  std::atomic<uint64_t> disk_limit_ = UINT64_MAX;
  std::mutex mutex_;
  std::vector<std::shared_ptr<TemporaryFile>> files_;
};

}  // namespace exactsplit
