#include "protocol/core/saved_sums.h"

namespace exactsplit {

const wire::SavedSum* SavedSums::find_sum(const TileTask& task) const {
  const auto entry = sums_.find({task.tile_index, task.cached_parts.get_bitmap()});
  return entry == sums_.end() ? nullptr : &entry->second;
}

uint64_t SavedSums::count_rows() const {
  uint64_t row_count = 0;
  for (const auto& [key, sum] : sums_) row_count += decode_range_set(sum.rows()).size();
  return row_count;
}

uint64_t SavedSums::count_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [key, sum] : sums_) size_bytes += sum.ByteSizeLong();
  return size_bytes;
}

void SavedSums::add_sum(wire::SavedSum sum) {
  if (!sum.has_partial()) return;
  const auto [entry, is_new] = sums_.try_emplace({sum.tile_index(), sum.cached_parts()});
  if (is_new || decode_range_set(sum.rows()).size() > decode_range_set(entry->second.rows()).size())
    entry->second = std::move(sum);
}

void SavedSums::remove_tiles(const RangeSet& tiles) {
  std::erase_if(sums_, [&](const auto& entry) { return tiles.contains(entry.second.tile_index()); });
}

std::optional<wire::SavedSum> SavedSums::take_sum(const TileTask& task) {
  auto entry = sums_.extract({task.tile_index, task.cached_parts.get_bitmap()});
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

}  // namespace exactsplit
