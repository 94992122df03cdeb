#pragma once

#include <string>

#include "common/worker_identity.h"

namespace exactsplit {

class Store;

// A lease's key is this and its name.
inline std::string get_lease_key_prefix(const std::string& pool_id) { return "leases/" + pool_id + ","; }

// Returns whether all leases of another pool, `pool_id`, have expired. Their ages are relative to the lease of
// `identity` in `own_pool_id`. Throws kUnavailable.
bool has_pool_expired(Store& store, const std::string& pool_id, const std::string& own_pool_id,
                      const WorkerIdentity& identity);

}  // namespace exactsplit
