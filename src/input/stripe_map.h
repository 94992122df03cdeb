#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/range_set.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

inline constexpr uint64_t kMaxStripeRows = uint64_t{1} << 18;

// A stripe of the whole inventory, of which a job prunes some files and keeps the others.
struct UnprunedStripe {
  std::string digest;  // Of its RowIdentity.
  uint64_t row_count = 0;
  RangeSet kept_offsets;

  // Returns the offsets in this stripe of the kept rows with `kept_indices`.
  [[nodiscard]] RangeSet find_offsets(Range kept_indices) const;
};

// Partitions the rows of files into stripes of at most kMaxStripeRows consecutive rows, whose bounds depend only on the
// files (journal/blocks.md). A larger file is cut at multiples of kMaxStripeRows from its first row. Smaller files are
// grouped at boundaries that their URIs select, so adding or removing one changes only the stripes next to it. Memory
// follows the number of files, not of stripes. Immutable.
class StripeMap {
 public:
  // `files` number their rows from 0, in order. Keeps no reference.
  explicit StripeMap(std::span<const InputFile> files);
  // Numbers only the rows of the files that are not pruned. A stripe has those of one stripe of all `files`, whose
  // blocks therefore serve it. `identify_files` returns the digest of the rows of the files with a range of indices.
  StripeMap(std::span<const InputFile> files, const std::vector<bool>& is_pruned,
            const std::function<std::string(Range)>& identify_files);

  // Returns whether these stripes are so small that a search is much faster with `alternative`, which has the same
  // rows.
  [[nodiscard]] bool is_fragmented(const StripeMap& alternative) const;

  // Returns the stripe of `row`, which is less than the row count.
  [[nodiscard]] RowRange find_stripe(uint64_t row) const;
  // Returns null unless `stripe`, a result of find_stripe, has lost rows by pruning.
  [[nodiscard]] const UnprunedStripe* find_unpruned_stripe(RowRange stripe) const;
  // Returns `rows`, cut at the bounds of stripes.
  [[nodiscard]] std::vector<RowRange> split_rows(RowRange rows) const;
  // Returns the first row of each group of files, and then the row count. Stripes begin at these rows, and at every
  // kMaxStripeRows rows after them.
  [[nodiscard]] const std::vector<uint64_t>& get_group_bounds() const { return group_bounds_; }

 private:
  std::vector<uint64_t> group_bounds_;
  std::map<uint64_t, UnprunedStripe> unpruned_stripes_;  // By the first kept row.
};

}  // namespace exactsplit
