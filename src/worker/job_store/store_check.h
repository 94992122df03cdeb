#pragma once

#include <string>

namespace exactsplit {

class Store;

// Records that workers with `cluster_id` may use `store`. Idempotent and safe to call concurrently. A store may have
// several cluster ids, whose workers do not see each other.
void register_cluster(Store& store, const std::string& cluster_id);

// Throws kRefused if `store` lacks `cluster_id`, or if its put-if-absent replaces an existing object.
void check_store(Store& store, const std::string& cluster_id);

// Returns the name that scopes leases and the index of unfinished jobs. Throws kRefused for an invalid `pool_name`.
std::string get_pool_id(const std::string& cluster_id, const std::string& pool_name);

}  // namespace exactsplit
