#include "worker/engine/job_definition.h"

#include <utility>

#include "input/inventory/blocked_paths.h"
#include "jobs/memory/memory_demand.h"
#include "step/program_traits.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

uint64_t estimate_state_bytes(const JobRecord& record, const Job& job) {
  return get_program_traits(record.kind).parameter_copy_count * record.omitted_policy_bytes +
         estimate_max_state_bytes(record.kind, record.parameters, job,
                                  job.input.expected_row_count.value_or(kAssumedRowCount));
}

}  // namespace

JobDefinition::JobDefinition(EngineResources& resources, std::string job_id, JobCache& cache, TaskQueue& task_queue)
    : resources_(resources), job_id_(std::move(job_id)), cache_(cache), task_queue_(task_queue) {}

bool JobDefinition::bind_record(uint64_t record_checksum) {
  uint64_t bound_checksum = 0;
  return record_checksum == 0 || record_checksum_.compare_exchange_strong(bound_checksum, record_checksum) ||
         bound_checksum == record_checksum;
}

std::shared_ptr<const JobRecord> JobDefinition::load_record_within_limit() {
  return resources_.services.job_store.load_record(
      job_id_, RecordContent::kComplete, compute_max_policy_bytes(resources_.memory_budget.get_cache_bytes()));
}

bool JobDefinition::is_record_stored() {
  std::shared_ptr<const JobRecord> record;
  try {
    record = find_record() ? resources_.services.job_store.load_record(job_id_, RecordContent::kWithoutDocuments)
                           : load_record_within_limit();
  } catch (const Error& error) {
    // The job waits for the repair of a corrupt record.
    throw Error(ErrorKind::kUnavailable, error.what(), error.get_cause());
  }
  if (!record || !bind_record(record->checksum)) return false;
  keep_record(record);
  return true;
}

std::shared_ptr<const JobRecord> JobDefinition::load_record(const Upstream& upstream) {
  if (auto record = find_record()) return record;
  const auto record = record_checksum_ == 0
                          ? load_record_within_limit()
                          : resources_.services.job_store.fetch_record(job_id_, record_checksum_, upstream);
  if (!record || !bind_record(record->checksum)) {
    throw_unavailable("cannot load job {}: the store has no record of it", job_id_);
  }
  return keep_record(record);
}

std::shared_ptr<const JobRecord> JobDefinition::keep_record(const std::shared_ptr<const JobRecord>& record) {
  const std::lock_guard lock(mutex_);
  if (record_) return record_;
  record_ = record;
  const uint64_t size_bytes = estimate_record_memory(*record);
  cache_.resize_state_reservation(size_bytes);
  queue_charge_ = resources_.memory_budget.charge_queued_record(size_bytes);
  return record_;
}

std::shared_ptr<const Job> JobDefinition::load_job(const Upstream& upstream) {
  const auto record = load_record(upstream);
  if (auto job = find_job()) return job;
  const nlohmann::json document = resources_.services.job_store.complete_job_document(*record);
  if (record->omitted_policy_bytes != 0) {
    throw create_state_refusal(estimate_state_bytes(*record, parse_job(document)), {}, "policy",
                               "use a smaller policy");
  }
  if (const std::lock_guard lock(mutex_); !job_) job_ = std::make_shared<const Job>(parse_job(document));
  update_blocked_uri(/*awaits_late_reply=*/false);  // Precedes the job's first task.
  return find_job();
}

std::shared_ptr<const JobRecord> JobDefinition::find_record() const {
  const std::lock_guard lock(mutex_);
  return record_;
}

std::shared_ptr<const Job> JobDefinition::find_job() const {
  const std::lock_guard lock(mutex_);
  return job_;
}

uint64_t JobDefinition::estimate_unpinned_state_bytes() { return estimate_state_bytes(*load_record(), *load_job()); }

void JobDefinition::release_queue_charge() {
  const std::lock_guard lock(mutex_);
  queue_charge_.reset();
}

void JobDefinition::update_blocked_uri(bool awaits_late_reply) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> uris = resources_.blocked_input_monitor.get_blocked_uris();
  if (job_ && uris != blocked_input_.compared_uris) {
    blocked_input_.uri = find_blocked_uri(uris, job_->input.paths, job_->input.reader_version);
    blocked_input_.compared_uris = std::move(uris);
  }
  task_queue_.set_input_blocked(blocked_input_.uri.has_value() || awaits_late_reply);
}

std::optional<std::string> JobDefinition::get_blocked_uri() const {
  const std::lock_guard lock(mutex_);
  return blocked_input_.uri;
}

}  // namespace exactsplit
