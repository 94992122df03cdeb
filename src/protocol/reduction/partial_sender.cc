#include "protocol/reduction/partial_sender.h"

#include "protocol/reduction/coverage.h"

namespace exactsplit {

PartialSender::PartialSender(const StepSchedule& schedule) : schedule_(schedule) {
  uint64_t size_bytes = 0;
  for (const ScheduledTile& tile : schedule.tiles) size_bytes += tile.layout.partial_bytes;
  needs_credits_ = size_bytes > schedule.get_receive_bytes();
}

void PartialSender::send_partial(Slot merger, size_t position, PartialSums sums, Callbacks callbacks) {
  const uint32_t partial_id = next_partial_id_++;
  const uint32_t tile_index = schedule_.tiles[position].task.tile_index;
  Transfer& transfer = transfers_[partial_id] = {.merger = merger, .callbacks = std::move(callbacks)};
  Bytes payload = sums.partials.empty() ? Bytes() : std::move(sums.partials.front());
  wire::Message message;
  message.mutable_partial()->set_tile_index(tile_index);
  message.mutable_partial()->set_partial_id(partial_id);
  *message.mutable_partial()->mutable_rows() = encode_range_set(sums.rows);

  uint64_t& link_bytes = unsolicited_bytes_[merger];
  if (fits_in_link_budget(link_bytes + payload.size(),
                          schedule_.get_receive_bytes() / schedule_.links.get_peer_count())) {
    link_bytes += payload.size();
    transfer.unsolicited_bytes = needs_credits_ ? payload.size() : 0;
    message.mutable_partial()->set_needs_credit(needs_credits_);
    start_transfer(std::move(message), std::move(payload));
    if (!needs_credits_) handle_credit(partial_id);
    return;
  }
  message.mutable_partial()->set_needs_credit(true);
  wire::Message offer;
  offer.mutable_partial_offer()->set_tile_index(tile_index);
  offer.mutable_partial_offer()->set_partial_id(partial_id);
  offer.mutable_partial_offer()->set_size_bytes(payload.size());
  schedule_.send_message(merger, std::move(offer));
  offered_partials_.try_emplace(partial_id, std::move(message), std::move(payload));
}

void PartialSender::start_transfer(wire::Message message, Bytes payload) {
  const Transfer& transfer = transfers_.at(message.partial().partial_id());
  schedule_.send_message(transfer.merger, std::move(message), std::move(payload));
  if (transfer.callbacks.handle_sent) transfer.callbacks.handle_sent();
}

void PartialSender::handle_acceptance(uint32_t partial_id) {
  if (auto entry = offered_partials_.extract(partial_id)) {
    start_transfer(std::move(entry.mapped().first), std::move(entry.mapped().second));
  }
}

void PartialSender::handle_credit(uint32_t partial_id) {
  const auto entry = transfers_.extract(partial_id);
  if (!entry) return;
  const Transfer& transfer = entry.mapped();
  unsolicited_bytes_[transfer.merger] -= transfer.unsolicited_bytes;
  if (transfer.callbacks.handle_credit) transfer.callbacks.handle_credit();
}

}  // namespace exactsplit
