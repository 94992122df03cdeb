#include "input/io/object_chunk_cache.h"

#include <array>
#include <cstring>
#include <mutex>
#include <shared_mutex>

#include "cache/cache.h"
#include "common/error.h"
#include "input/io/cache_generation.h"

namespace exactsplit {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{4} << 20;

std::shared_mutex instance_mutex;
const ObjectChunkCache* instance = nullptr;

std::string identify_content(const FileReader& reader) {
  return fmt::format("{}\n{}\n{}", get_cache_generation(reader.get_uri()), reader.get_version(), reader.get_uri());
}

// Returns null if the chunk is not cached, and `keeps_chunk` is false or the cache has no room.
SharedBuffer load_chunk(JobCache& cache, const FileReader& reader, uint64_t chunk_offset, bool keeps_chunk,
                        const ObjectChunkCache::Fetcher& fetch) {
  const CacheKey key{fmt::format("object-chunk/{}\n{}", chunk_offset, identify_content(reader))};
  if (!keeps_chunk) return cache.contains_entry(key) ? cache.find_buffer(key) : nullptr;
  // Concurrent reads of a chunk share its request.
  static std::array<std::mutex, 4096> mutexes;
  const std::lock_guard lock(mutexes[std::hash<std::string>()(key.name) % mutexes.size()]);
  if (SharedBuffer chunk = cache.find_buffer(key)) return chunk;
  const uint64_t size = std::min(kChunkBytes, reader.get_size() - chunk_offset);
  // Buffers that another JobCache evicts are not spilled, so their job would compute them again for each read.
  if (!cache.can_keep_in_memory(size, /*evicts_running_jobs=*/false)) return nullptr;
  std::optional<Reservation> reservation = cache.try_reserve(size);
  if (!reservation) return nullptr;
  Buffer buffer = cache.allocate_buffer(size);
  fetch(chunk_offset, buffer.get_span<char>());
  reservation.reset();
  return cache.insert_buffer(key, std::move(buffer), SpillPolicy::kNever);
}

}  // namespace

ObjectChunkCache::ObjectChunkCache(Cache& cache) : cache_(cache) {
  const std::lock_guard lock(instance_mutex);
  instance = this;
}

ObjectChunkCache::~ObjectChunkCache() {
  const std::lock_guard lock(instance_mutex);
  if (instance == this) instance = nullptr;
}

void ObjectChunkCache::use_cache(const std::function<void(JobCache&)>& use) {
  const std::shared_lock lock(instance_mutex);
  if (instance == nullptr) return;
  JobCache cache(instance->cache_);
  use(cache);
}

void ObjectChunkCache::keep_bytes(const std::string& key_name, const std::shared_ptr<const Bytes>& bytes) {
  const auto get_bytes = [&] { return SizedObject<const Bytes>{bytes, bytes->capacity()}; };
  use_cache([&](JobCache& cache) {
    if (cache.can_keep_in_memory(bytes->capacity())) cache.find_or_create_object<const Bytes>({key_name}, get_bytes);
  });
}

std::shared_ptr<const Bytes> ObjectChunkCache::find_bytes(const std::string& key_name) {
  std::shared_ptr<const Bytes> bytes;
  use_cache([&](JobCache& cache) { bytes = cache.find_object<const Bytes>({key_name}); });
  return bytes;
}

void ObjectChunkCache::read_range(const FileReader& reader, uint64_t offset, std::span<char> destination,
                                  bool keeps_chunks, const Fetcher& fetch) {
  if (const std::shared_lock lock(instance_mutex); instance != nullptr) {
    JobCache cache(instance->cache_);
    while (!destination.empty()) {
      const uint64_t skipped_size = offset % kChunkBytes;
      const SharedBuffer chunk = load_chunk(cache, reader, offset - skipped_size, keeps_chunks, fetch);
      if (!chunk) break;
      const size_t size = std::min(destination.size(), chunk->size() - skipped_size);
      std::memcpy(destination.data(), chunk->data() + skipped_size, size);
      offset += size;
      destination = destination.subspan(size);
    }
  }
  if (!destination.empty()) fetch(offset, destination);
}

}  // namespace exactsplit
