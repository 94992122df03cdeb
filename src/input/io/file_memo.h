#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <unordered_map>

#include "common/error.h"
#include "input/io/cache_generation.h"
#include "input/io/file_reader.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// The process's --memory-limit, which bounds the entries of each FileMemo.
inline std::atomic<uint64_t> file_memo_memory_limit = UINT64_MAX;

// Remembers a value that is computed from a file, for the file's latest version. Thread-safe.
template <typename Value>
class FileMemo {
 public:
  explicit FileMemo(size_t max_entry_count = 100'000) : max_entry_count_(max_entry_count) {}

  // Returns the value for the version in `status`. Concurrent callers wait for one call of `compute`, whose result may
  // depend only on the file and on `options_key`. If it refuses a remote file, it is called again with refetched bytes.
  // Its reads are added to `counters`, if that is set.
  Value find_or_compute(const std::string& uri, const FileStatus& status, const InputStorage& storage,
                        std::string_view options_key, const std::function<Value(const FileReader&)>& compute,
                        const std::shared_ptr<ReadCounters>& counters = {}) {
    const std::shared_ptr<Entry> entry =
        get_entry(fmt::format("{}\n{}\n{}", options_key, storage.data_directory.string(), uri));
    const std::lock_guard lock(entry->mutex);
    if (entry->version != status.version || entry->generation != get_cache_generation(uri)) {
      entry->version.reset();
      wait_for_next_timestamp(status.change_time);
      const std::unique_ptr<FileReader> reader = open_file(uri, status, storage);
      reader->set_counters(counters);
      const auto compute_value = [&] {
        entry->generation = get_cache_generation(uri);
        reader->run_with_version_check([&] { entry->value = compute(*reader); });
      };
      try {
        compute_value();
      } catch (const Error& error) {
        if (error.get_kind() != ErrorKind::kRefused || !reader->is_remote()) throw;
        compute_value();
      }
      entry->version = status.version;
    }
    return entry->value;
  }

 private:
  // For strings, that is about one entry for each file that a job can have, because a digest's miss reads a whole file.
  static constexpr uint64_t kLimitBytesPerEntry = uint64_t{std::is_same_v<Value, std::string> ? 8 : 64} << 10;

  struct Entry {
    std::mutex mutex;
    std::optional<std::string> version;
    uint32_t generation = 0;
    Value value;
  };

  // Two writes within one tick of the file system's clock have the same ctime, so a version identifies the content only
  // after that tick. A whole number of seconds indicates a file system with a resolution of 1 or 2 seconds.
  static void wait_for_next_timestamp(std::chrono::system_clock::time_point change_time) {
    using namespace std::chrono_literals;
    const auto resolution = change_time.time_since_epoch() % 1s == 0s ? 2020ms : 20ms;
    const auto age = std::chrono::system_clock::now() - change_time;
    if (std::chrono::abs(age) < resolution) std::this_thread::sleep_for(resolution - age);
  }

  std::shared_ptr<Entry> get_entry(const std::string& key) {
    const std::lock_guard lock(mutex_);
    if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
    if (entries_.size() >= std::min(max_entry_count_, file_memo_memory_limit / kLimitBytesPerEntry + 1)) {
      entries_.erase(entries_.find(*keys_by_age_.front()));
      keys_by_age_.pop_front();
    }
    const auto entry = entries_.emplace(key, std::make_shared<Entry>()).first;
    keys_by_age_.push_back(&entry->first);
    return entry->second;
  }

  const size_t max_entry_count_;
  std::mutex mutex_;
  std::unordered_map<std::string, std::shared_ptr<Entry>> entries_;
  std::deque<const std::string*> keys_by_age_;
};

}  // namespace exactsplit
