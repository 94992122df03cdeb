#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "protocol/core/decision_log.h"
#include "protocol/core/plan.h"

namespace exactsplit {

// Identifies one step in one epoch. A reply with an outdated token is ignored.
struct StepToken {
  uint64_t epoch = 0;
  uint32_t step_index = 0;
  uint64_t history_checksum = 0;  // Of the decisions before the step.
  bool operator==(const StepToken&) const = default;
};

struct ReceivedMessage {
  WorkerIdentity sender;
  wire::Message message;
  Bytes payload;
};

// Replies to actions.

struct PreparedStep {
  StepLayout layout;  // Has no tile after the job's last step.
  std::function<void(uint64_t key, ByteView entry, Bytes& merged)> merge_entry;  // See Step::merge_entry.
  ColumnGroupSet stored_groups;     // This member has most of their blocks of its row group's rows.
  bool has_room_for_slices = true;  // The memory that PrepareStep::may_count_slices asks for is reserved.
};

struct TileComputed {
  uint32_t tile_index = 0;
  std::vector<RowRange> shards;  // As in ComputeTile.
  std::vector<Bytes> partials;   // Together they cover each row of `shards` once.
};

struct TileMerged {
  uint32_t tile_index = 0;
  Bytes partial;
};

struct TileFinalized {
  uint32_t tile_index = 0;
  TileResult result;
};

using TaskResult = std::variant<TileComputed, TileMerged, TileFinalized>;

struct TilesLookedUp {
  std::vector<TileLookup> tiles;  // Those of which something was found.
  bool awaits_other_job = false;  // See Step::awaits_other_job.
};

struct Admission {
  wire::Capacity capacity;
  RangeSet readable_rows;
  RangeSet cached_rows;     // This worker's rows in its latest job on any of the files.
  RangeSet retryable_rows;  // It has failed to read them, so it gets them only if no other worker is found.
  RangeSet changed_rows;    // It held their only copy, which has changed.
  wire::BlockSummary blocks;
  bool is_granted = true;  // Otherwise the worker has no memory for the job, and only readable_rows is set.
};

struct StoreSnapshot {
  bool has_outcome = false;  // If true, the other fields are unused.
  PlanPointer latest_plan;   // Null if the store has none.
  wire::JobSummary job;
  std::vector<WorkerIdentity> leased_workers;
  // Those of them that have missed several renewals. They have failed, or could not store a plan. Empty without a plan.
  std::set<Incarnation> overdue_workers;
  DecisionLog checkpoints;
  bool has_crashed_reader = false;
  // Rows that have crashed the readers of one machine repeatedly, and the workers that should not read them again.
  RangeSet crashing_rows;
  std::set<Incarnation> suspected_readers;
  Incarnation acceptor = 0;
  std::shared_ptr<const std::vector<uint64_t>> stripe_bounds;  // The first row of each stripe. May be null.
  bool omits_checkpoints = false;  // The job is requeued, and has no memory for them until it is admitted.
  // With one of these two, only latest_plan, leased_workers and acceptor are complete.
  bool is_busy = false;                               // Other work holds the memory for the job's file list.
  std::optional<wire::MemoryRefusal> memory_refusal;  // This worker can never hold that list, or the checkpoints.
};

// Actions that a Participant asks its host to perform. Each comment names the method that takes the reply, or the
// TaskResult for handle_task_result.

// `peer` may be this worker.
struct SendMessage {
  WorkerIdentity peer;
  wire::Message message;
  Bytes payload;
};

// This worker is a member of `plan`. Tasks of earlier epochs may be dropped.
struct BeginEpoch {
  PlanPointer plan;
  Slot slot = 0;
  std::vector<RowRange> shards;  // Of this member's rows.
  double streaming_seconds = 0;  // See estimate_streaming_duration.
};

// This worker is no longer a member, so its tasks of earlier epochs may be dropped.
struct CancelTasks {};

// Create the step that follows `decisions`, which need not extend the previous ones. Reply: handle_step_prepared.
struct PrepareStep {
  StepToken token;
  DecisionLog decisions;
  bool may_count_slices = false;  // Reserve estimate_slice_memory for the step.
};

// Find the parts of `tasks` that are not yet among their cached_parts. Reply: handle_lookup_result.
struct LookUpTiles {
  StepToken token;
  std::vector<TileTask> tasks;
  RangeSet owned_tiles;
};

// Announces the step's ComputeTile actions that are not stolen, so that their input is read ahead. They follow in this
// order, but any of the tiles and shards may be omitted.
struct AnnounceTiles {
  std::vector<uint32_t> tile_indices;  // Ascending.
  std::vector<RowRange> shards;
  RangeSet shared_tiles;  // The others omit the shards of other members.
};

// Compute the tile over `shards`, which may be those of other members. Reply: TileComputed.
struct ComputeTile {
  StepToken token;
  TileTask task;
  std::vector<RowRange> shards;  // Disjoint, and at least one.
  bool is_stolen = false;
};

// Reply: TileMerged.
struct MergeTile {
  StepToken token;
  TileTask task;
  std::vector<Bytes> partials;
};

// Reply: TileFinalized.
struct FinalizeTile {
  StepToken token;
  TileTask task;
  std::vector<Bytes> partials;
};

// Keep the compute threads busy for a moment, so that the speed of a member without tasks is measured.
struct ProbeSpeed {};

// Reserve memory for the job, unless that is done, and find the readable rows. Reply: handle_admission.
struct RequestAdmission {
  wire::JobSummary job;
  wire::Poll::Mode mode = wire::Poll::FIRST;
};

struct ReleaseAdmission {};

// Read the job's state from the store. Reply: handle_snapshot.
struct LoadStoreSnapshot {
  bool needs_checkpoints = false;
  bool is_admitted = false;  // All workers of the last poll have admitted the job.
};

// List the leased workers. Reply, unless that fails: handle_worker_list.
struct ListWorkers {
  double max_age_seconds = 0;
};

// Store those of `decisions` that the store lacks, and then `tiles`. Reply, also after a failure:
// handle_checkpoints_stored.
struct StoreCheckpoints {
  DecisionLog decisions;
  std::shared_ptr<wire::TileCheckpoint> tiles;  // Of the step that follows `decisions`. May be null.
};

// Put the plan if its epoch has none. Reply: handle_plan_stored.
struct StorePlan {
  PlanPointer plan;
  std::optional<StoreCheckpoints> checkpoints;  // To be stored first, if that is possible.
};

// Read the stored tiles of the step that follows `decisions`. Reply, with no tile after a failure:
// handle_tile_checkpoint.
struct LoadTileCheckpoint {
  StepToken token;
  DecisionLog decisions;
};

// The statistics of a step that was decided.
struct RecordStatistics {
  wire::StepSummary summary;
  std::vector<wire::MemberStatistics> members;  // Empty except on the root.
};

// Look for the job's outcome. Reply: finish_job, or else, also after a failure, handle_absent_outcome.
struct CheckOutcome {
  bool ends_without_record = false;  // The job has also ended if the store has lost its record.
};

// Store the job's output, or `error`, unless the job has an outcome. Reply: finish_job or handle_save_failure.
struct StoreOutcome {
  std::optional<Error> error;
};

using Action = std::variant<SendMessage, BeginEpoch, CancelTasks, PrepareStep, LookUpTiles, AnnounceTiles, ComputeTile,
                            ListWorkers, MergeTile, FinalizeTile, ProbeSpeed, RequestAdmission, ReleaseAdmission,
                            LoadStoreSnapshot, StorePlan, StoreCheckpoints, LoadTileCheckpoint, RecordStatistics,
                            CheckOutcome, StoreOutcome>;
using ActionQueue = std::vector<Action>;

}  // namespace exactsplit
