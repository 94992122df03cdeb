#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/core/wire.h"

namespace exactsplit {

// The decisions of one history of a job, in step order. A decision may depend on what the members have cached, so plans
// that run concurrently may have different histories. A step is therefore identified by the checksum of the decisions
// before it, and never by its index alone. Copies share the decisions' bytes.
class DecisionLog {
 public:
  [[nodiscard]] size_t size() const { return decisions_.size(); }
  [[nodiscard]] bool empty() const { return decisions_.empty(); }
  // Returns a serialized wire::Decision.
  [[nodiscard]] const Bytes& get_decision(size_t step_index) const { return *decisions_.at(step_index); }
  // Returns the checksum of the first `count` decisions, which is 0 for none.
  [[nodiscard]] uint64_t get_checksum(size_t count) const { return count == 0 ? 0 : checksums_.at(count - 1); }
  [[nodiscard]] uint64_t get_checksum() const { return get_checksum(size()); }
  // Element i is get_checksum(i + 1).
  [[nodiscard]] const std::vector<uint64_t>& get_checksums() const { return checksums_; }
  // Returns the length of the common prefix with the log whose get_checksums() are `checksums`.
  [[nodiscard]] size_t count_common_decisions(std::span<const uint64_t> checksums) const;

  void append_decision(Bytes decision);
  // Appends the decision of the step that has `layout`.
  void append_entries(const StepLayout& layout, const ResultEntries& entries);
  // Throws kInternal unless that decision was made by a step with `layout`, after the same decisions.
  [[nodiscard]] ResultEntries decode_entries(size_t step_index, const StepLayout& layout) const;

  // Returns the decisions that the log with `receiver_checksums` lacks.
  [[nodiscard]] wire::Decisions encode_difference(std::span<const uint64_t> receiver_checksums) const;
  // Returns the sender's log, or nothing if this log lacks the decisions that `difference` omits.
  [[nodiscard]] std::optional<DecisionLog> apply_difference(const wire::Decisions& difference) const;

 private:
  std::vector<std::shared_ptr<const Bytes>> decisions_;
  std::vector<uint64_t> checksums_;
};

}  // namespace exactsplit
