#include "worker/membership/pool_liveness.h"

#include <algorithm>

#include "worker/membership/lease.h"

namespace exactsplit {

bool has_pool_expired(Store& store, const std::string& pool_id, const std::string& own_pool_id,
                      const WorkerIdentity& identity) {
  std::vector<StoreEntry> entries;
  const auto list_leases = [&](const std::string& pool, const std::string& name_prefix) {
    const std::string key_prefix = get_lease_key_prefix(pool);
    for (StoreEntry& entry : store.probe_prefix(key_prefix + name_prefix))
      entries.emplace_back(std::move(entry)).key.erase(0, key_prefix.size());
  };
  list_leases(own_pool_id, format_incarnation(identity.incarnation));
  list_leases(pool_id, "");
  const LeaseListing listing =
      LeaseClassifier(identity).classify_leases(std::move(entries), "", std::chrono::steady_clock::now(), {});
  return std::ranges::all_of(listing.fresh_leases, [&](const Lease& lease) { return lease.identity == identity; });
}

}  // namespace exactsplit
