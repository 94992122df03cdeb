#include "shard/bin_output.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "input/cells/column_values.h"

namespace exactsplit {

void BinOutput::pass_bins(size_t position, std::span<const uint16_t> bins) const {
  if (observe) observe(bins);
  if (!consume) return;
  alignas(64) std::array<uint16_t, std::max(kMaxBatchRows, kChunkRowCount) + RowSelection::kPaddingCount> selected_bins;
  consume(selection != nullptr ? selection->select_values(position, bins, selected_bins.data()) : bins);
}

void BinOutput::pass_block(const PieceBlock& found, size_t position, size_t row_count) const {
  const std::optional<BinColumnView>& column = found.block.get_bins();
  alignas(64) BinChunk chunk;
  if (!column) {
    chunk.fill(0);
    for (size_t offset = 0; offset < row_count; offset += chunk.size())
      pass_bins(position + offset, {chunk.data(), std::min(chunk.size(), row_count - offset)});
    return;
  }
  for (const Range range : found.positions.get_ranges()) {
    if (selection != nullptr && !observe) {
      selection->read_bins(*column, range, std::exchange(position, position + range.size()), consume);
      continue;
    }
    read_all_bins(*column, range, [&](std::span<const uint16_t> bins) {
      pass_bins(std::exchange(position, position + bins.size()), bins);
    });
  }
}

bool BlockCollector::try_add_block(const PieceBlock& found) {
  const std::optional<BinColumnView>& column = found.block.get_bins();
  if (!is_collecting_ || !column) return false;
  for (const Range range : found.positions.get_ranges()) {
    if (output_.observe) read_all_bins(*column, range, output_.observe);
    rows_.append_rows(*column, range, found.block.get_content());
  }
  return true;
}

void BlockCollector::stop_collecting() {
  if (!std::exchange(is_collecting_, false)) return;
  const PackedRows rows = std::move(rows_);
  rows.read_bins(*output_.selection, {0, rows.get_row_count()}, output_.consume);
}

void BlockCollector::finish_column() const {
  if (is_collecting_) output_.consume_packed_rows(rows_);
}

}  // namespace exactsplit
