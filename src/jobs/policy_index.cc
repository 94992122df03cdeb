#include "jobs/policy_index.h"

#include <fmt/format.h>

#include "store/content_object.h"

namespace exactsplit {
namespace {

const std::string kSearchMarkerName = "searched";

std::string get_policy_prefix(const std::string& counts_digest) {
  return fmt::format("{}policies/sha256={}/", kRetainedPrefix, counts_digest);
}

}  // namespace

void put_policy_entry(Store& store, const std::string& counts_digest, const PolicyEntry& entry) {
  store.put_without_barrier(fmt::format("{}{},{}", get_policy_prefix(counts_digest), entry.digest, entry.job_id), "");
}

void mark_policy_search(Store& store, const std::string& counts_digest) {
  store.put_without_barrier(get_policy_prefix(counts_digest) + kSearchMarkerName, "");
}

PolicyListing list_policy_entries(Store& store, const std::string& counts_digest) {
  const std::string prefix = get_policy_prefix(counts_digest);
  PolicyListing listing;
  for (const StoreEntry& object : store.list(prefix)) {
    const std::string name = object.key.substr(prefix.size());
    listing.has_search_marker |= name == kSearchMarkerName;
    if (const size_t index = name.find(','); index != std::string::npos)
      listing.entries.push_back({name.substr(0, index), name.substr(index + 1)});
  }
  return listing;
}

}  // namespace exactsplit
