#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/worker_identity.h"
#include "store/store.h"

namespace exactsplit {

// A lease is an empty object whose name holds these members, so that one listing describes all workers. It states its
// own renewal interval, so workers that disagree on the cluster's size still agree on its expiry.
struct Lease {
  WorkerIdentity identity;
  std::chrono::seconds renewal_interval{1};

  // Returns the age at which the lease expires: 8 s or four renewal intervals, whichever is longer.
  [[nodiscard]] std::chrono::seconds get_expiry_age() const;
  // Returns whether a worker with a job would renew more often, if the pool has `worker_count` workers.
  [[nodiscard]] bool is_idle(size_t worker_count) const;
  bool operator==(const Lease&) const = default;
};

// Returns "INCARNATION,SECONDS,HOST,API_PORT,PEER_PORT". Both addresses of an identity have the same host.
std::string encode_lease_name(const Lease& lease);
// Returns nothing for a malformed name.
std::optional<Lease> decode_lease_name(std::string_view name);

// Returns 16 hexadecimal digits.
std::string format_incarnation(Incarnation incarnation);

// Returns a power of two of at least 1 s, 15 ms x `worker_count`, and 4 x `put_latency` up to 16 s.
std::chrono::seconds compute_renewal_interval(size_t worker_count, std::chrono::milliseconds put_latency);

// The same for a worker that has no job: a power of two of at least 0.5 s x `worker_count`, up to 64 s.
std::chrono::seconds compute_idle_renewal_interval(size_t worker_count);

struct LeaseListing {
  std::vector<Lease> fresh_leases;          // One for each api_address, in that order.
  std::vector<std::string> obsolete_names;  // Leases that are long expired, or older incarnations at our address.
};

// Judges `entries`, whose keys are lease names, against the modification time of the lease of `own_identity`, or of the
// newest lease if that is absent. `outage_allowance` is subtracted from every age.
LeaseListing classify_leases(std::vector<StoreEntry> entries, const WorkerIdentity& own_identity,
                             std::chrono::milliseconds outage_allowance);

}  // namespace exactsplit
