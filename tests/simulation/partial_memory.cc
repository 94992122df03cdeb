#include "simulation/partial_memory.h"

namespace exactsplit {

// However small the window is, a member may hold a task's two sums, a folded sum, and the next input.
PartialMemory::PartialMemory(uint64_t credit_bytes) : limit_bytes_(3 * credit_bytes + 4 * ModelJob::kMaxPartialBytes) {}

void PartialMemory::add_bytes(Usage& usage, uint64_t size_bytes) const {
  usage.size_bytes += size_bytes;
  if (usage.size_bytes > limit_bytes_) {
    throw MemoryViolation(fmt::format("partial sums of size_bytes={} exceed {}", usage.size_bytes, limit_bytes_));
  }
}

void PartialMemory::record_arrival(const ReceivedMessage& received) {
  const wire::Message& message = received.message;
  if (!message.has_partial()) return;
  Usage& usage = get_usage({message.epoch(), message.step_index()});
  RangeSet& sequence_numbers = usage.sequence_numbers[received.sender.incarnation];
  if (sequence_numbers.contains(message.sequence_number())) return;
  sequence_numbers.insert(message.sequence_number());
  add_bytes(usage, received.payload.size());
}

void PartialMemory::record_departure(const SendMessage& action) {
  if (!action.message.has_partial()) return;
  get_usage({action.message.epoch(), action.message.step_index()}).size_bytes -= action.payload.size();
}

void PartialMemory::record_inputs(StepToken token, uint32_t tile_index, std::span<const Bytes> partials) {
  for (const Bytes& partial : partials) get_usage(token).input_bytes[tile_index] += partial.size();
}

void PartialMemory::record_result(StepToken token, const TaskResult& result) {
  Usage& usage = get_usage(token);
  if (const auto* computed = std::get_if<TileComputed>(&result)) {
    for (const Bytes& partial : computed->partials) add_bytes(usage, partial.size());
  } else if (const auto* merged = std::get_if<TileMerged>(&result)) {
    usage.size_bytes -= usage.input_bytes.extract(merged->tile_index).mapped();
    add_bytes(usage, merged->partial.size());
  } else if (const auto* finalized = std::get_if<TileFinalized>(&result)) {
    usage.size_bytes -= usage.input_bytes.extract(finalized->tile_index).mapped();
  }
}

}  // namespace exactsplit
