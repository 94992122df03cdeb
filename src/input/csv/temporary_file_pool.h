#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

namespace exactsplit {

// An unlinked file in TMPDIR whose content can be computed again. Its user keeps the atomic members current.
struct TemporaryFile {
  using Clock = std::chrono::steady_clock;

  // Throws std::system_error.
  TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  int descriptor = -1;
  std::atomic<uint64_t> size_bytes = 0;
  std::atomic<Clock::time_point> last_use_time = Clock::now();
  std::atomic<Clock::duration> write_duration = Clock::duration::zero();  // The cost of computing the content again.
};

// Owns the process's temporary files, and closes the least recently used to stay within the descriptor budget, the disk
// limit, and half of the space that TMPDIR has for them. Users hold weak pointers between uses. A file keeps its disk
// space while it is referenced, and until it has been idle for its write_duration, so that files that exceed the limit
// together are not computed again for each read. Thread-safe.
class TemporaryFilePool {
 public:
  static TemporaryFilePool& get_instance();

  void set_disk_limit(uint64_t size_bytes) { disk_limit_ = size_bytes; }

  // Throws std::system_error.
  std::shared_ptr<TemporaryFile> create_file();
  void remove_file(const std::shared_ptr<TemporaryFile>& file);

  // Call it while a file grows.
  void evict_files();

 private:
  std::atomic<uint64_t> disk_limit_ = UINT64_MAX;
  std::mutex mutex_;
  std::vector<std::shared_ptr<TemporaryFile>> files_;
};

}  // namespace exactsplit
