#pragma once

#include <optional>
#include <string>

#include "protocol/core/actions.h"
#include "store/store.h"

namespace exactsplit {

// Returns nothing for a corrupt or unreadable object too: all recovery state can be recomputed.
std::optional<Bytes> read_intact_object(Store& store, const std::string& key);

// One job's plans, checkpoints and crash records. Methods block and throw as Store does. Thread-safe.
class RecoveryStore {
 public:
  // `store` must outlive this object. Objects are skipped if they are corrupt or unreadable, or belong to a record
  // whose checksum is not `record_checksum`.
  RecoveryStore(Store& store, const std::string& job_id, uint64_t record_checksum = 0);

  // Returns null if the job has no plan.
  [[nodiscard]] PlanPointer load_latest_plan() const;
  // Returns null if the first key of `epoch` has no usable plan, or the store fails.
  [[nodiscard]] PlanPointer try_load_plan(uint64_t epoch) const;
  // Returns the plan of `plan`'s epoch, which is another one if that was stored first. No result depends on
  // a plan's durability, so `needs_barrier` only tests that the store takes durable writes.
  [[nodiscard]] PlanPointer store_plan(const PlanPointer& plan, bool needs_barrier = false) const;
  // The same in fewer round trips, if other proposers are unlikely.
  [[nodiscard]] PlanPointer store_uncontended_plan(const PlanPointer& plan) const;
  // Puts and removes an empty object at the key of epoch 0, which no plan has.
  void probe_plan_write() const;

  // Returns the longest stored history, up to its first defective decision. Calls `check_size` with the decisions'
  // total size so far, after each.
  [[nodiscard]] DecisionLog load_checkpoints(const Plan& plan, const std::function<void(uint64_t)>& check_size) const;
  // Returns the intact checkpoint with the most tiles of the step that follows `decisions`, or an empty one.
  [[nodiscard]] wire::TileCheckpoint load_tile_checkpoint(const Plan& plan, const DecisionLog& decisions) const;
  // Also removes the earlier tile checkpoints, except the last of the same step.
  void store_checkpoints(const Plan& plan, const StoreCheckpoints& checkpoints) const;

  [[nodiscard]] std::vector<wire::CrashRecord> load_crashes() const;
  // `start_time_ms` is the Unix time at which `worker` started.
  void store_crash(const WorkerIdentity& worker, int64_t start_time_ms, RowRange rows, std::string_view uri = {},
                   std::string_view file_version = {}) const;

 private:
  // Returns null if the plan is skipped.
  [[nodiscard]] PlanPointer read_plan(const std::string& key) const;
  [[nodiscard]] std::string get_crash_suffix() const;
  [[nodiscard]] std::string get_checkpoint_prefix(const Plan& plan) const;
  [[nodiscard]] std::string get_tile_prefix(const Plan& plan) const;

  Store& store_;
  std::string job_id_;
  std::string prefix_;
  uint64_t record_checksum_;
};

}  // namespace exactsplit
