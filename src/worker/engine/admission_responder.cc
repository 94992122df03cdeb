#include "worker/engine/admission_responder.h"

#include <algorithm>

#include "input/dataset.h"
#include "input/inventory/absent_rows.h"
#include "protocol/membership/plan_builder.h"
#include "protocol/membership/queue_rank.h"
#include "protocol/placement/grid_shape.h"
#include "shard/shard_history.h"
#include "worker/engine/placement_summary.h"

namespace exactsplit {
namespace {

// Returns whether `plan` suspends the job only to run it again.
bool keeps_queue_position(const PlanPointer& plan) {
  return plan && (plan->get_content().is_requeued() || plan->get_epoch() == plan->get_content().job().restart_epoch());
}

// Returns why the file of the first of `rows` is not present in its pinned version.
std::optional<Error> find_version_error(const Dataset& dataset, const RangeSet& rows) {
  if (rows.empty()) return std::nullopt;
  const uint64_t row = rows.get_ranges().front().begin;
  try {
    dataset.check_versions({row, row + 1});
  } catch (const Error& error) {
    return error;
  }
  return std::nullopt;
}

// Answers a poll that this worker does not admit with the rows that it can read.
void report_local_rows(const HostContext& context) {
  context.call_store(
      [digest = context.polled_job.inventory_digest()](JobLoader& loader) -> Reply {
        return
            [rows = loader.get_dataset_loader().load_dataset(digest)->find_readable_rows()](Participant& participant) {
              participant.handle_admission(Admission{.readable_rows = rows, .is_granted = false});
            };
      },
      [&context](const Error&) { context.participant.handle_admission(std::nullopt); });
}

}  // namespace

AdmissionResponder::AdmissionResponder(HostContext& context, AdmissionQueue& queue, JobErrorHandler& error_handler)
    : context_(context),
      error_handler_(error_handler),
      ticket_(context.get_job_id(), queue, context.loader->get_cache()) {}

AdmissionResponder::~AdmissionResponder() {
  if (context_.participant.get_status() != Participant::Status::kFinished &&
      keeps_queue_position(context_.get_state().plan))
    ticket_.keep_rank();
}

void AdmissionResponder::request_admission(const RequestAdmission& request) {
  const wire::JobSummary& job = context_.polled_job = request.job;
  if (job.restart_epoch() != 0) context_.loader->get_dataset_loader().require_fresh_input();
  if (context_.get_state().memory_refusal) return report_local_rows(context_);
  ticket_.request_admission(job, request.mode, context_.count_workers());
}

void AdmissionResponder::answer_decided_poll() {
  const bool has_decision = ticket_.take_decision();
  context_.loader->get_dataset_loader().set_admitted(ticket_.get_capacity().has_value());
  if (has_decision) answer_poll();
}

void AdmissionResponder::answer_poll() {
  if (!ticket_.get_capacity() && context_.polled_job.has_local_input() && is_demoted(context_.polled_job))
    return report_local_rows(context_);
  const BlockStore& block_store = context_.resources.block_store;
  const bool uses_several_workers = compute_useful_worker_count(context_.polled_job) > 1;
  const bool places_blocks = !context_.polled_job.column_groups().empty() && uses_several_workers;
  const bool reports_capacity = places_blocks || (context_.polled_job.reads_files() && uses_several_workers);
  const uint64_t capacity_bytes = reports_capacity ? block_store.measure_capacity_bytes() : 0;
  const auto create_reply = [this, capacity_bytes](const RangeSet& present_rows, const RangeSet& cached_rows,
                                                   const RangeSet& changed_rows = {},
                                                   wire::BlockSummary blocks = {}) -> Reply {
    blocks.set_capacity_bytes(capacity_bytes);
    return [=, this](Participant& participant) {
      const std::optional<wire::Capacity> capacity = ticket_.get_capacity();
      if (!capacity) return participant.handle_admission(std::nullopt);
      const RangeSet rows = present_rows.compute_difference(error_handler_.get_policy().get_unreadable_rows());
      const RangeSet& avoided_rows = error_handler_.get_policy().get_avoided_rows();
      participant.handle_admission(Admission{*capacity, rows.compute_difference(avoided_rows), cached_rows,
                                             rows.compute_intersection(avoided_rows), changed_rows, blocks});
    };
  };
  const RangeSet all_rows({0, context_.polled_job.row_count()});
  // Only a first or resumed plan with several members uses the cached rows.
  const bool may_use_history = !context_.get_state().is_member() && uses_several_workers;
  const auto history = may_use_history ? ShardHistory::find_instance(context_.loader->get_cache()) : nullptr;
  RangeSet cached_rows;
  if (history) {
    for (const RowRange shard : history->list_assigned_shards(context_.polled_job.inventory_digest()))
      cached_rows.insert(shard);
  }
  // Without a stored manifest, other files would give other bin edges.
  const bool searches_history = history && cached_rows.empty() && context_.polled_job.cites_manifest();
  const bool is_local = context_.polled_job.has_local_input();
  // A worker offers the rows of a plain path without looking for it, until a read has failed.
  const RangeSet suspect_rows = error_handler_.get_policy().get_suspect_rows();
  // A member's blocks of other rows do not affect the next plan.
  const std::optional<Slot> slot = context_.get_state().find_own_slot();
  RangeSet block_rows;
  if (places_blocks && block_store.has_column_groups())
    block_rows = slot ? context_.get_state().plan->list_row_group_rows(*slot) : all_rows;
  if ((!is_local && !searches_history && suspect_rows.empty() && block_rows.empty()) || !ticket_.get_capacity())
    return context_.create_reply_poster()(create_reply(all_rows, cached_rows));
  context_.call_store(
      [=, this, &block_store, job = context_.polled_job,
       assigned_rows = error_handler_.get_policy().get_assigned_rows()](JobLoader& loader) -> Reply {
        const std::shared_ptr<const Dataset> dataset = loader.get_dataset_loader().load_dataset(job.inventory_digest());
        const RangeSet absent_rows = find_absent_rows(dataset->get_storage(), dataset->get_inventory(), suspect_rows);
        const RangeSet rows = dataset->find_readable_rows().compute_difference(absent_rows);
        RangeSet changed_rows = dataset->find_changed_rows(all_rows.compute_difference(rows));
        changed_rows.insert(find_deleted_rows(dataset->get_inventory(), absent_rows));
        const Reply reply =
            create_reply(rows, searches_history ? history->find_assigned_rows(*dataset) : cached_rows, changed_rows,
                         summarize_blocks(list_stored_stripes(block_store, *dataset, job, block_rows),
                                          needs_complete_blocks(job), rows.size()));
        return [this, reply, error = find_version_error(*dataset, assigned_rows.compute_difference(rows))](
                   Participant& participant) {
          error_handler_.get_policy().record_file_check(error);
          reply(participant);
        };
      },
      [=, this](const Error& error) {
        if (is_local) error_handler_.record_error(error);
        create_reply(is_local ? RangeSet() : all_rows, {})(context_.participant);
      });
}

void AdmissionResponder::set_rank(StoreSnapshot& snapshot, const JobRecord& record) {
  // A job without input must not take turns ahead of others, or suspend them. It regains its priority once its local://
  // files return, or it has run for the promotion duration.
  if (context_.participant.get_proposer().get_blocker().was_admitted && !context_.get_state().is_member())
    requeue_time_ms_ = get_unix_time_ms();
  const PlanPointer& plan = snapshot.latest_plan;
  const bool is_without_input = plan && plan->is_suspended() && !keeps_queue_position(plan);
  wire::QueueRank rank;
  rank.set_priority(static_cast<uint32_t>(requeue_time_ms_ || is_without_input ? JobPriority::kLow : record.priority));
  rank.set_time_ms(
      std::max(record.submission_time_ms, requeue_time_ms_.value_or(is_without_input ? adoption_time_ms_ : 0)));
  merge_rank(*snapshot.job.mutable_rank(), rank);
}

}  // namespace exactsplit
