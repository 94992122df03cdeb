#pragma once

#include <map>
#include <optional>
#include <utility>

#include "protocol/core/wire.h"

namespace exactsplit {

// The sums of one step's unfinished tiles over the rows of their finished slices. Two saved sums may share rows, so
// they are never added to each other: one replaces the other. Not thread-safe.
class SavedSums {
 public:
  using Key = std::pair<uint32_t, Bytes>;  // The tile_index and the cached_parts.

  [[nodiscard]] const std::map<Key, wire::SavedSum>& get_sums() const { return sums_; }
  [[nodiscard]] bool empty() const { return sums_.empty(); }
  // Returns the sum that was counted with task.cached_parts, or null.
  [[nodiscard]] const wire::SavedSum* find_sum(const TileTask& task) const;
  // Both return totals over all sums.
  [[nodiscard]] uint64_t count_rows() const;
  [[nodiscard]] uint64_t count_bytes() const;

  // Ignores `sum` if it has no partial, or no more rows than the sum with the same key.
  void add_sum(wire::SavedSum sum);
  void remove_tiles(const RangeSet& tiles);
  // Returns the sum that find_sum would, and removes it.
  std::optional<wire::SavedSum> take_sum(const TileTask& task);

 private:
  std::map<Key, wire::SavedSum> sums_;
};

}  // namespace exactsplit
