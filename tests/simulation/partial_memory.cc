#include "simulation/partial_memory.h"

namespace exactsplit {

// However small the window is, a member may hold a task's two sums, a folded sum, and the next input.
PartialMemory::PartialMemory(uint64_t credit_bytes) : limit_bytes_(3 * credit_bytes + 4 * ModelJob::kMaxPartialBytes) {}

void PartialMemory::add_partial(Usage& usage, const Bytes& partial) const {
  usage.partials.insert(partial);
  usage.size_bytes += partial.size();
  if (usage.size_bytes > limit_bytes_) {
    throw MemoryViolation(fmt::format("partial sums of size_bytes={} exceed {}", usage.size_bytes, limit_bytes_));
  }
}

void PartialMemory::remove_partial(Usage& usage, const Bytes& partial) {
  if (usage.partials.extract(partial)) usage.size_bytes -= partial.size();
}

void PartialMemory::remove_inputs(Usage& usage, uint32_t tile_index) {
  const auto inputs = usage.inputs.extract(tile_index);
  for (const Bytes& partial : inputs.mapped()) remove_partial(usage, partial);
}

void PartialMemory::record_saved_sums(StepToken token, const SavedSums& sums) {
  for (const auto& [key, sum] : sums.get_sums()) remove_partial(get_usage(token), sum.partial());
}

void PartialMemory::record_arrival(const ReceivedMessage& received) {
  const wire::Message& message = received.message;
  if (!message.has_partial()) return;
  Usage& usage = get_usage({message.epoch(), message.step_index()});
  RangeSet& sequence_numbers = usage.sequence_numbers[received.sender.incarnation];
  if (sequence_numbers.contains(message.sequence_number())) return;
  sequence_numbers.insert(message.sequence_number());
  add_partial(usage, received.payload);
}

void PartialMemory::record_departure(const SendMessage& action) {
  if (!action.message.has_partial()) return;
  remove_partial(get_usage({action.message.epoch(), action.message.step_index()}), action.payload);
}

void PartialMemory::record_inputs(StepToken token, uint32_t tile_index, std::span<const Bytes> partials) {
  for (const Bytes& partial : partials) get_usage(token).inputs[tile_index].push_back(partial);
}

void PartialMemory::record_result(StepToken token, const TaskResult& result) {
  Usage& usage = get_usage(token);
  if (const auto* computed = std::get_if<TileComputed>(&result)) {
    for (const Bytes& partial : computed->partials) add_partial(usage, partial);
  } else if (const auto* merged = std::get_if<TileMerged>(&result)) {
    remove_inputs(usage, merged->tile_index);
    add_partial(usage, merged->partial);
  } else if (const auto* finalized = std::get_if<TileFinalized>(&result)) {
    remove_inputs(usage, finalized->tile_index);
  }
}

}  // namespace exactsplit
