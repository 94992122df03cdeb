#include "jobs/policy/policy_index.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/hash.h"
#include "model/text.h"
#include "store/content_object.h"
#include "store/object_format.h"

namespace exactsplit {
namespace {

const std::string kSearchMarkerPrefix = "searched-";

std::string get_policy_prefix(const std::string& counts_digest) {
  return fmt::format("{}policies/sha256={}/", kRetainedPrefix, counts_digest);
}

std::string get_entry_key(const std::string& counts_digest, const PolicyEntry& entry) {
  return fmt::format("{}{},{}", get_policy_prefix(counts_digest), entry.digest, entry.job_id);
}

std::string get_interval_marker_prefix(const std::string& result_digest) {
  return fmt::format("{}matched_intervals/sha256={}/", kRetainedPrefix, result_digest);
}

}  // namespace

void put_policy_entry(Store& store, const std::string& counts_digest, const PolicyEntry& entry,
                      const std::optional<TrainingFiles>& files) {
  store.put_unconfirmed(get_entry_key(counts_digest, entry), encode_object(files ? files->encode_files() : ""));
}

std::optional<TrainingFiles> read_training_files(Store& store, const std::string& counts_digest,
                                                 const PolicyEntry& entry) {
  const std::optional<Bytes> content = store.get(get_entry_key(counts_digest, entry));
  return content && !content->empty() ? std::optional(TrainingFiles(*content)) : std::nullopt;
}

void mark_policy_search(Store& store, const std::string& counts_digest, const std::string& manifest_digest) {
  store.put_without_barrier(get_policy_prefix(counts_digest) + kSearchMarkerPrefix + manifest_digest, "");
}

void mark_intervals_matched(Store& store, const Policy& policy, const PolicyEntry& entry) {
  const auto splits_on_interval = [](const PolicyNode& node) {
    return node.split && node.split->category && is_interval(*node.split->category);
  };
  if (std::ranges::any_of(policy.nodes, splits_on_interval))
    store.put_without_barrier(get_interval_marker_prefix(entry.digest) + entry.job_id, "");
}

bool has_matched_intervals(Store& store, const Policy& policy) {
  return !store.list(get_interval_marker_prefix(compute_sha256(encode_policy(policy)))).empty();
}

PolicyListing list_policy_entries(Store& store, const std::string& counts_digest) {
  const std::string prefix = get_policy_prefix(counts_digest);
  PolicyListing listing;
  for (const StoreEntry& object : store.list(prefix)) {
    const std::string name = object.key.substr(prefix.size());
    if (name.starts_with(kSearchMarkerPrefix))
      listing.searched_manifest_digests.push_back(name.substr(kSearchMarkerPrefix.size()));
    if (const size_t index = name.find(','); index != std::string::npos)
      listing.entries.push_back({name.substr(0, index), name.substr(index + 1)});
  }
  return listing;
}

}  // namespace exactsplit
