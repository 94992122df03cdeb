#pragma once

#include <functional>
#include <map>

#include "protocol/reduction/step_schedule.h"

namespace exactsplit {

// Sends partial sums to their mergers. Each link may carry an equal part of the merger's memory without permission. A
// sum beyond that is offered, and sent when the merger accepts it. Not thread-safe.
class PartialSender {
 public:
  // Both may be empty.
  struct Callbacks {
    std::function<void()> handle_sent;
    std::function<void()> handle_credit;  // The merger no longer holds the sum.
  };

  // `schedule` must outlive the sender.
  explicit PartialSender(const StepSchedule& schedule);

  // `sums` has at most one partial.
  void send_partial(Slot merger, size_t position, PartialSums sums, Callbacks callbacks);

  // Duplicates are ignored.
  void handle_acceptance(uint32_t partial_id);
  void handle_credit(uint32_t partial_id);

  [[nodiscard]] bool has_unsent_partial() const { return !offered_partials_.empty(); }

 private:
  struct Transfer {
    Slot merger = 0;
    uint64_t unsolicited_bytes = 0;  // That its credit returns to the link.
    Callbacks callbacks;
  };

  void start_transfer(wire::Message message, Bytes payload);

  const StepSchedule& schedule_;
  bool needs_credits_ = true;  // False if the whole step should fit in the links, whose budgets are then used once.
  uint32_t next_partial_id_ = 0;
  std::map<uint32_t, Transfer> transfers_;  // Without a credit, by partial_id.
  std::map<uint32_t, std::pair<wire::Message, Bytes>> offered_partials_;
  std::map<Slot, uint64_t> unsolicited_bytes_;
};

}  // namespace exactsplit
