#pragma once

#include <map>

#include "jobs/reuse/result_cache.h"
#include "shard/tree.h"

namespace exactsplit {

// Identifies the rows of a tree's nodes among a job's counted rows: by the stratum, and the bins that the node's path
// allows in each column. So the order of the splits, and those that later ones imply, do not matter. Not thread-safe.
class NodeDigests {
 public:
  // The arguments must outlive this object.
  NodeDigests(const ResultCache& results, const Tree& tree)
      : results_(results), tree_(tree), root_count_(tree.list_roots().size()) {}

  [[nodiscard]] ResultDigest compute_digest(uint32_t node_index);

 private:
  const ResultCache& results_;
  const Tree& tree_;
  size_t root_count_;
  std::map<const ManifestColumn*, ResultDigest> column_digests_;
};

}  // namespace exactsplit
