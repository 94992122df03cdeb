#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "cache/cache.h"
#include "common/lazy_array.h"
#include "input/inventory/pinned_files.h"

namespace exactsplit {

// One object for each pinned file, such as its parsed footer, in the worker's cache. `Object` has the method
// estimate_memory_bytes(). Thread-safe.
template <typename Object>
class FileObjectCache {
 public:
  using Loader = std::function<Object(const InputFile&, const FileReader&)>;

  // Returns the object of a file index if it is cached in another way, or else null.
  using Finder = std::function<std::shared_ptr<const Object>(size_t)>;

  // `files` and `cache` must outlive the object.
  FileObjectCache(std::string_view type_name, PinnedFiles& files, JobCache& cache, Loader load, Finder find = {})
      : key_prefix_(fmt::format("{}/", type_name)),
        files_(files),
        cache_(cache),
        load_(std::move(load)),
        find_(std::move(find)),
        slots_(files.get_inventory().files.size()) {}

  std::shared_ptr<const Object> get_object(size_t file_index) {
    std::shared_ptr<const Object> object = find_ ? find_(file_index) : nullptr;
    if (object) return object;
    Slot& slot = slots_[file_index];
    const std::lock_guard lock(slot.mutex);
    object = slot.object.lock();
    if (object) return object;
    const CacheKey key{key_prefix_ + files_.get_identity(file_index)};
    object = cache_.find_or_create_object<const Object>(key, [&] { return load_object(file_index); });
    slot.object = object;
    return object;
  }

 private:
  // Avoids the cache's lock, which would be taken for every column of every file, without preventing eviction.
  struct Slot {
    std::mutex mutex;
    std::weak_ptr<const Object> object;
  };

  SizedObject<const Object> load_object(size_t file_index) {
    std::shared_ptr<const Object> object;
    files_.read_file(file_index, [&](const FileReader& reader) {
      object = std::make_shared<Object>(load_(files_.get_inventory().files[file_index], reader));
    });
    return {object, object->estimate_memory_bytes()};
  }

  std::string key_prefix_;
  PinnedFiles& files_;
  JobCache& cache_;
  Loader load_;
  Finder find_;
  LazyArray<Slot> slots_;
};

}  // namespace exactsplit
