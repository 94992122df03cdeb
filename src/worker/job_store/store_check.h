#pragma once

#include <memory>
#include <string>

namespace exactsplit {

class Store;

// Records that workers with `cluster_id` may use `store`. Idempotent and safe to call concurrently. A store may have
// several cluster ids, whose workers do not see each other. Throws kRefused if the store denies access.
void register_cluster(Store& store, const std::string& cluster_id);

// Returns the store at `uri`, which is unavailable whenever it lacks `cluster_id`. Throws kRefused if it lacks that
// now, denies access, or has a put-if-absent that replaces an existing object.
std::unique_ptr<Store> open_cluster_store(const std::string& uri, const std::string& cluster_id);

bool is_cluster_registered(Store& store, const std::string& cluster_id);

inline const std::string kDefaultPoolName = "default";

inline bool is_default_pool(const std::string& pool_id) { return pool_id.ends_with("." + kDefaultPoolName); }

// The pool of a command's temporary workers is named with this prefix and random hexadecimal digits.
inline const std::string kTemporaryPoolPrefix = "run-";
inline constexpr size_t kTemporaryPoolDigitCount = 16;

inline bool is_temporary_pool(const std::string& pool_id) {
  const std::string name = pool_id.substr(pool_id.rfind('.') + 1);
  return name.starts_with(kTemporaryPoolPrefix) &&
         name.size() == kTemporaryPoolPrefix.size() + kTemporaryPoolDigitCount &&
         name.find_first_not_of("0123456789abcdef", kTemporaryPoolPrefix.size()) == std::string::npos;
}

// Returns the name that scopes leases and the index of unfinished jobs. Throws kRefused for an invalid `pool_name`.
std::string get_pool_id(const std::string& cluster_id, const std::string& pool_name);

}  // namespace exactsplit
