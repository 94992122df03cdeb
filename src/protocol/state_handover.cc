#include "protocol/state_handover.h"

#include <algorithm>

namespace exactsplit {
namespace {

// Bounds the memory in transit, and lets exports, transfers and imports overlap.
constexpr size_t kMaxMissingReceiptCount = 3;

bool has_common_row(RowRange shard, const RangeSet& rows) {
  return !RangeSet(shard).compute_intersection(rows).empty();
}

}  // namespace

std::set<RowRange> StateHandover::list_stolen_neighbor_shards() const {
  std::set<RowRange> shards;
  const std::optional<Slot> own_slot = state_.find_own_slot();
  // A slow member would delay the end of the step, so it returns its state at once.
  if (!own_slot || state_.plan->get_member(*own_slot).is_slow()) return shards;
  for (const Slot slot : state_.plan->get_topology().list_grid_row(*own_slot)) {
    if (slot == own_slot) continue;
    for (const RowRange shard : state_.plan->list_shards(slot, state_.options.shard_rows)) {
      if (state_.history.get_stolen_shards().contains(shard)) shards.insert(shard);
    }
  }
  return shards;
}

void StateHandover::begin_epoch(std::vector<RowRange> shards) {
  const uint64_t previous_epoch = std::exchange(epoch_, state_.get_epoch());
  std::vector<RowRange> previous_shards = std::exchange(shards_, std::move(shards));
  std::ranges::sort(previous_shards);
  const RangeSet lost_rows = decode_range_set(state_.plan->get_content().lost_rows());
  // The reduction returns the state of the shards that a member of this grid row still has.
  const std::set<RowRange> neighbor_shards = list_stolen_neighbor_shards();
  std::erase_if(state_.history.get_stolen_shards(), [&](RowRange shard) {
    if (neighbor_shards.contains(shard) && !has_common_row(shard, lost_rows)) return false;
    if (!outgoing_shards_.contains(shard) && !std::ranges::binary_search(previous_shards, shard))
      foreign_shards_.insert(shard);
    return true;
  });
  std::vector<bool> is_kept(previous_shards.size());
  for (const RowRange& shard : shards_) {
    outgoing_shards_.erase(shard);
    foreign_shards_.erase(shard);
    const auto previous = std::ranges::lower_bound(previous_shards, shard);
    if (previous != previous_shards.end() && *previous == shard) {
      is_kept[previous - previous_shards.begin()] = true;
    } else if (epoch_ > 1) {
      awaited_rows_.insert(shard);
    }
  }
  for (size_t index = 0; index < previous_shards.size(); ++index) {
    if (!is_kept[index]) outgoing_shards_.insert(previous_shards[index]);
  }
  // The members rebuild the state of lost rows, so sending it would only make them subtract it again.
  const bool was_lost_earlier = !state_.is_member() && epoch_ > previous_epoch + 1;
  const auto is_lost = [&](RowRange shard) { return was_lost_earlier || has_common_row(shard, lost_rows); };
  std::erase_if(outgoing_shards_, is_lost);
  std::erase_if(foreign_shards_, is_lost);
  awaited_rows_ = awaited_rows_.compute_difference(lost_rows);
  epoch_start_time_ = receive_time_ = state_.now;
  start_tasks();
}

void StateHandover::rebuild_lost_state(const RangeSet& finished_tiles) {
  const RangeSet lost_rows = decode_range_set(state_.plan->get_content().lost_rows());
  for (const RowRange& shard : shards_) {
    if (finished_tiles.empty() || !has_common_row(shard, lost_rows)) continue;
    state_.actions.emplace_back(RebuildShardState{{epoch_, state_.history.get_step_index()}, shard, finished_tiles});
  }
}

void StateHandover::advance_time() {
  const Seconds timeout = state_.get_timeouts().failure;
  // Recomputing the rest costs less than a worker that restarts late, or a slow one that stays busy.
  if (state_.now - epoch_start_time_ > timeout) foreign_shards_.clear();
  if (state_.now - send_time_ > timeout) missing_receipt_count_ = 0;
  if (state_.now - receive_time_ > timeout) {
    awaited_rows_ = {};
    if (!state_.is_member() && !is_importing_) incoming_.clear();
  }
  start_tasks();
}

bool StateHandover::is_idle() const {
  return outgoing_shards_.empty() && foreign_shards_.empty() && !export_ && missing_receipt_count_ == 0 &&
         awaited_rows_.empty() && incoming_.empty();
}

// An evicted worker has only the state of other members' shards, which they can recompute. See advance_time.
bool StateHandover::is_stalled() const {
  const Timeouts timeouts = state_.get_timeouts();
  const Seconds timeout = state_.is_draining ? timeouts.get_stall_timeout() : timeouts.failure;
  return (export_ || is_importing_) && state_.now - std::max(task_start_time_, epoch_start_time_) > timeout;
}

void StateHandover::start_tasks() {
  const uint32_t step_index = state_.history.get_step_index();
  // State of a later step stays queued: its sender may have held the only copy of a decision.
  const auto is_due = [step_index](const ReceivedMessage& received) {
    return received.payload.empty() || received.message.step_index() <= step_index;
  };
  while (!is_importing_) {
    const auto next = std::ranges::find_if(incoming_, is_due);
    if (next == incoming_.end()) break;
    std::iter_swap(incoming_.begin(), next);
    if (incoming_.front().payload.empty() || incoming_.front().message.step_index() < step_index) {
      finish_import();
    } else if (step_index == prepared_step_index_) {
      start_import();
    } else {
      break;
    }
  }
  std::set<RowRange>& shards = outgoing_shards_.empty() ? foreign_shards_ : outgoing_shards_;
  if (!export_ && missing_receipt_count_ < kMaxMissingReceiptCount && !shards.empty()) {
    start_export(shards.extract(shards.begin()).value());
  }
  state_.history.set_awaiting_shard_state(!awaited_rows_.empty() || is_importing_);
}

void StateHandover::start_export(RowRange shard) {
  task_start_time_ = state_.now;
  export_ = {state_.plan, state_.history.get_step_index()};
  SplitShardState action{export_->step_index, shard};
  for (const Slot slot : state_.plan->get_topology().get_members()) {
    for (const wire::Range& range : state_.plan->get_member(slot).rows()) {
      const RowRange part = shard.compute_intersection(decode_range(range));
      if (part.empty()) continue;
      export_->parts.emplace_back(slot, part);
      action.parts.push_back(part);
    }
  }
  state_.actions.emplace_back(std::move(action));
}

// An empty part is sent too, because its receiver waits for it.
void StateHandover::handle_state_split(std::vector<Bytes> parts) {
  for (size_t index = 0; index < parts.size(); ++index) {
    const auto& [slot, rows] = export_->parts[index];
    wire::Message message;
    message.set_epoch(export_->plan->get_epoch());
    message.set_step_index(export_->step_index);
    *message.mutable_handover()->mutable_rows() = encode_range(rows);
    message.mutable_handover()->set_needs_receipt(!parts[index].empty());
    if (!parts[index].empty()) ++missing_receipt_count_;
    state_.actions.emplace_back(
        SendMessage{export_->plan->get_identity(slot), std::move(message), std::move(parts[index])});
  }
  export_.reset();
  send_time_ = state_.now;
  start_tasks();
}

void StateHandover::handle_message(ReceivedMessage received) {
  if (received.message.has_handover()) {
    receive_time_ = state_.now;
    awaited_rows_ = awaited_rows_.compute_difference(RangeSet(decode_range(received.message.handover().rows())));
    incoming_.push_back(std::move(received));
  } else if (missing_receipt_count_ != 0) {
    --missing_receipt_count_;
  }
  start_tasks();
}

void StateHandover::handle_step_prepared(uint32_t step_index) {
  prepared_step_index_ = step_index;
  start_tasks();
}

// Rows that a later plan has moved again are imported as shards of their own, and then sent on.
void StateHandover::start_import() {
  task_start_time_ = state_.now;
  is_importing_ = true;
  ReceivedMessage& received = incoming_.front();
  MergeShardState action{received.message.step_index(), decode_range(received.message.handover().rows()),
                         std::move(received.payload)};
  RangeSet moved_rows(action.rows);
  for (const RowRange& shard : shards_) {
    if (shard.compute_intersection(action.rows).empty()) continue;
    action.shards.push_back(shard);
    moved_rows = moved_rows.compute_difference(RangeSet(shard));
  }
  std::ranges::copy(moved_rows.get_ranges(), std::back_inserter(action.shards));
  imported_shards_ = action.shards;
  state_.actions.emplace_back(std::move(action));
}

void StateHandover::handle_state_merged() {
  is_importing_ = false;
  for (const RowRange& shard : imported_shards_) {
    if (std::ranges::count(shards_, shard) == 0) outgoing_shards_.insert(shard);
  }
  finish_import();
  start_tasks();
}

void StateHandover::finish_import() {
  if (incoming_.front().message.handover().needs_receipt()) {
    wire::Message message;
    message.mutable_handover_receipt();
    state_.actions.emplace_back(SendMessage{incoming_.front().sender, std::move(message)});
  }
  incoming_.pop_front();
}

}  // namespace exactsplit
