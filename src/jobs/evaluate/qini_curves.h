#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "jobs/policy/policy_router.h"
#include "model/manifest.h"
#include "step/counter_step.h"
#include "step/job_context.h"

namespace exactsplit {

// The Qini curves of a policy's tree and of its scores (docs/analysis.md#qini-curves). Const methods are thread-safe.
class QiniCurves {
 public:
  // `policy` has a treatment, and `settings` are its own with the roles of the rows. Both must outlive this object.
  QiniCurves(const Policy& policy, const Settings& settings);

  // The caller freezes these columns into this many bins, and sets their edges before it counts.
  [[nodiscard]] std::set<std::string> list_score_names() const;
  [[nodiscard]] uint32_t get_bin_count() const { return bin_count_; }
  void set_edges(const Manifest& manifest);

  // Returns counters that may be summed over shards. Call it after the validation step.
  [[nodiscard]] Counters count_shard(const JobContext& context, const PolicyRouter& router, RowRange shard) const;

  // Returns the member "qini" of an evaluation from the sums of those counters.
  [[nodiscard]] nlohmann::json describe_curves(const Counters& counters) const;

 private:
  struct RankedLeaf {
    uint32_t node_index = 0;
    std::optional<Rational> uplift;  // Of its offer, in training.
  };
  // Its cells are by bin and pool, and follow those of the nodes. The last bin has the missing scores.
  struct RankedScore {
    std::string name;
    Selection select = Selection::kAbove;
    std::vector<double> edges;
    size_t first_cell = 0;
  };
  class CurveBuilder;

  [[nodiscard]] nlohmann::json describe_tree(const Counters& counters, uint64_t total_size) const;
  [[nodiscard]] nlohmann::json describe_score(const RankedScore& score, const Counters& counters,
                                              uint64_t total_size) const;

  const Settings& settings_;
  std::vector<RankedLeaf> leaves_;      // By descending uplift.
  std::vector<uint32_t> pool_indices_;  // By node index. A pool has the leaves of one stratum with one offer.
  std::vector<uint32_t> pool_offers_;   // The control stands for none.
  std::vector<RankedScore> scores_;
  uint32_t bin_count_ = 0;
  size_t cell_count_ = 0;
};

}  // namespace exactsplit
