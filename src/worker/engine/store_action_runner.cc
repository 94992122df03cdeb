#include "worker/engine/store_action_runner.h"

#include <chrono>
#include <tuple>

#include "jobs/apply/output_directory.h"
#include "protocol/job_saver.h"
#include "step/program_traits.h"
#include "worker/inventory/inspection_transport.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// Omits the tiles if there is no memory for their copies.
void store_checkpoints(JobLoader& loader, const Plan& plan, StoreCheckpoints checkpoints) {
  const uint64_t size_bytes = checkpoints.tiles ? estimate_checkpoint_memory(plan, *checkpoints.tiles) : 0;
  const std::optional<Reservation> reservation =
      size_bytes == 0 ? Reservation() : loader.get_cache().try_reserve(size_bytes);
  if (!reservation) {
    log_warning(loader.get_job_id(), "tile checkpoint skipped: cannot reserve size_bytes={}", size_bytes);
    checkpoints.tiles.reset();
  }
  loader.get_recovery_store().store_checkpoints(plan, checkpoints);
}

// An acceptor that is too small has passed the job on. A larger worker with its files may still start.
StoreSnapshot load_snapshot(JobLoader& loader, const LoadStoreSnapshot& request, Incarnation worker, bool may_wait) {
  try {
    return loader.get_snapshot_loader().load_snapshot(request);
  } catch (const PeerMemoryRefusal& error) {
    if (!may_wait || loader.get_definition().load_record()->acceptor == worker) throw;
    throw_unavailable("{}; waiting for a worker that has the files and more memory", error.what());
  }
}

}  // namespace

void StoreActionRunner::perform_action(const LoadStoreSnapshot& action) {
  const ParticipantState& state = context_.get_state();
  context_.call_store(
      [action, this, worker = state.options.identity.incarnation,
       may_wait = state.store_uptime < state.get_timeouts().get_stall_timeout()](JobLoader& loader) -> Reply {
        StoreSnapshot snapshot = load_snapshot(loader, action, worker, may_wait);
        if (snapshot.has_outcome) return &Participant::finish_job;
        return [this, snapshot = std::move(snapshot),
                record = loader.get_definition().load_record()](Participant& participant) mutable {
          admission_.set_rank(snapshot, *record);
          progress_.begin_planning();
          participant.handle_snapshot(snapshot);
        };
      },
      [this](const Error& error) {
        error_handler_.record_error(error);
        context_.participant.handle_snapshot(std::nullopt);
      });
}

void StoreActionRunner::perform_action(const ListWorkers& action) {
  const std::chrono::duration<double> max_age(action.max_age_seconds);
  context_.call_store(
      [&directory = context_.resources.services.worker_directory, max_age](JobLoader&) -> Reply {
        return [workers = directory.list_workers(std::chrono::ceil<std::chrono::milliseconds>(max_age))](
                   Participant& participant) { participant.handle_worker_list(workers); };
      },
      [this](const Error& error) { log_debug(context_.get_job_id(), "cannot list the workers: {}", error.what()); });
}

void StoreActionRunner::perform_action(const StorePlan& action) {
  context_.call_store(
      [action, is_probe = context_.participant.get_proposer().is_takeover_probe(),
       &job_store = context_.resources.services.job_store](JobLoader& loader) -> Reply {
        // The put of an existing plan only reads.
        if (is_probe) loader.get_recovery_store().probe_plan_write();
        try {
          if (action.checkpoints) store_checkpoints(loader, *action.plan, *action.checkpoints);
        } catch (const Error& error) {
          log_warning(loader.get_job_id(), "checkpoint skipped: {}", error.what());
        }
        const PlanPointer plan = loader.get_snapshot_loader().store_plan(action.plan);
        // A cancellation by release 0.4 does not abort the output, and reaches only the members of a stored plan.
        if (plan->get_epoch() == 1 && get_program_traits(loader.get_definition().load_record()->kind).writes_output &&
            job_store.has_outcome(*loader.get_definition().load_record())) {
          job_store.schedule_cleanup(loader.get_job_id());
          return &Participant::finish_job;
        }
        return [plan](Participant& participant) { participant.handle_plan_stored(plan); };
      },
      [this](const Error& error) {
        error_handler_.record_error(error);
        context_.participant.handle_plan_stored(nullptr);
      });
}

void StoreActionRunner::perform_action(const StoreCheckpoints& action) {
  context_.call_store(
      [action, plan = context_.get_state().plan,
       &job_store = context_.resources.services.job_store](JobLoader& loader) -> Reply {
        if (!loader.get_definition().is_record_stored()) return &Participant::finish_job;
        store_checkpoints(loader, *plan, action);
        // The job may have ended meanwhile, or been cancelled by a worker that failed before it told the members.
        if (!job_store.load_outcome(*loader.get_definition().load_record()))
          return &Participant::handle_checkpoints_stored;
        job_store.schedule_cleanup(loader.get_job_id());
        return &Participant::finish_job;
      },
      [this](const Error& error) {
        log_warning(context_.get_job_id(), "checkpoint skipped: {}", error.what());
        context_.participant.handle_checkpoints_stored();
      });
}

void StoreActionRunner::perform_action(const LoadTileCheckpoint& action) {
  context_.call_store(
      [action, plan = context_.get_state().plan](JobLoader& loader) -> Reply {
        wire::TileCheckpoint checkpoint = loader.get_recovery_store().load_tile_checkpoint(*plan, action.decisions);
        if (const uint64_t tile_count = decode_range_set(checkpoint.finished_tiles()).size(); tile_count != 0) {
          log_info(loader.get_job_id(), "step_index={} has a checkpoint with tile_count={}", action.token.step_index,
                   tile_count);
        }
        return [token = action.token, checkpoint = std::move(checkpoint)](Participant& participant) mutable {
          participant.handle_tile_checkpoint(token, std::move(checkpoint));
        };
      },
      [this, token = action.token](const Error& error) {
        log_warning(context_.get_job_id(), "cannot load the tile checkpoint: {}", error.what());
        context_.participant.handle_tile_checkpoint(token, {});
      });
}

void StoreActionRunner::perform_action(const CheckOutcome& action) {
  context_.call_store(
      [action, &job_store = context_.resources.services.job_store](JobLoader& loader) -> Reply {
        const auto record = job_store.load_record(loader.get_job_id(), RecordContent::kWithoutDocuments);
        const bool has_record = record && loader.get_definition().bind_record(record->checksum);
        const bool has_ended = has_record ? job_store.has_outcome(*record) : action.ends_without_record;
        return has_ended ? &Participant::finish_job : &Participant::handle_absent_outcome;
      },
      [this](const Error& error) {
        log_debug(context_.get_job_id(), "outcome check skipped: {}", error.what());
        context_.participant.handle_absent_outcome();
      });
}

void StoreActionRunner::store_outcome(JobCompletion completion) {
  const StoreOutcome action{completion.error};
  context_.call_store(
      [completion = std::move(completion),
       &job_store = context_.resources.services.job_store](JobLoader& loader) -> Reply {
        write_outcome(completion, loader, job_store);
        return &Participant::finish_job;
      },
      [action, this](const Error& error) {
        if (!error_handler_.record_error(error) && !action.error) return;
        if (is_output_error(error) && context_.count_workers() > 1)
          std::ignore = context_.participant.try_withdraw(error);
        context_.participant.handle_save_failure(action, error);
      });
}

}  // namespace exactsplit
