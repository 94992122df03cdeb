#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/worker_identity.h"
#include "model/manifest_encoding.h"
#include "net/http/http_server.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/lru_cache.h"

namespace exactsplit {

class ObjectTransfer;
class Store;

// Returns a relay key for the object at `store_key` that only content with `checksum` satisfies. Use it for keys that
// do not determine their content.
std::string append_checksum(const std::string& store_key, uint64_t checksum);

// Throws NotFoundError.
[[noreturn]] void throw_manifest_not_found(const std::string& digest);

// Distributes immutable store objects down a tree of workers, so that a cluster reads each from the store about once.
// A worker streams an object to its downstream workers while it still receives it. Thread-safe.
class ObjectRelay {
 public:
  // `store` must outlive the relay. `cache_bytes` bounds the cached objects, and separately the decoded manifests.
  ObjectRelay(Store& store, PeerClient peer_client, uint64_t cache_bytes, uint64_t memory_limit = UINT64_MAX);

  // Adds the route from which downstream workers fetch. The relay must outlive the serving of requests.
  void add_routes(HttpServer& server);

  // Returns the object from the cache, else from `upstream`, else from the store, or null if the store lacks it.
  // Concurrent calls for one key share a transfer. Throws kUnavailable only if the store fails.
  std::shared_ptr<const Bytes> fetch_object(const std::string& key, const std::optional<WorkerIdentity>& upstream);

  // Calls `decode` with the object, unless the store lacks it. If that throws, the bytes leave the cache, and those of
  // the store get one more attempt. Its error becomes kInternal and names `key`.
  void decode_object(const std::string& key, const std::optional<WorkerIdentity>& upstream,
                     const std::function<void(const Bytes&)>& decode);

  // Caches an object that is durable in the store, for this worker and its downstream workers.
  void cache_object(const std::string& key, Bytes bytes);

  void evict_object(const std::string& key) { objects_.erase(key); }
  // Evicts a manifest or an inventory that is too large for `cache_bytes`, unless a job or request uses it. Nothing
  // reserves its memory.
  void evict_unused_objects();

  // Throws kRefused, with the cause kMemoryLimit, if `stored_size` is too large for `memory_limit`.
  void check_manifest_size(const std::string& digest, uint64_t stored_size) const;

  // Returns the stored manifest, decoded once for all jobs. Throws kRefused if the store lacks it, or if it is too
  // large for `memory_limit`. With kWithoutEdges, the result may be either.
  std::shared_ptr<const Manifest> load_manifest(const std::string& digest,
                                                const std::optional<WorkerIdentity>& upstream,
                                                ManifestContent content = ManifestContent::kComplete);
  bool is_decoding_manifest() { return !std::unique_lock(decode_mutex_, std::try_to_lock); }
  bool has_decoded_manifest(const std::string& digest) { return manifests_.find(get_manifest_key(digest)) != nullptr; }

 private:
  std::shared_ptr<const Bytes> read_from_store(const std::string& key);
  std::shared_ptr<const Manifest> decode_complete_manifest(const std::string& digest, const Bytes& bytes);
  // Returns null if the upstream worker fails.
  std::shared_ptr<const Bytes> download_object(const std::string& key, const WorkerIdentity& upstream,
                                               ObjectTransfer& transfer);
  std::shared_ptr<const Bytes> run_transfer(const std::string& key, const std::optional<WorkerIdentity>& upstream,
                                            ObjectTransfer& transfer);
  // Returns this worker's running transfer of `key`, or null if the object is cached or no transfer starts shortly.
  std::shared_ptr<ObjectTransfer> wait_for_transfer(const std::string& key);
  HttpResponse serve_object(const std::string& key);

  Store& store_;
  const PeerClient peer_client_;
  const uint64_t memory_limit_;
  LruCache<Bytes> objects_;
  LruCache<Manifest> manifests_;
  std::mutex decode_mutex_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable transfer_started_;
  std::map<std::string, std::shared_ptr<ObjectTransfer>> transfers_;
  // The upstream that failed last is skipped for a while, so that a job's three objects cost one timeout.
  Incarnation failed_upstream_ = 0;
  std::chrono::steady_clock::time_point upstream_retry_time_;
};

}  // namespace exactsplit
