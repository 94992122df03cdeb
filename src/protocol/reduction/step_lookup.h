#pragma once

#include <map>
#include <set>

#include "protocol/core/job_history.h"
#include "protocol/membership/peer_links.h"

namespace exactsplit {

// One member's share of the lookup rounds of one step in one epoch. In a round, each member looks up the parts of the
// unfinished tiles in its cache, and their indices and entries merge up the decision tree. The root then finishes the
// tiles that have all of their parts. Not thread-safe.
class StepLookup {
 public:
  // The arguments must outlive the lookup.
  StepLookup(const PreparedStep& step, JobHistory& history) : step_(step), history_(history) {}

  // Returns whether `start` begins a lookup round of a step with `layout`.
  static bool is_lookup_round(const StepLayout& layout, const wire::Start& start);

  // Begins a round, and returns this member's task in it.
  LookUpTiles begin_round(StepToken token, const wire::Start& start, const PeerLinks& links);
  void add_own_result(const TilesLookedUp& result);
  void add_child_report(const wire::Report& report);

  [[nodiscard]] bool has_own_result() const { return has_own_result_; }
  [[nodiscard]] bool awaits_other_job() const { return awaits_other_job_; }

  // Adds what the subtree has found in this round.
  void write_report(wire::Report& report) const;

  // The root calls these at the end of a round. The first finishes tiles in the history.
  void finish_tiles();
  void write_start(wire::Start& start) const;
  void write_summary(wire::StepSummary& summary) const;

 private:
  const PreparedStep& step_;
  JobHistory& history_;
  std::map<uint32_t, PartSet> parts_;  // By tile index: of this round, and at the root of all rounds.
  std::set<uint64_t> keys_;            // Of this round's entries.
  bool has_own_result_ = false;
  bool awaits_other_job_ = false;
};

// Returns a task for each tile of `layout` that `start` does not list as finished, in order.
std::vector<TileTask> list_unfinished_tasks(const StepLayout& layout, const wire::Start& start);

}  // namespace exactsplit
