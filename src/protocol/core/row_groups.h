#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/topology.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// Column groups that are equal modulo this number have the same holders, which bounds the size of plans and polls.
inline constexpr uint32_t kMaxColumnGroupCount = 512;
inline constexpr uint32_t kMaxRowGroupWidth = 64;

// Column groups, modulo kMaxColumnGroupCount.
using ColumnGroupSet = std::bitset<kMaxColumnGroupCount>;

std::string encode_column_groups(const ColumnGroupSet& groups);
// Ignores excess bytes.
ColumnGroupSet decode_column_groups(std::string_view encoded);

// Makes each member of `plan` count its own rows.
void clear_row_groups(wire::Plan& plan);

// A plan's two-dimensional placement. A row group is the members in get_width() consecutive slots of one grid row, and
// their rows. For each column group, one of them is the holder: it has the blocks of all of those rows, and counts
// them. At width 1 there are no holders, and each member counts its own rows. Immutable.
class RowGroups {
 public:
  // The arguments must outlive this object. Throws kInternal if a holder is not a member of its row group.
  RowGroups(const wire::Plan& plan, const Topology& topology);

  [[nodiscard]] uint32_t get_width() const { return width_; }
  // Returns the members of the row group of `slot`, in ascending order.
  [[nodiscard]] std::vector<Slot> list_members(Slot slot) const;
  // These three are about the row group of `slot`.
  [[nodiscard]] std::optional<Slot> find_holder(Slot slot, uint32_t column_group) const;
  [[nodiscard]] std::optional<Slot> find_second_holder(Slot slot, uint32_t column_group) const;
  // Returns nothing if each member counts the tile over its own rows.
  [[nodiscard]] std::optional<Slot> find_counting_member(Slot slot, const TileLayout& tile) const;

  // Returns the member that merges and scores the tile. That is a holder of its column group if possible, and one in
  // the grid column of most other holders, whose sums then take one hop.
  [[nodiscard]] Slot find_owner(const TileLayout& tile) const;

 private:
  [[nodiscard]] const wire::RowGroup& get_group(Slot slot) const {
    return plan_.row_groups(static_cast<int>(slot / width_));
  }
  [[nodiscard]] std::optional<Slot> decode_holder(Slot slot, const std::string& holders, uint32_t column_group) const;
  [[nodiscard]] std::vector<Slot> list_owner_candidates(uint32_t column_group) const;

  const wire::Plan& plan_;
  const Topology& topology_;
  uint32_t width_;
  std::vector<std::vector<Slot>> owner_candidates_;  // By column group, modulo the size.
};

}  // namespace exactsplit
