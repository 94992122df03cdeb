#pragma once

#include <functional>
#include <span>

#include "input/io/file_reader.h"

namespace exactsplit {

class Cache;
class JobCache;

// Keeps fetched chunks of S3 objects in a worker's Cache, so that the inventory and the job after it share one fetch.
// They are evicted like a finished job's entries. Readers belong to no worker, so all of them use the latest
// ObjectChunkCache of the process. Thread-safe.
class ObjectChunkCache {
 public:
  using Fetcher = std::function<void(uint64_t offset, std::span<char> destination)>;

  // `cache` must outlive the object, whose destructor waits for running reads.
  explicit ObjectChunkCache(Cache& cache);
  ObjectChunkCache(const ObjectChunkCache&) = delete;
  ObjectChunkCache& operator=(const ObjectChunkCache&) = delete;
  ~ObjectChunkCache();

  // Fills `destination` with the reader's bytes from `offset` on, and calls `fetch` for those that are not cached. If
  // `keeps_chunks` and memory allows, it fetches whole chunks and caches them.
  static void read_range(const FileReader& reader, uint64_t offset, std::span<char> destination, bool keeps_chunks,
                         const Fetcher& fetch);

  // For other data of readers: calls `use` with the cache, if the process has one.
  static void use_cache(const std::function<void(JobCache&)>& use);

  // `key_name` must determine the bytes. find_bytes returns null if they are not cached.
  static void keep_bytes(const std::string& key_name, const std::shared_ptr<const Bytes>& bytes);
  static std::shared_ptr<const Bytes> find_bytes(const std::string& key_name);

 private:
  Cache& cache_;
};

}  // namespace exactsplit
