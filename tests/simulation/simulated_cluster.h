#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "protocol/participant.h"
#include "simulation/model_job.h"

namespace exactsplit {

class SimulatedWorker;

// A wrong decision or a broken bound.
class SafetyViolation : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The rows whose blocks a machine has, by the group_index of their tiles.
using SimulatedDisk = std::map<uint32_t, RangeSet>;

struct SimulationOptions {
  uint64_t seed = 0;
  size_t machine_count = 1;
  uint32_t radix = 32;
  uint32_t window_tile_count = 8;
  ModelJob job;
  Seconds tile_seconds = 0.05;  // For one tile of an equal share of the rows.
  size_t replica_count = 0;     // Machines that can read each row. 0 means all.
  uint32_t shards_per_machine = 3;
  Seconds merge_seconds = 0;        // Of the compute thread, for each merged partial sum.
  Seconds table_seconds = 0;        // For each task, however few rows it has.
  size_t member_count = 0;          // That the job can use. 0 means all machines.
  Seconds shared_link_seconds = 0;  // For each bulk message, on a congested link that all machines share.
  bool has_crashed_reader = false;
  Seconds tick_seconds = 0.25;              // A worker's are 0.05 s apart, which is slower to simulate.
  Seconds load_seconds = 0;                 // Before a participant's first step.
  size_t started_machine_count = SIZE_MAX;  // The others are down until start_machine.
  double stored_block_cost = 1;       // Of a task over stored blocks. Below 1, each task leaves its blocks on the disk.
  uint64_t block_capacity_bytes = 0;  // That workers report.
  bool moves_blocks = false;
  double shared_setup_share = 1;        // Of shard_setup_cost, for a shard whose state comes from another member.
  double ordering_cost = 0;             // In tiles, before a worker builds its first block of another member's shard.
  uint32_t thread_count = 1;            // That the protocol assumes. Tasks run one after the other.
  std::vector<SimulatedDisk> disks;     // By machine, from an earlier job. May be shorter than machine_count.
  std::vector<RangeSet> readable_rows;  // By machine. Unless it is empty, it replaces replica_count.
  size_t workers_per_host = 1;          // Adjacent machines have the same host in their addresses.
  uint32_t host_core_count = 0;
  bool requests_worker_count = true;
};

struct NetworkConditions {
  double duplicate_probability = 0;
  double delay_probability = 0;  // Of a delay of up to 6 s, which also reorders messages and outlasts epochs.
  double loss_probability = 0;   // Most losses are reported to the sender as a reset.
  std::function<bool(size_t from, size_t to)> is_blocked;
  bool refuses_blocked_messages = false;  // As a firewall's REJECT rule does, instead of dropping them.
  bool loses_announcements = false;       // Drops every plan announcement to another worker.
  Seconds max_connect_time = 0;
};

struct SimulatedStore {
  std::map<uint64_t, PlanPointer> plans;
  DecisionLog checkpoints;                                    // The longest history.
  std::map<uint64_t, wire::TileCheckpoint> tile_checkpoints;  // The last one written, by history checksum.
  size_t checkpoint_write_count = 0;
  std::map<Incarnation, std::pair<WorkerIdentity, Seconds>> leases;  // With the time of the last renewal.
  bool has_outcome = false;
  Seconds stall_end_time = 0;
  size_t request_count = 0;
  std::function<void(size_t machine)>
      handle_write;  // Called after a write of a plan or of checkpoints, before its reply.

  void add_checkpoints(const StoreCheckpoints& action) {
    if (action.decisions.size() > checkpoints.size()) checkpoints = action.decisions;
    if (action.tiles) tile_checkpoints[action.decisions.get_checksum()] = *action.tiles;
  }
  // Of the first step without a stored decision.
  size_t count_stored_tiles() {
    return decode_range_set(tile_checkpoints[checkpoints.get_checksum()].finished_tiles()).size();
  }
};

// Runs one job on production Participants in one thread. A run is a pure function of the options and scheduled events.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(const SimulationOptions& simulation_options);
  ~SimulatedCluster();

  void schedule_event(Seconds delay, std::function<void()> event);
  // Returns whether `condition` became true within `timeout`. Throws SafetyViolation, or the protocol's own Error.
  bool run_until(const std::function<bool()>& condition, Seconds timeout);
  bool run_until_outcome(Seconds timeout);
  // Returns a number in [0, `limit`).
  double draw_number(double limit = 1);
  size_t draw_index(size_t count) { return random_() % count; }

  // After a silent crash, peers get no reset until the machine restarts.
  void crash_machine(size_t machine, bool is_silent);
  // Does nothing if the machine runs.
  void start_machine(size_t machine);
  void send_message(const SimulatedWorker& sender, SendMessage action);
  // Throws SafetyViolation unless each of `decisions` is the expected one after those before it.
  void check_decisions(const DecisionLog& decisions);
  [[nodiscard]] PlanPointer get_latest_plan() const;
  [[nodiscard]] std::vector<WorkerIdentity> list_leased_workers() const;
  [[nodiscard]] std::set<Incarnation> list_overdue_workers() const;

  const SimulationOptions options;
  Seconds now = 0;
  NetworkConditions network;
  Seconds shared_link_end_time = 0;
  uint64_t shared_link_message_count = 0;
  SimulatedStore store;
  std::vector<std::shared_ptr<SimulatedWorker>> workers;  // By machine. Null while it is down.
  std::vector<SimulatedDisk> disks;                       // By machine. They survive crashes.
  uint64_t built_row_count = 0;  // The sum over tile groups of the rows whose blocks were built.
  size_t decision_count = 0;
  bool has_divergent_histories = false;  // Members have applied different decisions at one step index.
  size_t computed_tile_count = 0;
  size_t finalized_tile_count = 0;
  std::set<std::pair<uint32_t, uint32_t>> finished_tiles;  // The step and tile index of those ever finalized.
  size_t stolen_task_count = 0;
  size_t prepared_shard_count = 0;  // The sum over steps and members of the shards that each counted.
  std::map<wire::Message::BodyCase, size_t> message_counts;
  size_t merge_count = 0;
  size_t continued_tile_count = 0;  // The tiles that were finalized with a saved sum.
  // By machine: those that it has exchanged a message with, and when their connection opened.
  std::vector<std::map<size_t, Seconds>> contacts;

 private:
  void deliver_message(Incarnation receiver, const std::shared_ptr<ReceivedMessage>& message);

  std::mt19937_64 random_;
  std::map<size_t, std::set<uint64_t>> checked_histories_;  // By the index of their last step.
  std::multimap<Seconds, std::function<void()>> events_;
  std::vector<bool> is_silent_;
  std::vector<size_t> machines_{0};  // By incarnation.
};

}  // namespace exactsplit
