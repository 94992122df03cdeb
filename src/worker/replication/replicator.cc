#include "worker/replication/replicator.h"

#include <algorithm>
#include <future>
#include <set>

#include "cache/memory_limit.h"
#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/paths/file_uri.h"
#include "worker/inventory/inventory_service.h"
#include "worker/replication/replication_round.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kPollTimeout{60};
constexpr size_t kMaxReplicationCount = 64;
constexpr size_t kMaxIdleRoundCount = 4;

// Returns `inventory` with the versions of `local_files`, which are all of its local:// files.
Inventory pin_contents(const Inventory& inventory, const std::vector<PinnedVersion>& local_files, JobInput input) {
  const auto has_digest = [](const InputFile& file) {
    return !is_local_uri(file.uri) || is_content_digest(file.version);
  };
  if (std::ranges::all_of(inventory.files, has_digest)) return inventory;
  std::vector<InputFile> files = inventory.files;
  auto local_file = local_files.begin();
  for (InputFile& file : files) {
    if (is_local_uri(file.uri)) file.version = local_file++->version;
  }
  input.reader_version = inventory.reader_version;
  return assemble_inventory(std::move(files), input, inventory.column_order, inventory.table);
}

}  // namespace

struct Replicator::Replication {
  [[nodiscard]] bool has_ended() const {
    return summary.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  ReplicationState state;
  std::set<std::string> request_ids;
  std::shared_future<nlohmann::json> summary;  // Its destructor waits for the thread.
};

Replicator::Replicator(InspectionPool pool, InventoryService& inventory_service, InventoryBuilder build_inventory,
                       FileListMemoryFactory create_memory, uint64_t max_request_bytes, uint32_t reduction_radix)
    : pool_(std::move(pool)),
      inventory_service_(inventory_service),
      build_inventory_(std::move(build_inventory)),
      create_memory_(std::move(create_memory)),
      max_request_bytes_(max_request_bytes),
      reduction_radix_(reduction_radix) {}

Replicator::~Replicator() {
  for (const auto& [key, replication] : replications_) replication->state.deadline = Clock::time_point::min();
}

std::shared_ptr<const Inventory> Replicator::load_or_build_inventory(const nlohmann::json& job_document,
                                                                     const Job& job) {
  FileListMemory memory = create_memory_();
  if (!job.input.inventory) return build_inventory_(job_document, memory);
  std::shared_ptr<const Inventory> inventory;
  memory.run_attempts(kHttpMemoryTimeout, [&] {
    inventory_service_.validate_input(job, memory);
    inventory = inventory_service_.load_inventory(*job.input.inventory, std::nullopt, memory);
  });
  return inventory;
}

void Replicator::reserve_file_list(const Inventory& inventory, FileListMemory& memory) const {
  const uint64_t list_bytes = estimate_file_list_memory(inventory.files);
  try {
    memory.run_attempts(kHttpMemoryTimeout, [&] {
      memory.reserve_bytes(list_bytes);
      create_memory_().reserve_bytes(kReplicationStreamBytes);
    });
  } catch (const FileListBusyError&) {
    const uint64_t size_bytes = list_bytes + kReplicationStreamBytes;
    if (size_bytes <= max_request_bytes_) throw;
    throw create_state_refusal(size_bytes, {}, "files and their replication", "merge files");
  }
}

nlohmann::json Replicator::run_replication(const nlohmann::json& job_document, uint32_t copy_count,
                                           Replication& replication) {
  const Job job = parse_job(job_document);
  const std::shared_ptr<const Inventory> inventory = load_or_build_inventory(job_document, job);
  FileListMemory memory = create_memory_();
  reserve_file_list(*inventory, memory);
  std::vector<PinnedVersion> files;
  for (const InputFile& file : inventory->files) {
    if (is_local_uri(file.uri)) files.push_back({file.uri, file.version, file.size_bytes});
  }
  copy_files(files, copy_count, replication.state);
  const Inventory result = pin_contents(*inventory, files, job.input);
  inventory_service_.store_inventory(result);
  return {{"digest", result.digest}, {"file_count", result.files.size()}, {"row_count", result.row_count}};
}

void Replicator::copy_files(std::vector<PinnedVersion>& files, uint32_t copy_count, ReplicationState& state) const {
  std::vector<std::vector<std::string>> holder_statuses(files.size());
  size_t least_missing_count = SIZE_MAX;
  size_t failure_count = 0;
  for (size_t idle_round_count = 0; Clock::now() < state.deadline.load(); ++state.round_index) {
    state.is_copying = false;
    ReplicationRound round(pool_, files, holder_statuses, state);
    if (!round.survey_workers()) continue;
    const size_t missing_count = round.plan_copies(copy_count, reduction_radix_);
    if (missing_count == 0) return;
    const size_t previous_count = std::exchange(failure_count, state.write_errors.size() + state.corrupt_copies.size());
    const bool has_advanced = missing_count < least_missing_count || failure_count > previous_count;
    least_missing_count = std::min(least_missing_count, missing_count);
    idle_round_count = has_advanced ? 0 : idle_round_count + 1;
    if (idle_round_count == kMaxIdleRoundCount)
      throw_unavailable("cannot create the last {} copies: {}", missing_count, state.last_error);
    state.is_copying = true;
    round.create_copies();
  }
  throw_unavailable("the replication has stopped, because its worker did or no request has polled it");
}

std::shared_ptr<Replicator::Replication> Replicator::find_or_start_replication(const nlohmann::json& job_document,
                                                                               uint32_t copy_count,
                                                                               const std::string& request_id) {
  const std::string key = compute_sha256(nlohmann::json::array({job_document, copy_count}).dump());
  const std::scoped_lock lock(mutex_);
  const bool is_full = replications_.size() >= kMaxReplicationCount;
  std::erase_if(replications_, [&](const auto& entry) {
    const Replication& replication = *entry.second;
    const bool is_obsolete = entry.first == key ? !replication.request_ids.contains(request_id)
                                                : is_full || Clock::now() > replication.state.deadline.load();
    return is_obsolete && replication.has_ended();
  });
  if (!replications_.contains(key)) {
    if (replications_.size() >= kMaxReplicationCount)
      throw_unavailable("cannot start a replication: this worker leads the limit of {}", kMaxReplicationCount);
    const auto replication = std::make_shared<Replication>();
    replication->summary = std::async(std::launch::async, &Replicator::run_replication, this, job_document, copy_count,
                                      std::ref(*replication));
    replications_[key] = replication;
  }
  const std::shared_ptr<Replication>& replication = replications_[key];
  replication->request_ids.insert(request_id);
  replication->state.deadline = Clock::now() + kPollTimeout;
  return replication;
}

nlohmann::json Replicator::poll_replication(const nlohmann::json& job_document, uint32_t copy_count,
                                            const std::string& request_id, std::chrono::milliseconds wait_time) {
  const std::vector<std::string> paths = parse_job(job_document).input.paths;
  if (std::ranges::none_of(paths, is_local_uri))
    throw_refused("cannot replicate: input.paths has no local:// path, and other files are not on the workers' disks");
  const std::shared_ptr<Replication> replication = find_or_start_replication(job_document, copy_count, request_id);
  const std::shared_future<nlohmann::json> summary = replication->summary;
  const ReplicationState& state = replication->state;
  nlohmann::json response = nlohmann::json::object();
  if (summary.wait_for(wait_time) == std::future_status::ready) {
    // The next request with this id starts again, as a retry after an error must.
    const std::scoped_lock lock(mutex_);
    replication->request_ids.erase(request_id);
    try {
      response = summary.get();
      response["state"] = "succeeded";
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) throw;
      response = {{"state", "interrupted"}, {"error", error.what()}};
    }
  } else {
    response["state"] = state.is_copying ? "copying" : "hashing";
  }
  response["copied_file_count"] = state.copied_file_count.load();
  response["copied_bytes"] = state.copied_bytes.load();
  response["total_bytes"] = state.total_bytes.load();
  return response;
}

}  // namespace exactsplit
