#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/wire.h"

namespace exactsplit {

// What a participant knows about the workers that have too little memory for its job. Not thread-safe.
class MemorySurvey {
 public:
  void record_reply(Incarnation worker, const wire::PollReply& reply);
  void record_refusal(const wire::MemoryRefusal& refusal);

  // Returns the refusal of the greatest cache, if there is any.
  [[nodiscard]] const std::optional<wire::MemoryRefusal>& get_refusal() const { return refusal_; }
  // Returns nothing unless `worker` has replied. A worker of another release has 0.
  [[nodiscard]] std::optional<uint64_t> find_cache_bytes(Incarnation worker) const;
  // Returns false if that is unknown.
  [[nodiscard]] bool is_too_small(Incarnation worker) const;

 private:
  std::optional<wire::MemoryRefusal> refusal_;
  std::map<Incarnation, uint64_t> cache_bytes_by_worker_;
  std::set<Incarnation> refusing_workers_;
};

}  // namespace exactsplit
