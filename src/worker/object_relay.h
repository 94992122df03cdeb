#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/worker_identity.h"

namespace exactsplit {

struct Manifest;

// Distributes immutable store objects down a tree of workers, so that a cluster reads each from the store about once.
// A worker streams an object to its downstream workers while it still receives it. Thread-safe.
class ObjectRelay {
 public:
  // Returns the object from the cache, else from `upstream`, else from the store, or null if the store lacks it.
  // Concurrent calls for one key share a transfer. Throws kUnavailable only if the store fails.
  std::shared_ptr<const Bytes> fetch_object(const std::string& key, const std::optional<WorkerIdentity>& upstream);

  // Caches an object that is durable in the store, for this worker and its downstream workers.
  void cache_object(const std::string& key, Bytes bytes);

  // Returns the stored manifest, decoded once for all jobs. Throws kRefused if the store lacks it.
  std::shared_ptr<const Manifest> load_manifest(const std::string& digest,
                                                const std::optional<WorkerIdentity>& upstream);
};

}  // namespace exactsplit
