#include "worker/api/submitted_policies.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "common/job_id.h"
#include "jobs/policy/policy_index.h"
#include "model/job.h"
#include "step/program_traits.h"
#include "store/content_object.h"
#include "store/unreadable_object.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/api/request_memory.h"
#include "worker/api/streamed_response.h"
#include "worker/inventory/inventory_service.h"
#include "worker/job_store/job_store.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxSearchedJobCount = 10000;

struct PolicyQuery {
  std::string digest;
  std::string counts_digest;
  std::string manifest_digest;
};

// Returns null unless the job is a succeeded "train" job of release 0.4.1 or earlier, which wrote no policy entry.
std::shared_ptr<const Outcome> load_unindexed_outcome(JobStore& job_store, const std::string& job_id) {
  const auto record = job_store.load_record(job_id, RecordContent::kWithoutDocuments);
  if (!record || !get_program_traits(record->kind).grows_policy || !record->release.empty()) return nullptr;
  auto outcome = job_store.load_outcome(*record);
  return outcome && outcome->state == OutcomeState::kSucceeded ? outcome : nullptr;
}

// A large outcome is loaded without its job.
bool may_cite_manifest(const Outcome& outcome) {
  return outcome.large_object || outcome.job_document.contains("manifest");
}

// A policy names the digest of its own columns, and an outcome that of the whole manifest. They can differ only if the
// job cited a manifest.
bool may_have_manifest(const Outcome& outcome, const std::string& policy_manifest_digest) {
  return may_cite_manifest(outcome) || outcome.details.value("manifest", "") == policy_manifest_digest;
}

Policy load_policy(ApiContext& context, const Outcome& outcome) {
  if (!outcome.large_object) return parse_policy(outcome.result);
  ObjectReader reader(context.services.store, *outcome.large_object, get_stream_chunk_size(context));
  reader.skip_bytes(outcome.header_size);
  return parse_policy(reader.read_bytes(reader.get_remaining_size()));
}

PolicyEntry create_earlier_entry(ApiContext& context, const std::string& job_id, const Outcome& outcome,
                                 const Policy& policy) {
  PolicyEntry entry{outcome.result_digest, job_id};
  if (!may_cite_manifest(outcome)) mark_intervals_matched(context.services.store, policy, entry);
  return entry;
}

// Adds the entries of earlier releases' results with the query's counts digest. Stops at the policy itself.
void index_earlier_results(ApiContext& context, const PolicyQuery& query) {
  Store& store = context.services.store;
  const std::vector<std::string> job_ids = context.services.job_store.list_jobs(kMaxSearchedJobCount);
  std::atomic<bool> is_found = false;
  std::mutex parsing_mutex;  // Bounds the memory of parsed policies.
  const auto find_entry = [&](const std::string& job_id) -> std::optional<PolicyEntry> {
    const auto outcome = load_unindexed_outcome(context.services.job_store, job_id);
    if (!outcome || !may_have_manifest(*outcome, query.manifest_digest)) return std::nullopt;
    const std::scoped_lock lock(parsing_mutex);
    const Policy policy = load_policy(context, *outcome);
    if (compute_counts_digest(policy) != query.counts_digest) return std::nullopt;
    return create_earlier_entry(context, job_id, *outcome, policy);
  };
  std::vector<std::optional<PolicyEntry>> entries(job_ids.size());
  IoTaskRunner().run_parallel(job_ids.size(), [&](size_t index) {
    if (is_found) return;
    try {
      entries[index] = read_unless_defective(store, [&] { return find_entry(job_ids[index]); });
    } catch (const Error& error) {
      // A defective object affects only its own job.
      if (error.get_kind() == ErrorKind::kUnavailable) throw;
    }
    if (entries[index] && entries[index]->digest == query.digest) is_found = true;
  });
  for (const std::optional<PolicyEntry>& entry : entries) {
    if (entry) put_policy_entry(store, query.counts_digest, *entry);
  }
  if (is_found) return;
  try {
    mark_policy_search(store, query.counts_digest, query.manifest_digest);
  } catch (const Error& error) {
    log_debug({}, "cannot mark the search for counts_digest={}: {}", query.counts_digest, error.what());
  }
}

// Calls index_earlier_results, or waits for a running call with the same `query`, as a retried request finds one.
void run_shared_search(ApiContext& context, const PolicyQuery& query) {
  const std::string key = query.digest + query.counts_digest + query.manifest_digest;
  std::packaged_task<void()> search([&] { index_earlier_results(context, query); });
  std::unique_lock lock(context.policy_search_mutex);
  const auto [entry, is_new] = context.policy_searches.try_emplace(key, search.get_future());
  const std::shared_future<void> result = entry->second;
  if (is_new) {
    lock.unlock();
    search();
    lock.lock();
    context.policy_searches.erase(entry);
  }
  lock.unlock();
  result.get();
}

bool has_manifest(ApiContext& context, const std::string& digest) {
  return is_digest(digest) && get_content_object_size(context.services.store, get_manifest_key(digest)).has_value();
}

std::vector<PolicyEntry> find_policy_entries(ApiContext& context, const PolicyQuery& query) {
  PolicyListing listing = list_policy_entries(context.services.store, query.counts_digest);
  if (std::ranges::count(listing.entries, query.digest, &PolicyEntry::digest) > 0) return std::move(listing.entries);
  // Other entries cause a refusal, for which the marker is insufficient: an earlier release may have run a job since.
  if (listing.entries.empty() && std::ranges::count(listing.searched_manifest_digests, query.manifest_digest) > 0)
    return {};
  run_shared_search(context, query);
  return list_policy_entries(context.services.store, query.counts_digest).entries;
}

// A check must not pass because its token sees less. The request has the policy's counts, so an entry reveals only
// that some job computed them. Its job id is empty unless the request may read that job.
std::vector<PolicyEntry> find_redacted_entries(ApiContext& context, const HttpRequest& request,
                                               const PolicyQuery& query) {
  std::vector<PolicyEntry> entries = find_policy_entries(context, query);
  for (PolicyEntry& entry : entries) {
    if (may_read_job(context, request, entry.job_id)) continue;
    entry.job_id.clear();
    if (entry.digest != query.digest) entry.digest.clear();
  }
  return entries;
}

// Calls `visit` with the inventory of the job. Returns false if the job has not succeeded, or was removed.
bool visit_job_inventory(ApiContext& context, const std::string& job_id,
                         const std::function<void(const Inventory&)>& visit) {
  JobStore& job_store = context.services.job_store;
  const auto record = job_store.load_record(job_id, RecordContent::kWithoutDocuments);
  if (!record || job_store.has_tombstone(job_id)) return false;
  const auto outcome = job_store.load_outcome(*record);
  if (!outcome || outcome->state != OutcomeState::kSucceeded) return false;
  FileListMemory memory = create_file_list_memory(context);
  memory.run_attempts(kHttpMemoryTimeout, [&] {
    visit(*context.services.inventory_service.load_inventory(outcome->inventory_digest, std::nullopt, memory));
  });
  return true;
}

// Returns nothing for a job of an earlier release that was removed, and for a defective object.
std::optional<TrainingFiles> find_training_files(ApiContext& context, const PolicyQuery& query,
                                                 const PolicyEntry& entry) {
  std::optional<TrainingFiles> files;
  try {
    files = read_training_files(context.services.store, query.counts_digest, entry);
    if (files) return files;
    // Without its own record of that, it may be a job of `verify`.
    visit_job_inventory(context, entry.job_id,
                        [&](const Inventory& inventory) { files.emplace(inventory, /*is_replay=*/true); });
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
  }
  return files;
}

// Compares the input of the job `job_id` with that of each job that computed the policy, whoever ran it. If the files
// of one are lost, only a later training stands in for it, because `verify` may have read a copy.
FileOverlap compare_training_files(ApiContext& context, const PolicyQuery& query, const std::string& job_id) {
  std::vector<TrainingFiles> trainings;
  bool has_lost_files = false;
  for (const PolicyEntry& entry : find_policy_entries(context, query)) {
    if (entry.digest != query.digest) continue;
    std::optional<TrainingFiles> files = find_training_files(context, query, entry);
    has_lost_files |= !files;
    if (files) trainings.push_back(*std::move(files));
  }
  FileOverlap overlap = has_lost_files && std::ranges::all_of(trainings, &TrainingFiles::is_replay)
                            ? FileOverlap::kHidden
                            : FileOverlap::kUnknown;
  const auto compare_files = [&](const Inventory& inventory) {
    for (const TrainingFiles& files : trainings) overlap = std::max(overlap, files.compare_files(inventory));
  };
  if (!trainings.empty() && !visit_job_inventory(context, job_id, compare_files))
    throw_refused("invalid query parameter job={}: expected a succeeded job", job_id);
  return overlap;
}

HttpResponse get_policy_entries(ApiContext& context, const HttpRequest& request) {
  const auto get_query_digest = [&](const std::string& name) {
    const auto parameter = request.query.find(name);
    if (parameter == request.query.end() || !is_digest(parameter->second))
      throw_refused("invalid query parameter {}: expected 64 lower-case hexadecimal digits", name);
    return parameter->second;
  };
  const PolicyQuery query{get_query_digest("digest"), get_query_digest("counts_digest"), get_query_digest("manifest")};
  nlohmann::json results = nlohmann::json::array();
  for (const PolicyEntry& entry : find_redacted_entries(context, request, query))
    results.push_back({{"result_digest", entry.digest}, {"job_id", entry.job_id}});
  const bool is_stored = has_manifest(context, query.manifest_digest);
  const bool is_readable = is_stored && may_read_manifest(context, request, query.manifest_digest);
  nlohmann::json response = {
      {"results", results}, {"has_manifest", is_readable}, {"has_hidden_manifest", is_stored && !is_readable}};
  if (const auto job = request.query.find("job"); job != request.query.end()) {
    if (!is_job_id(job->second) || !may_read_job(context, request, job->second))
      throw_refused("invalid query parameter job: expected the id of a job that the request may read");
    response["training_overlap"] = get_name(compare_training_files(context, query, job->second));
  }
  return create_json_response(response);
}

}  // namespace

void check_submitted_policies(ApiContext& context, const HttpRequest& request, const nlohmann::json& parameters,
                              SubmissionMemory& memory) {
  for (const char* key : {"old_policy", "policy"}) {
    if (!parameters.contains(key)) continue;
    const Policy policy = parse_policy(parameters.at(key).dump());
    check_policy_counts(policy);
    const PolicyQuery query{compute_sha256(encode_policy(policy)), compute_counts_digest(policy), policy.manifest};
    check_policy_origin(policy, find_redacted_entries(context, request, query), [&] {
      if (!has_manifest(context, policy.manifest)) return;
      const auto manifest = memory.load_manifest(policy.manifest);
      if (!manifest) return;
      if (may_read_manifest(context, request, policy.manifest)) return check_policy_edges(policy, *manifest);
      check_edges_of_hidden_manifest(policy, *manifest);
    });
  }
}

void index_earlier_result(ApiContext& context, const std::string& job_id) {
  const auto outcome = load_unindexed_outcome(context.services.job_store, job_id);
  if (!outcome) return;
  static std::mutex parsing_mutex;  // Bounds the memory of parsed policies.
  const std::scoped_lock lock(parsing_mutex);
  const Policy policy = load_policy(context, *outcome);
  put_policy_entry(context.services.store, compute_counts_digest(policy),
                   create_earlier_entry(context, job_id, *outcome, policy));
  context.services.store.confirm_puts();
}

void add_policy_route(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/v1/policies", bind_handler(context, get_policy_entries)});
}

}  // namespace exactsplit
