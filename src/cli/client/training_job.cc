#include "cli/client/training_job.h"

#include <algorithm>
#include <filesystem>
#include <set>
#include <tuple>

#include "cli/client/job_client.h"
#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/tables/directory_markers.h"
#include "model/manifest_encoding.h"
#include "scoring/policy/policy_check.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr int kRecentJobCount = 1000;
constexpr int kMaxListedJobCount = 10000;

struct StoreEvidence {
  std::vector<PolicyEntry> entries;
  bool has_manifest = false;
};

StoreEvidence fetch_store_evidence(ClusterClient& client, const Policy& policy, const std::string& digest) {
  const Json response = Json::parse(client.send_long_request(
      {.path = "/v1/policies",
       .query = {
           {"digest", digest}, {"counts_digest", compute_counts_digest(policy)}, {"manifest", policy.manifest}}}));
  StoreEvidence evidence{.has_manifest = response.at("has_manifest")};
  for (const Json& result : response.at("results"))
    evidence.entries.push_back({result.at("result_digest"), result.at("job_id")});
  return evidence;
}

struct PolicyJobs {
  std::vector<Json> statuses;   // The newest first.
  bool has_hidden_job = false;  // One was removed, or the client may not read it.
};

// Returns the jobs whose result is `policy`. Those of earlier releases may lack an entry in the policy index, and are
// found among the newest `job_count` jobs.
PolicyJobs list_jobs_of_policy(ClusterClient& client, const Policy& policy, int job_count) {
  const std::string digest = compute_sha256(encode_policy(policy));
  std::vector<Json> statuses =
      Json::parse(client.send_long_request({.path = "/v1/jobs", .query = {{"limit", std::to_string(job_count)}}}))
          .at("jobs");
  std::vector<PolicyEntry> entries = fetch_store_evidence(client, policy, digest).entries;
  std::erase_if(entries, [&](const PolicyEntry& entry) { return entry.digest != digest; });
  if (std::ssize(statuses) == job_count) {
    std::set<std::string> listed_ids;
    for (const Json& status : statuses) listed_ids.insert(status.at("id").get<std::string>());
    for (const PolicyEntry& entry : entries) {
      if (entry.job_id.empty() || listed_ids.contains(entry.job_id)) continue;
      try {
        statuses.push_back(client.request_json({.path = get_job_path(entry.job_id)}));
      } catch (const Error& error) {
        // As in the listing, a job that is unreadable or was lost in a restore has no result.
        if (error.get_kind() == ErrorKind::kUnavailable) throw;
      }
    }
  }
  std::erase_if(statuses, [&](const Json& status) { return status.value("result_digest", "") != digest; });
  std::ranges::stable_sort(statuses, std::greater(),
                           [](const Json& status) { return status.at("submission_time_ms").get<int64_t>(); });
  const bool has_hidden_job =
      std::ranges::any_of(entries, [&](const PolicyEntry& entry) { return entry.job_id.empty() || statuses.empty(); });
  return {std::move(statuses), has_hidden_job};
}

// `verify` cites an inventory and names its reader version, which few other jobs do. Up to release 0.4.1, nothing else
// marks its jobs.
bool is_rerun_input(const Json& input) { return input.contains("inventory") && input.contains("reader_version"); }

// A URI or a pattern does not count as deleted.
bool is_deleted_path(const std::string& path) {
  std::error_code error;
  return path.starts_with('/') && path.find_first_of("*?[") == std::string::npos &&
         std::filesystem::status(path, error).type() == std::filesystem::file_type::not_found;
}

std::string fetch_inventory_digest(ClusterClient& client, const Json& status) {
  return Json::parse(fetch_job_outcome(client, status)).at("inventory");
}

Json fetch_inventory(ClusterClient& client, const std::string& digest) {
  return Json::parse(client.send_long_request({.path = "/v1/inventories/" + digest}));
}

// Returns an identity for each input file with rows. That of a stored file does not depend on its path.
std::set<Json> list_file_identities(const Json& inventory, bool is_training_input) {
  std::set<Json> identities;
  for (const Json& file : inventory.at("files")) {
    if (file.at("row_count") == 0) continue;
    identities.insert(Json::array(
        {remove_holder_suffix(file.at("version")), file.at(file.at("size_bytes") == 0 ? "uri" : "size_bytes")}));
    // A local:// file's kind of version changes with its replicas. This identity matches only that of the other kind.
    const bool has_digest = is_content_digest(file.at("version").get_ref<const std::string&>());
    identities.insert(
        Json::array({file.at("uri"), file.at("size_bytes"), file.at("row_count"), has_digest == is_training_input}));
  }
  return identities;
}

// Returns the paths and patterns that selected the files of `inventory`, and the URIs of those with rows, each with a
// final slash. The metadata file of a table stands for the table's root.
std::set<std::string> list_locations(const Json& inventory) {
  std::set<std::string> locations;
  for (std::string path : inventory.value(Json::json_pointer("/selection/paths"), std::vector<std::string>())) {
    if (inventory.contains("table") && is_iceberg_metadata_name(std::filesystem::path(path).filename()))
      path = std::filesystem::path(path).parent_path().parent_path();
    locations.insert(path.ends_with('/') ? path : path + '/');
  }
  for (const Json& file : inventory.at("files")) {
    if (file.at("row_count") != 0) locations.insert(file.at("uri").get<std::string>() + '/');
  }
  return locations;
}

}  // namespace

void check_policy_against_store(ClusterClient& client, const Policy& policy) {
  const StoreEvidence evidence = fetch_store_evidence(client, policy, compute_sha256(encode_policy(policy)));
  check_policy_origin(policy, evidence.entries, [&] {
    return evidence.has_manifest
               ? std::make_shared<const Manifest>(decode_manifest(fetch_encoded_manifest(client, policy.manifest)))
               : nullptr;
  });
}

Json get_job_of_policy(ClusterClient& client, const Policy& policy) {
  const std::vector<Json> statuses = list_jobs_of_policy(client, policy, kMaxListedJobCount).statuses;
  if (statuses.empty()) {
    check_policy_against_store(client, policy);
    throw_refused("cannot find a job with policy digest={} in the store; give the --store or --cluster that ran it",
                  compute_sha256(encode_policy(policy)));
  }
  using Rank = std::tuple<bool, bool, bool>;
  std::vector<Rank> ranks;
  for (const Json& status : statuses) {
    const Json input = fetch_job_input(client, status);
    const std::vector<std::string> paths = input.value("paths", std::vector<std::string>());
    ranks.emplace_back(status.value("request_id", "").starts_with(kRerunRequestPrefix), is_rerun_input(input),
                       std::ranges::any_of(paths, is_deleted_path));
    if (ranks.back() == Rank()) break;
  }
  return statuses[std::ranges::min_element(ranks) - ranks.begin()];
}

std::string compare_training_files(ClusterClient& client, const Json& status, const Policy& policy) {
  const PolicyJobs training_jobs = list_jobs_of_policy(client, policy, kRecentJobCount);
  std::set<std::string> inventory_digests;
  for (const Json& training_status : training_jobs.statuses)
    inventory_digests.insert(fetch_inventory_digest(client, training_status));
  std::string overlap = training_jobs.has_hidden_job ? "hidden_files" : "unknown";
  if (inventory_digests.empty()) return overlap;
  const Json inventory = fetch_inventory(client, fetch_inventory_digest(client, status));
  const std::set<Json> files = list_file_identities(inventory, /*is_training_input=*/false);
  const std::set<std::string> locations = list_locations(inventory);
  for (const std::string& digest : inventory_digests) {
    const Json training_inventory = fetch_inventory(client, digest);
    if (std::ranges::any_of(list_file_identities(training_inventory, /*is_training_input=*/true),
                            [&](const Json& identity) { return files.contains(identity); }))
      return "shared_files";
    const std::set<std::string> training_locations = list_locations(training_inventory);
    const auto covers_training_location = [&](const std::string& location) {
      const auto next_location = training_locations.lower_bound(location);
      return next_location != training_locations.end() && next_location->starts_with(location);
    };
    if (std::ranges::any_of(locations, covers_training_location)) overlap = "replaced_files";
  }
  return overlap;
}

}  // namespace exactsplit
