#include "protocol/reduction/shard_state_exchange.h"

#include <algorithm>

namespace exactsplit {
namespace {

// A second request lets a state's export overlap with the transfer of the previous one.
constexpr size_t kMaxRequestsPerHolder = 2;
constexpr uint64_t kStateBytesPerRow = 8;

}  // namespace

ShardStateExchange::ShardStateExchange(const StepSchedule& schedule, std::set<RowRange>& held_shards)
    : schedule_(schedule), held_shards_(held_shards) {
  declare_senders();
  announce_shards(std::vector(held_shards.begin(), held_shards.end()));
}

void ShardStateExchange::announce_shards(std::span<const RowRange> shards) {
  if (!schedule_.uses_shard_state) return;
  const RangeSet& own_rows = schedule_.team.get_member_rows(schedule_.links.get_slot());
  std::map<Slot, wire::Message> messages;
  for (const RowRange shard : shards) {
    if (own_rows.contains(shard.begin) || !announced_shards_.try_emplace(shard, false).second) continue;
    held_shards_.insert(shard);
    if (const std::optional<Slot> member = schedule_.team.find_assigned_member(shard.begin)) {
      *messages[*member].mutable_shard_state_announcement()->add_shards() = encode_range(shard);
    }
  }
  for (auto& [member, message] : messages) schedule_.send_message(member, std::move(message));
}

void ShardStateExchange::handle_announcement(Slot holder, const wire::ShardStateAnnouncement& announcement) {
  for (const wire::Range& encoded : announcement.shards()) {
    const HeldState state{holder, decode_range(encoded)};
    if (std::ranges::count(schedule_.resources.shards, state.second) != 0 && known_states_.insert(state).second) {
      unrequested_.push_back(state);
    }
  }
}

size_t ShardStateExchange::count_requests(Slot holder) const {
  return std::ranges::count(requested_, holder, &HeldState::first);
}

// While the member counts, one transfer at a time leaves the network to the partial sums. Afterwards all holders send
// at once, as far as the states fit in the credit window, because one connection may be slow.
void ShardStateExchange::request_states(bool is_counting) {
  const uint64_t window_count = schedule_.get_window_bytes() / kStateBytesPerRow / schedule_.resources.max_shard_rows;
  const uint64_t max_count = std::max<uint64_t>(kMaxRequestsPerHolder, window_count);
  // Members begin with different holders.
  const auto get_priority = [this](const HeldState& state) {
    return std::pair(count_requests(state.first), static_cast<uint32_t>(state.first - schedule_.links.get_slot()));
  };
  while (!unrequested_.empty() && requested_.size() + import_count_ < max_count &&
         (!is_counting || requested_.empty())) {
    const auto next = std::ranges::min_element(unrequested_, {}, get_priority);
    if (count_requests(next->first) == kMaxRequestsPerHolder) return;
    wire::Message message;
    *message.mutable_shard_state_request() = encode_range(next->second);
    schedule_.send_message(next->first, std::move(message));
    requested_.insert(*next);
    unrequested_.erase(next);
    declare_senders();
  }
}

void ShardStateExchange::declare_senders() const {
  std::set<Slot> holders;
  for (const HeldState& state : requested_) holders.insert(state.first);
  schedule_.links.set_large_message_senders(std::move(holders));
}

void ShardStateExchange::handle_request(RowRange shard) {
  const auto entry = announced_shards_.find(shard);
  if (entry != announced_shards_.end() && !std::exchange(entry->second, true)) due_shards_.insert(shard);
}

void ShardStateExchange::start_exports(const TileTasks& tasks) {
  std::erase_if(due_shards_, [&](RowRange shard) {
    if (tasks.is_building_state(shard)) return false;
    ++export_count_;
    schedule_.actions.emplace_back(ExportShardState{schedule_.token, shard});
    return true;
  });
}

void ShardStateExchange::handle_state_exported(RowRange shard, Bytes state) {
  --export_count_;
  held_shards_.erase(shard);
  wire::Message message;
  *message.mutable_shard_state() = encode_range(shard);
  schedule_.send_message(*schedule_.team.find_assigned_member(shard.begin), std::move(message), std::move(state));
}

void ShardStateExchange::handle_state(Slot holder, RowRange shard, Bytes state) {
  if (requested_.erase({holder, shard}) == 0) return;
  declare_senders();
  if (state.empty()) return;
  ++import_count_;
  schedule_.actions.emplace_back(ImportShardState{schedule_.token, shard, std::move(state)});
}

}  // namespace exactsplit
