#include "worker/engine/job_error_handler.h"

#include <algorithm>

#include "input/csv/decoded_file.h"
#include "input/dataset.h"
#include "input/paths/file_uri.h"
#include "jobs/apply/output_directory.h"
#include "protocol/placement/holder_selection.h"
#include "protocol/reduction/row_slice.h"
#include "store/s3_client.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// Without TLS, invalid content may come from a corrupt response instead of the object.
bool may_have_corrupt_responses(const Dataset& dataset) {
  const auto is_s3_uri = [](const std::string& uri) { return uri.starts_with(kS3Scheme); };
  return std::ranges::any_of(dataset.list_files({0, dataset.get_row_count()}), is_s3_uri) &&
         get_configured_endpoint().starts_with("http://");
}

// A new plan replaces a suspected member, or waits for it, and the transfers then continue.
bool is_transfer_failure(const ParticipantState& state, const Error& error, RowRange shard) {
  if (shard.empty() || !state.is_member() || !state.plan->get_content().job().has_local_input() ||
      is_output_error(error)) {
    return false;
  }
  const Incarnation member = state.plan->get_member(state.plan->find_row_member(shard.begin)).incarnation();
  return member != state.options.identity.incarnation && !std::ranges::binary_search(state.suspected_peers, member);
}

// A slice may cut a shard. Each epoch would then move only that part to another worker.
RowRange find_whole_shard(const Plan& plan, RowRange rows) {
  if (!may_count_slices(plan) || plan.is_suspended()) return rows;
  for (const RowRange shard :
       plan.list_shards(plan.find_row_member(rows.begin), plan.get_content().initial_capacity().shard_rows())) {
    if (shard.compute_intersection(rows) == rows) return shard;
  }
  return rows;
}

}  // namespace

void JobErrorHandler::fail_epoch(const Error& error) {
  if (record_error(error)) context_.participant.restart_epoch(error);
}

bool JobErrorHandler::has_output_error() const {
  const std::optional<Error>& error = policy_.get_last_error();
  return error && is_output_error(*error);
}

// The worker gets rows again only if no other one can read them. Stolen rows show nothing.
bool JobErrorHandler::record_disk_refusal(uint64_t epoch, RowRange shard) {
  constexpr size_t kMaxEpochCount = 3;
  policy_.disable_avoidance_timeout();
  if (shard.empty() || policy_.get_assigned_rows().contains(shard.begin)) disk_refusal_epochs_.insert(epoch);
  return context_.count_workers() > 1 && disk_refusal_epochs_.size() <= kMaxEpochCount;
}

void JobErrorHandler::handle_task_error(StepToken token, const Error& error, RowRange shard) {
  // Its other shards are likely to fail alike, so it declines all rows.
  if (is_disk_limit_refusal(error) && record_disk_refusal(token.epoch, shard))
    return handle_task_error(token, Error(ErrorKind::kUnavailable, error.what()), /*shard=*/{});
  if (is_unavailability(error)) {
    // A worker that cannot load the job cannot read any of its rows.
    const Plan& plan = *context_.get_state().plan;
    const RowRange rows =
        shard.empty() ? RowRange{0, plan.get_content().job().row_count()} : find_whole_shard(plan, shard);
    // The worker may hold the only copy of the shard's other files.
    const Dataset* dataset = context_.loader->get_dataset_loader().find_dataset();
    const RangeSet failed_rows = dataset != nullptr ? dataset->find_failed_rows(rows) : RangeSet();
    policy_.record_read_failure(rows, failed_rows.empty() ? RangeSet(rows) : failed_rows);
  }
  const bool is_first_error = context_.get_state().is_current(token) && policy_.record_failed_epoch(token.epoch);
  if (!(is_first_error || is_job_refusal(error)) || !record_error(error)) return;
  context_.participant.restart_epoch(
      is_transfer_failure(context_.get_state(), error, shard)
          ? Error(error.get_kind(), fmt::format("{}{}", kTransferFailurePrefix, error.what()))
          : error);
}

bool JobErrorHandler::record_error(const Error& error) {
  if (error.get_cause() == ErrorCause::kMemoryLimit) {
    if (const uint64_t denied_state_bytes = context_.loader->get_cache().get_denied_state_bytes();
        denied_state_bytes != 0) {
      context_.participant.requeue_job(denied_state_bytes);
      return false;
    }
    const PlanPointer& plan = context_.get_state().plan;
    context_.participant.decline_job(
        context_.resources.memory_budget.encode_refusal(error, plan ? plan->get_content().job() : context_.polled_job));
    return false;
  }
  if (const Dataset* dataset = context_.loader->get_dataset_loader().find_dataset();
      dataset != nullptr && error.get_cause() == ErrorCause::kInputContent) {
    dataset->invalidate_cached_objects();
    if (context_.get_state().needs_restart) return false;
    if (may_have_corrupt_responses(*dataset) && context_.participant.try_restart_job()) {
      log_info(context_.get_job_id(), "fetching the input again, because an S3 response may be corrupt: {}",
               error.what());
      return false;
    }
  }
  if (policy_.record_error(error)) return true;
  const bool may_be_local = error.get_kind() == ErrorKind::kInternal && context_.count_workers() > 1;
  if (!may_be_local || !context_.participant.try_withdraw(error)) context_.participant.fail_job(error);
  return false;
}

}  // namespace exactsplit
