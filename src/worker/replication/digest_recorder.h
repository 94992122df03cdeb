#pragma once

#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "input/io/input_storage.h"
#include "worker/inventory/inspection_requests.h"
#include "worker/inventory/inspection_transport.h"

namespace exactsplit {

class Store;

// Stores the content digests of local:// files that are pinned to their one copy, so that any file with the same bytes
// can replace that. It is the process's RecordedDigestFinder. Thread-safe.
class DigestRecorder {
 public:
  // `store` must outlive the object.
  DigestRecorder(Store& store, InputStorage storage, uint64_t cache_bytes);
  ~DigestRecorder();

  // Adds the route of RecordDigestsRequest. The recorder must outlive the serving of requests.
  void add_routes(HttpServer& server, const FileListMemoryFactory& create_memory,
                  std::chrono::milliseconds stall_timeout);

 private:
  // Throws kUnavailable if the store is.
  std::optional<std::string> find_digest(const std::string& uri, const std::string& version);
  // Empties the cache if the store has lost an object that may describe one of `files`, as in a restore. Throws
  // kUnavailable if the store is.
  void validate_cache(const std::vector<PinnedVersion>& files);
  void clear_cache();  // Requires cache_mutex_.
  // Skips files that have changed or cannot be read. Throws kUnavailable if the store is.
  void record_digests(const std::vector<PinnedVersion>& files, const std::stop_token& stop_token);
  void enqueue_files(const std::vector<PinnedVersion>& files);
  void process_queue(const std::stop_token& stop_token);

  Store& store_;
  const InputStorage storage_;
  const uint64_t cache_bytes_;

  std::mutex cache_mutex_;  // Guards the next three members. Not held during I/O.
  std::map<std::string, std::string> digests_;
  std::set<std::string> loaded_keys_;
  std::map<std::string, std::chrono::steady_clock::time_point> listing_times_;  // By key prefix.

  std::mutex queue_mutex_;  // Guards the members below.
  std::condition_variable_any queue_condition_;
  std::map<std::string, PinnedVersion> queued_files_;  // By URI.
  std::jthread thread_;
};

}  // namespace exactsplit
