#include "store/monitored_store.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "common/hash.h"
#include "common/io_task_runner.h"

namespace exactsplit {
namespace {

enum class Operation { kLookup, kRead, kList, kPut };

// Returns the directory of `key`, with "self-check" for each segment that is an id or a digest.
std::string get_probe_directory(const std::string& key) {
  std::string directory;
  for (size_t begin = 0, end = key.find('/'); end != std::string::npos; begin = end + 1, end = key.find('/', begin)) {
    const std::string segment = key.substr(begin, end + 1 - begin);
    directory += segment.find_first_of("0123456789") == std::string::npos ? segment : "self-check/";
  }
  return directory;
}

class MonitoredStore final : public Store {
  using FailedCall = std::pair<Operation, std::string>;  // With the result of get_probe_directory.

  auto monitor_call(Operation operation, const std::string& key, const auto& call) {
    try {
      return call();
    } catch (const Error& error) {
      const std::vector<std::string>& prefixes = operation == Operation::kPut ? prefixes_.puts : prefixes_.reads;
      if (error.get_kind() == ErrorKind::kUnavailable &&
          std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); })) {
        const std::scoped_lock lock(mutex_);
        failed_calls_.emplace(operation, get_probe_directory(key));
      }
      throw;
    }
  }

 public:
  MonitoredStore(std::unique_ptr<Store> store, MonitoredPrefixes prefixes)
      : store_(std::move(store)), prefixes_(std::move(prefixes)) {}

  bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) override {
    return monitor_call(Operation::kPut, key, [&] { return store_->put_encoded_object(key, object, mode); });
  }
  bool put_without_barrier(const std::string& key, ByteView bytes) override {
    return monitor_call(Operation::kPut, key, [&] { return store_->put_without_barrier(key, bytes); });
  }
  bool put_unconfirmed(const std::string& key, ByteView object) override {
    return monitor_call(Operation::kPut, key, [&] { return store_->put_unconfirmed(key, object); });
  }
  bool try_put_content(const std::string& key, ByteView object) override {
    return monitor_call(Operation::kPut, key, [&] { return store_->try_put_content(key, object); });
  }
  void confirm_puts() override { store_->confirm_puts(); }
  std::optional<Bytes> get(const std::string& key) override {
    return monitor_call(Operation::kRead, key, [&] { return store_->get(key); });
  }
  std::optional<Bytes> get_without_barrier(const std::string& key) override {
    return monitor_call(Operation::kRead, key, [&] { return store_->get_without_barrier(key); });
  }
  std::optional<EncodedObject> open_encoded_object(const std::string& key, ReadBarrier barrier) override {
    auto object = monitor_call(Operation::kLookup, key, [&] { return store_->open_encoded_object(key, barrier); });
    if (!object) return std::nullopt;
    object->read_range = [this, key, read_range = object->read_range](uint64_t offset, std::span<char> destination) {
      return monitor_call(Operation::kRead, key, [&] { return read_range(offset, destination); });
    };
    return object;
  }
  std::optional<uint64_t> get_size(const std::string& key) override {
    return monitor_call(Operation::kLookup, key, [&] { return store_->get_size(key); });
  }
  bool probe_object(const std::string& key) override {
    return monitor_call(Operation::kLookup, key, [&] { return store_->probe_object(key); });
  }
  std::optional<Bytes> probe_small_object(const std::string& key, uint64_t max_size) override {
    return monitor_call(Operation::kRead, key, [&] { return store_->probe_small_object(key, max_size); });
  }
  std::vector<StoreEntry> list(const std::string& prefix) override {
    return monitor_call(Operation::kList, prefix, [&] { return store_->list(prefix); });
  }
  std::vector<StoreEntry> probe_prefix(const std::string& prefix) override {
    return monitor_call(Operation::kList, prefix, [&] { return store_->probe_prefix(prefix); });
  }
  void visit_entries(const std::string& prefix, bool is_probe, const EntryVisitor& visit_entry) override {
    monitor_call(Operation::kList, prefix, [&] { store_->visit_entries(prefix, is_probe, visit_entry); });
  }
  void visit_entries_after(const std::string& prefix, const std::string& start_key,
                           const EntryVisitor& visit_entry) override {
    monitor_call(Operation::kList, prefix, [&] { store_->visit_entries_after(prefix, start_key, visit_entry); });
  }
  std::string fetch_copy_id() override { return store_->fetch_copy_id(); }
  void overwrite(const std::string& key, ByteView bytes) override { store_->overwrite(key, bytes); }
  void remove(const std::string& key) override { store_->remove(key); }
  void remove_empty_directories(const std::string& prefix) override { store_->remove_empty_directories(prefix); }
  void check_put_if_absent() override { store_->check_put_if_absent(); }
  void check_readable() override { store_->check_readable(); }
  [[nodiscard]] uint32_t get_backoff_factor() const override { return store_->get_backoff_factor(); }

  void check_failed_calls() override {
    std::unique_lock lock(mutex_);
    const std::vector calls(failed_calls_.begin(), failed_calls_.end());
    // A failed put may take effect, so the attempts share a key.
    if (probe_name_.empty()) probe_name_ = "self-check-" + encode_hex(generate_random_bytes(8));
    const std::string probe_name = probe_name_;
    lock.unlock();
    IoTaskRunner().run_parallel(calls.size(), [&](size_t index) {
      const auto& [operation, directory] = calls[index];
      run_probe(operation, directory + probe_name);
      const std::scoped_lock erase_lock(mutex_);
      failed_calls_.erase(calls[index]);
    });
    lock.lock();
    probe_name_.clear();
  }

 private:
  void run_probe(Operation operation, const std::string& key) {
    switch (operation) {
      case Operation::kLookup:
        std::ignore = store_->probe_object(key);
        break;
      case Operation::kRead:
        std::ignore = store_->get_without_barrier(key);
        break;
      case Operation::kList:
        std::ignore = store_->probe_prefix(key);
        break;
      case Operation::kPut:
        store_->put_without_barrier(key, "");
        try {
          store_->remove(key);
        } catch (const Error&) {
          return;  // A job needs no permission to remove these objects.
        }
    }
  }

  const std::unique_ptr<Store> store_;
  const MonitoredPrefixes prefixes_;
  std::mutex mutex_;
  std::set<FailedCall> failed_calls_;
  std::string probe_name_;
};

}  // namespace

std::unique_ptr<Store> monitor_store(std::unique_ptr<Store> store, MonitoredPrefixes prefixes) {
  return std::make_unique<MonitoredStore>(std::move(store), std::move(prefixes));
}

}  // namespace exactsplit
