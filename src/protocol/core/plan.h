#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/core/row_groups.h"
#include "protocol/core/topology.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// One epoch's members, row ranges and trees. Every row belongs to exactly one member. Immutable.
class Plan {
 public:
  static constexpr int kMaxSlotCount = 65'535;

  // Parses a serialized wire::Plan. Throws kInternal if it is malformed or does not partition the job's rows.
  explicit Plan(Bytes bytes);
  Plan(const Plan&) = delete;
  Plan& operator=(const Plan&) = delete;

  [[nodiscard]] const Bytes& get_bytes() const { return bytes_; }
  [[nodiscard]] const wire::Plan& get_content() const { return content_; }
  [[nodiscard]] uint64_t get_epoch() const { return content_.epoch(); }
  [[nodiscard]] bool is_suspended() const { return content_.is_suspended(); }
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const RowGroups& get_row_groups() const { return row_groups_; }
  [[nodiscard]] size_t get_member_count() const { return slots_.size(); }
  // Returns the greatest number of members that share one host.
  [[nodiscard]] size_t get_colocated_count() const { return colocated_count_; }
  // These return at least 1: for the host of `slot`, and the maximum of all hosts.
  [[nodiscard]] double get_members_per_core(Slot slot) const { return members_per_core_[slot]; }
  [[nodiscard]] double get_max_members_per_core() const { return max_members_per_core_; }

  [[nodiscard]] std::optional<Slot> find_slot(Incarnation incarnation) const;
  [[nodiscard]] const wire::Member& get_member(Slot slot) const { return content_.slots(static_cast<int>(slot)); }
  [[nodiscard]] WorkerIdentity get_identity(Slot slot) const { return decode_identity(get_member(slot)); }
  [[nodiscard]] std::vector<RowRange> list_rows(Slot slot) const;
  [[nodiscard]] RangeSet list_row_group_rows(Slot slot) const;
  // Returns the member to which the plan assigns `row`, which is below the job's row count.
  [[nodiscard]] Slot find_row_member(uint64_t row) const;
  // Returns the holder and the second holder of the column group's blocks of `row`, or else the row's member.
  [[nodiscard]] std::vector<Slot> list_holders(uint64_t row, uint32_t column_group) const;
  // Shards are cut from the beginning of each range, so giving up a range's last rows changes only its last shard. A
  // plan with row groups ignores `shard_rows`, so that all members have the same shards.
  [[nodiscard]] std::vector<RowRange> list_shards(Slot slot, uint64_t shard_rows) const;
  [[nodiscard]] uint64_t count_rows(Slot slot) const;
  // Returns the members in rank order.
  [[nodiscard]] std::vector<WorkerIdentity> list_members() const;

 private:
  Bytes bytes_;
  wire::Plan content_;
  uint64_t digest_;
  Topology topology_;
  RowGroups row_groups_;
  std::vector<std::pair<RowRange, Slot>> row_members_;  // Ascending.
  std::unordered_map<Incarnation, Slot> slots_;
  size_t colocated_count_ = 0;
  std::vector<double> members_per_core_;  // By slot.
  double max_members_per_core_ = 1;
};

using PlanPointer = std::shared_ptr<const Plan>;

// Returns HOST for the address HOST:PORT.
std::string_view get_host(std::string_view address);

// Returns text that is equal for two plans if the decisions of one apply to the other.
std::string format_lineage(const Plan& plan);

}  // namespace exactsplit
