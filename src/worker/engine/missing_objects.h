#pragma once

#include <algorithm>
#include <mutex>
#include <set>
#include <string>

#include "store/content_object.h"
#include "worker/runtime/not_found_error.h"

namespace exactsplit {

// The manifests and inventories that one job has found missing, as during a restore. Thread-safe.
class MissingObjects {
 public:
  // Returns load(), and records the key of its MissingObjectError.
  auto run_load(const auto& load) {
    try {
      return load();
    } catch (const MissingObjectError& error) {
      const std::lock_guard lock(mutex_);
      keys_.insert(error.get_key());
      throw;
    }
  }

  [[nodiscard]] bool is_empty() {
    const std::lock_guard lock(mutex_);
    return keys_.empty();
  }

  // Returns whether `store` now has one of the objects. Blocks, and throws as the store does.
  bool is_any_restored(Store& store) {
    std::unique_lock lock(mutex_);
    const std::set<std::string> keys = keys_;
    lock.unlock();
    return std::ranges::any_of(keys,
                               [&](const std::string& key) { return get_content_object_size(store, key).has_value(); });
  }

 private:
  std::mutex mutex_;
  std::set<std::string> keys_;
};

}  // namespace exactsplit
