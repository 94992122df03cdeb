#pragma once

#include <map>
#include <unordered_set>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace exactsplit {

class MemoryViolation : public SafetyViolation {
  using SafetyViolation::SafetyViolation;
};

// Counts the bytes of the partial sums that one worker holds in each step and epoch, from what enters and leaves its
// Participant. Throws MemoryViolation if they exceed what admission reserves and the sums of a few tiles.
class PartialMemory {
 public:
  explicit PartialMemory(uint64_t credit_bytes);

  void clear_usage() { usages_.clear(); }
  void record_arrival(const ReceivedMessage& received);
  void record_departure(const SendMessage& action);
  // The inputs of a merge or finalization are freed with its result.
  void record_inputs(StepToken token, uint32_t tile_index, std::span<const Bytes> partials);
  void record_result(StepToken token, const TaskResult& result);
  // A sum leaves the credit windows when it is saved.
  void record_saved_sums(StepToken token, const SavedSums& sums);

 private:
  struct Usage {
    uint64_t size_bytes = 0;
    std::map<Incarnation, RangeSet> sequence_numbers;
    std::unordered_multiset<Bytes> partials;
    std::map<uint32_t, std::vector<Bytes>> inputs;  // By tile index.
  };

  Usage& get_usage(StepToken token) { return usages_[{token.epoch, token.step_index}]; }
  void add_partial(Usage& usage, const Bytes& partial) const;
  // Ignores a saved sum, which `usage` does not have.
  static void remove_partial(Usage& usage, const Bytes& partial);
  static void remove_inputs(Usage& usage, uint32_t tile_index);

  uint64_t limit_bytes_;
  std::map<std::pair<uint64_t, uint32_t>, Usage> usages_;
};

}  // namespace exactsplit
