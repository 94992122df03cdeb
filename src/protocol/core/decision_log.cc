#include "protocol/core/decision_log.h"

#include <algorithm>

#include "protocol/core/history_checksum.h"

namespace exactsplit {

size_t DecisionLog::count_common_decisions(std::span<const uint64_t> checksums) const {
  return std::ranges::mismatch(checksums_, checksums).in1 - checksums_.begin();
}

void DecisionLog::append_decision(Bytes decision) {
  checksums_.push_back(extend_history_checksum(get_checksum(), decision));
  decisions_.push_back(std::make_shared<const Bytes>(std::move(decision)));
}

void DecisionLog::append_entries(const StepLayout& layout, const ResultEntries& entries) {
  wire::Decision decision;
  *decision.mutable_entries() = encode_entries(entries);
  decision.set_phase(layout.phase);
  decision.set_tile_count(layout.tiles.size());
  decision.set_history_checksum(get_checksum());
  append_decision(decision.SerializeAsString());
}

ResultEntries DecisionLog::decode_entries(size_t step_index, const StepLayout& layout) const {
  wire::Decision decision;
  if (!decision.ParseFromString(get_decision(step_index)))
    throw_internal("cannot decode the decision of step_index={}", step_index);
  if (decision.phase() != layout.phase || decision.tile_count() != layout.tiles.size() ||
      decision.history_checksum() != get_checksum(step_index)) {
    throw_internal(
        "cannot apply the decision of step_index={}: phase=\"{}\", tile_count={}, history_checksum={:016x}; expected "
        "phase=\"{}\", tile_count={}, history_checksum={:016x}",
        step_index, decision.phase(), decision.tile_count(), decision.history_checksum(), layout.phase,
        layout.tiles.size(), get_checksum(step_index));
  }
  return take_entries(*decision.mutable_entries());
}

wire::Decisions DecisionLog::encode_difference(std::span<const uint64_t> receiver_checksums) const {
  const size_t common_count = count_common_decisions(receiver_checksums);
  wire::Decisions difference;
  difference.set_first_step_index(common_count);
  difference.set_history_checksum(get_checksum(common_count));
  for (size_t index = common_count; index < size(); ++index) difference.add_values(get_decision(index));
  return difference;
}

std::optional<DecisionLog> DecisionLog::apply_difference(const wire::Decisions& difference) const {
  const size_t common_count = difference.first_step_index();
  if (common_count > size() || get_checksum(common_count) != difference.history_checksum()) return std::nullopt;
  DecisionLog log = *this;
  log.decisions_.resize(common_count);
  log.checksums_.resize(common_count);
  for (const Bytes& decision : difference.values()) log.append_decision(decision);
  return log;
}

}  // namespace exactsplit
