#include "protocol/job_saver.h"

#include <algorithm>

namespace exactsplit {
namespace {

// Many members may find the same error. Each waits this much longer before it writes to the store.
constexpr Seconds kErrorDelayPerRank = 0.005;

}  // namespace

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
  if (!state_.is_root() || checkpoint_count_ == state_.history.get_step_index()) return;
  if (state_.now - checkpoint_time_ < state_.get_timeouts().failure / 2) return;
  checkpoint_count_ = state_.history.get_step_index();
  checkpoint_time_ = state_.now;
  state_.actions.emplace_back(StoreCheckpoints{state_.history.get_decisions()});
}

void JobSaver::store_output_when_due() {
  if (!completion_time_) completion_time_ = state_.now;
  if (is_storing_output_ || state_.now - *completion_time_ < get_rank() * state_.get_timeouts().failure) return;
  is_storing_output_ = true;
  state_.actions.emplace_back(StoreOutcome{});
}

}  // namespace exactsplit
