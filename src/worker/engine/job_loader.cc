#include "worker/engine/job_loader.h"

#include <algorithm>
#include <future>

#include "input/dataset.h"
#include "input/inventory/inventory.h"
#include "jobs/memory/memory_demand.h"
#include "step/program_traits.h"
#include "worker/engine/placement_summary.h"
#include "worker/inventory/inventory_service.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

// The classes, anchors, nodes and segments of a typical row group, for each row of one member. Cached bins take more.
constexpr uint64_t kMaxPrefaultedRowBytes = 64;

Upstream find_parent(const Plan& plan, Slot slot) {
  const std::optional<Slot> parent = plan.get_topology().get_decision_links(slot).parent;
  return parent ? Upstream(plan.get_identity(*parent)) : std::nullopt;
}

// The worker that accepted the job has just read its manifest, so it takes the store's position above the root.
Upstream find_manifest_upstream(const Plan& plan, Slot slot, Incarnation acceptor) {
  const std::optional<Slot> acceptor_slot = acceptor != 0 ? plan.find_slot(acceptor) : std::nullopt;
  if (acceptor_slot == slot) return std::nullopt;
  const Upstream parent = find_parent(plan, slot);
  return !parent && acceptor_slot ? plan.get_identity(*acceptor_slot) : parent;
}

}  // namespace

JobLoader::JobLoader(EngineResources& resources, const std::string& job_id)
    : resources_(resources),
      cache_(resources.cache),
      task_queue_(resources.task_pool, resources.activity_archive.open_recorder(job_id)),
      definition_(resources, job_id, cache_, task_queue_) {}

std::string JobLoader::create_inventory(const nlohmann::json& job_document) {
  std::string digest;
  file_list_runner_.run_attempt([&](FileListMemory& memory) {
    digest = resources_.services.inventory_service.create_inventory(job_document, task_queue_, memory)->digest;
  });
  return digest;
}

void JobLoader::evict_encoded_manifest() {
  const auto job = definition_.find_job();
  if (job && job->manifest) resources_.services.object_relay.evict_object(get_manifest_key(*job->manifest));
}

JobContext JobLoader::load_context(const Plan& plan, Slot slot) {
  const Upstream upstream = find_parent(plan, slot);
  const wire::Plan& content = plan.get_content();
  const wire::Capacity& capacity = content.initial_capacity();
  const auto job = definition_.load_job(upstream);
  const auto record = definition_.load_record();
  const uint64_t row_bytes = get_program_traits(record->kind).grows_policy
                                 ? std::min<uint64_t>(kMaxPrefaultedRowBytes, job->columns.size())
                                 : 0;
  const uint64_t prefaulted_bytes = plan.get_member_count() > 1 ? row_bytes * plan.count_rows(slot) : 0;
  blocks_.configure_job({job->input.paths, get_program_traits(record->kind).moves_blocks, record->archive_uri,
                         content.initial_row_group_width() > 1, list_surplus_groups(plan, slot),
                         std::bind_front(&JobLoader::time_page_fault, this),
                         std::bind_front(&JobLoader::run_when_idle, this)});
  ManifestLoader load_manifest;
  if (job->manifest) {
    reserve_manifest_memory(content.job());
    load_manifest =
        start_manifest_load(*job->manifest, find_manifest_upstream(plan, slot, record->acceptor), prefaulted_bytes);
  }
  // A member that relays the manifest needs its cores for that.
  if (!job->manifest || plan.get_topology().get_decision_links(slot).children.empty()) prefault_pages(prefaulted_bytes);
  const std::shared_ptr<Dataset> dataset = dataset_loader_.load_dataset(content.job().inventory_digest(), upstream);
  announce_held_stripes(plan, slot, *dataset, blocks_);
  wire::JobSummary summary = content.job();
  summary.set_file_list_bytes(dataset_loader_.mark_in_use(*dataset));
  definition_.release_queue_charge();
  cache_.set_state_overhead(resources_.memory_budget.compute_state_overhead(summary));
  cache_.reserve_state(estimate_min_state_bytes(record->kind, record->parameters, *job, summary.row_count()),
                       summary.max_state_bytes());
  return {.job_id = get_job_id(),
          .record_checksum = record->checksum,
          .kind = record->kind,
          .traits = get_program_traits(record->kind),
          .parameters = record->parameters,
          .output_volume = record->output_volume,
          .priority = record->priority,
          .job = job,
          .load_manifest = std::move(load_manifest),
          .cluster = {content.initial_worker_count(), capacity.thread_count(), capacity.cache_bytes(),
                      capacity.credit_bytes(), capacity.shard_rows(), std::max(1U, content.initial_row_group_width())},
          .dataset = dataset.get(),
          .cache = &cache_,
          .blocks = &blocks_,
          .store = &resources_.services.store,
          .task_runner = &task_queue_};
}

void JobLoader::reserve_manifest_memory(const wire::JobSummary& job) {
  // The stored bytes and the decoded ones. min_state_bytes includes the former.
  constexpr uint64_t kBytesPerStoredByte = 2;
  const StateOverhead overhead = resources_.memory_budget.compute_state_overhead(job);
  const uint64_t stored_bytes = job.min_state_bytes() - std::min(job.min_state_bytes(), overhead.file_list_bytes);
  uint64_t available_bytes = compute_max_state_bytes(cache_.get_capacity_bytes());
  available_bytes -= std::min(available_bytes, overhead.file_list_bytes + overhead.worker_bytes);
  cache_.set_min_state_bytes(std::min({kBytesPerStoredByte * stored_bytes, job.max_state_bytes(), available_bytes}));
  cache_.reserve_state(0, job.max_state_bytes());
}

JobLoader::ManifestLoader JobLoader::start_manifest_load(const std::string& digest, const Upstream& upstream,
                                                         uint64_t prefaulted_bytes) {
  const auto load_manifest = [this, digest, upstream] {
    return missing_objects_.run_load([&] { return resources_.services.object_relay.load_manifest(digest, upstream); });
  };
  // The future's destructor waits, so this loader outlives the thread.
  const std::shared_future first_attempt = std::async(std::launch::async, [=, this] {
    auto manifest = load_manifest();
    prefault_pages(prefaulted_bytes);
    return manifest;
  });
  return [=, this] {
    cache_.set_min_state_bytes(0);  // The program now reserves the manifest's actual size.
    try {
      return first_attempt.get();
    } catch (const Error&) {
      return load_manifest();
    }
  };
}

// On a virtual machine the first touch of a page costs up to 6 ns a byte, so threads pay for it while they wait for
// peers in the job's first steps. See journal/first-job.md.
void JobLoader::prefault_pages(uint64_t size_bytes) {
  if (size_bytes == 0) return;
  run_when_idle([this, size_bytes] {
    // The thread that loads the manifest resumes this afterwards.
    if (resources_.services.object_relay.is_decoding_manifest()) return;
    if (cache_.prefault_page(size_bytes)) prefault_pages(size_bytes);
  });
}

std::optional<double> JobLoader::time_page_fault() {
  const Seconds start_seconds = get_thread_cpu_seconds();
  return cache_.prefault_page(UINT64_MAX) ? std::optional(get_thread_cpu_seconds() - start_seconds) : std::nullopt;
}

void JobLoader::run_when_idle(std::function<void()> task) {
  task_queue_.submit_task(UINT64_MAX, [weak_loader = weak_from_this(), task = std::move(task)] {
    const std::shared_ptr<JobLoader> loader = weak_loader.lock();
    if (loader && !loader->task_queue_.is_cancelled()) task();
  });
}

void JobLoader::set_write_pending(bool is_pending) {
  constexpr int kFailureTimeoutsPerWrite = 4;
  const std::lock_guard lock(write_mutex_);
  if (!is_pending) {
    pending_write_.reset();
  } else if (!pending_write_) {
    pending_write_ = resources_.services.worker_directory.register_pending_write(kFailureTimeoutsPerWrite *
                                                                                 resources_.options.failure_timeout);
  }
}

}  // namespace exactsplit
