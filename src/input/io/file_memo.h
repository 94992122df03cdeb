#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <unordered_map>

#include "common/error.h"
#include "common/hash.h"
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
  // For digests and checksums, that is about one entry for each file that a job can have, because each open needs one.
  static constexpr uint64_t kLimitBytesPerEntry =
      uint64_t{std::is_same_v<Value, std::string> || std::is_integral_v<Value> ? 8 : 64} << 10;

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

  struct Shard {
    std::mutex mutex;
    std::unordered_map<std::string, std::shared_ptr<Entry>> entries;
    std::deque<const std::string*> keys_by_age;
  };

  std::shared_ptr<Entry> get_entry(std::string key) {
    constexpr size_t kMinShardEntryCount = 1024;
    const size_t max_entry_count = std::min(max_entry_count_, file_memo_memory_limit / kLimitBytesPerEntry + 1);
    const size_t shard_count = std::clamp<size_t>(max_entry_count / kMinShardEntryCount, 1, shards_.size());
    auto& [mutex, entries, keys_by_age] = shards_[compute_checksum(key) % shard_count];
    typename decltype(Shard::entries)::node_type evicted;  // Is freed after the lock.
    const std::lock_guard lock(mutex);
    if (const auto found = entries.find(key); found != entries.end()) return found->second;
    if (entries.size() >= max_entry_count / shard_count) {
      evicted = entries.extract(*keys_by_age.front());
      keys_by_age.pop_front();
    }
    const auto entry = entries.emplace(std::move(key), std::make_shared<Entry>()).first;
    keys_by_age.push_back(&entry->first);
    return entry->second;
  }

  const size_t max_entry_count_;
  std::array<Shard, 64> shards_;
};

}  // namespace exactsplit
