#include "protocol/job_saver.h"

#include <algorithm>
#include <cmath>

namespace exactsplit {
namespace {

// Many members may find the same error. Each waits this much longer before it writes to the store.
constexpr Seconds kErrorDelayPerRank = 0.005;
// A tile checkpoint has all finished tiles of its step, so a large one delays the next.
constexpr double kTileCheckpointBytesPerSecond = 4 << 20;
// A long step risks this part of its age, so its number of checkpoints grows only logarithmically.
constexpr double kTileCheckpointIntervalPerAge = 0.02;
// After a departure, the job risks at most this part of the time since then. The next members may live no longer than
// the last ones, and a fixed interval that exceeds their lifetime would store nothing.
constexpr double kCheckpointIntervalPerDepartureAge = 0.125;
// ParticipantState::now advances only with ticks, so a shorter interval would last until the next one.
constexpr Seconds kMinCheckpointInterval = 0.05;

// Encoding and storing a checkpoint copies it, while the step's tasks use their memory.
constexpr uint64_t kCheckpointCopyCount = 3;
// After this many epochs in a row without progress, a checkpoint is worth evicting cached data.
constexpr uint32_t kLargeCheckpointStalledEpochCount = 2;

// Larger entries need a reservation.
uint64_t get_max_tile_checkpoint_bytes(const Plan& plan) {
  return std::max(uint64_t{1} << 20, plan.get_content().initial_capacity().credit_bytes() / 4);
}

Seconds get_max_checkpoint_interval(const ParticipantState& state) {
  const wire::ChurnRecord& churn = state.plan->get_content().churn();
  if (!churn.has_seconds_since_departure()) return HUGE_VAL;
  return (churn.seconds_since_departure() + state.now - state.plan_time) * kCheckpointIntervalPerDepartureAge;
}

Seconds omit_short_interval(Seconds interval) { return interval < kMinCheckpointInterval ? 0 : interval; }

uint64_t count_bytes(const ResultEntries& entries) {
  uint64_t size_bytes = 0;
  for (const auto& [key, value] : entries) size_bytes += sizeof(key) + value.size();
  return size_bytes;
}

}  // namespace

uint64_t estimate_checkpoint_memory(const Plan& plan, const wire::TileCheckpoint& checkpoint) {
  uint64_t size_bytes = 0;
  for (const auto& entry : checkpoint.entries().entries()) size_bytes += sizeof(entry.key()) + entry.value().size();
  return size_bytes > get_max_tile_checkpoint_bytes(plan) ? kCheckpointCopyCount * size_bytes : 0;
}

double JobSaver::get_rank() const {
  const std::optional<Slot> slot = state_.find_own_slot();
  if (!slot) return 0;
  const std::vector<Slot>& members = state_.plan->get_topology().get_members();
  return static_cast<double>(std::ranges::lower_bound(members, *slot) - members.begin());
}

void JobSaver::schedule_error(const Error& error) {
  if (error_store_time_) return;
  pending_error_ = error;
  error_store_time_ = state_.now + kErrorDelayPerRank * get_rank();
  advance_time();
}

void JobSaver::advance_time() {
  if (pending_error_ && state_.now >= *error_store_time_) {
    state_.actions.emplace_back(StoreOutcome{std::exchange(pending_error_, std::nullopt)});
  }
  if (retry_ && state_.now >= retry_->time) state_.actions.emplace_back(std::exchange(retry_, std::nullopt)->action);
  if (state_.is_root() && !is_storing_checkpoints_) store_checkpoints_when_due();
}

std::shared_ptr<wire::TileCheckpoint> JobSaver::create_tile_checkpoint() const {
  const JobHistory& history = state_.history;
  auto checkpoint = std::make_shared<wire::TileCheckpoint>();
  *checkpoint->mutable_finished_tiles() = encode_range_set(history.get_finished_tiles());
  *checkpoint->mutable_entries() = encode_entries(history.get_entries());
  for (const auto& [key, sum] : history.get_saved_sums().get_sums()) *checkpoint->add_saved_sums() = sum;
  return checkpoint;
}

StoreCheckpoints JobSaver::create_suspension_checkpoints() const {
  StoreCheckpoints checkpoints{state_.history.get_decisions(), state_.is_root() ? create_tile_checkpoint() : nullptr};
  if (checkpoints.tiles) checkpoints.tiles->set_is_stalled(!state_.history.has_new_tiles());
  return checkpoints;
}

void JobSaver::store_checkpoints_when_due() {
  const Timeouts timeouts = state_.get_timeouts();
  const JobHistory& history = state_.history;
  if (std::exchange(step_index_, history.get_step_index()) != history.get_step_index()) step_start_time_ = state_.now;
  const Seconds max_interval = omit_short_interval(get_max_checkpoint_interval(state_));
  if (state_.now < std::min(timeouts.failure / 2, max_interval)) return;
  // The sums of a new root that has not loaded the last checkpoint would supersede larger ones.
  const bool is_tile_due =
      state_.now >= next_tile_checkpoint_time_ && history.get_root_epoch() + 1 >= state_.get_epoch();
  const std::pair counts(step_index_, is_tile_due ? history.get_finished_tiles().size() : 0);
  const uint64_t saved_row_count = is_tile_due ? history.get_saved_sums().count_rows() : 0;
  const bool includes_tiles = counts.second != 0 || saved_row_count != 0;
  const Seconds interval =
      std::min(includes_tiles ? timeouts.get_checkpoint_interval() : timeouts.failure / 2, max_interval);
  const bool has_new_sums = saved_row_count != 0 && saved_row_count != stored_row_count_;
  if ((counts <= stored_counts_ && !has_new_sums) || state_.now - checkpoint_time_ < interval) return;
  checkpoint_time_ = state_.now;
  stored_row_count_ = saved_row_count;
  StoreCheckpoints action{history.get_decisions()};
  const bool is_stalled = state_.plan->get_content().churn().stalled_epoch_count() >= kLargeCheckpointStalledEpochCount;
  if (includes_tiles &&
      (is_stalled || count_bytes(history.get_entries()) <= get_max_tile_checkpoint_bytes(*state_.plan)))
    action.tiles = create_tile_checkpoint();
  if (action.tiles) {
    const uint64_t size_bytes = count_bytes(history.get_entries()) + history.get_saved_sums().count_bytes();
    const Seconds age_interval =
        std::min((state_.now - step_start_time_) * kTileCheckpointIntervalPerAge, max_interval);
    next_tile_checkpoint_time_ =
        state_.now +
        omit_short_interval(std::max(static_cast<double>(size_bytes) / kTileCheckpointBytesPerSecond, age_interval));
  }
  if (std::exchange(stored_counts_, counts).first == counts.first && !action.tiles) return;
  is_storing_checkpoints_ = true;
  state_.actions.emplace_back(std::move(action));
}

// Each attempt with an outcome that is too large fills the store for a moment.
void JobSaver::handle_save_failure(StoreOutcome action, const Error& error) {
  save_error_ = error;
  retry_ = {std::move(action), state_.now + retry_delay_};
  const Seconds failure_timeout = state_.get_timeouts().failure;
  retry_delay_ = std::clamp(2 * retry_delay_, failure_timeout / 16, failure_timeout);
}

void JobSaver::store_output_when_due() {
  if (!completion_time_) completion_time_ = state_.now;
  if (is_storing_output_ || state_.now - *completion_time_ < get_rank() * state_.get_timeouts().failure) return;
  is_storing_output_ = true;
  state_.actions.emplace_back(StoreOutcome{});
}

}  // namespace exactsplit
