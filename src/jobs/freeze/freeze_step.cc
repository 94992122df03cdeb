#include "jobs/freeze/freeze_step.h"

#include <algorithm>
#include <vector>

namespace exactsplit {
namespace {

// A tile has enough cells to amortize its messages, unless that would leave threads idle.
size_t compute_tile_column_count(const JobContext& context, size_t column_count) {
  constexpr uint64_t kTileCellCount = uint64_t{1} << 19;
  constexpr uint64_t kMinTilesPerThread = 4;
  const uint64_t min_tile_count = kMinTilesPerThread * context.cluster.worker_count * context.cluster.thread_count;
  return std::max<uint64_t>(
      1, std::min(kTileCellCount / estimate_worker_row_count(context), column_count / min_tile_count));
}

// A tile's partial is the length-prefixed partial of each of its columns.
class FreezeStep : public Step {
 public:
  FreezeStep(const JobContext& context, std::span<const ActiveColumn> columns, StepLayout layout)
      : layout_(std::move(layout)) {
    const size_t tile_column_count = compute_tile_column_count(context, columns.size());
    for (size_t begin = 0; begin < columns.size(); begin += tile_column_count) {
      // Starting at a column index rotates the owners from one block of columns to the next.
      TileLayout tile{.group_index = static_cast<uint32_t>(columns[0].column_index + tile_columns_.size())};
      tile_columns_.push_back(columns.subspan(begin, std::min(tile_column_count, columns.size() - begin)));
      for (const ActiveColumn& column : tile_columns_.back()) {
        tile.partial_bytes += column.freezer->estimate_partial_bytes(estimate_worker_row_count(context));
      }
      layout_.tiles.push_back(tile);
    }
  }

  [[nodiscard]] StepLayout get_layout() const override { return layout_; }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    ByteWriter writer;
    for (const ActiveColumn& column : tile_columns_.at(task.tile_index))
      writer.write_string(column.freezer->compute_partial(shard));
    return writer.take_bytes();
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    ByteWriter writer;
    visit_column_partials(task, partials, [&](const ActiveColumn& column, std::span<const ByteView> column_partials) {
      writer.write_string(column.freezer->merge_partials(column_partials));
    });
    return writer.take_bytes();
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileResult result;
    visit_column_partials(task, partials, [&](const ActiveColumn& column, std::span<const ByteView> column_partials) {
      result.entries.emplace(column.column_index, column.freezer->compute_decision(column_partials));
    });
    return result;
  }

 private:
  template <typename Visitor>
  void visit_column_partials(const TileTask& task, std::span<const ByteView> partials, Visitor visitor) const {
    std::vector<ByteReader> readers(partials.begin(), partials.end());
    std::vector<ByteView> column_partials(partials.size());
    for (const ActiveColumn& column : tile_columns_.at(task.tile_index)) {
      std::ranges::transform(readers, column_partials.begin(), &ByteReader::read_string);
      visitor(column, column_partials);
    }
  }

  StepLayout layout_;
  std::vector<std::span<const ActiveColumn>> tile_columns_;
};

}  // namespace

std::unique_ptr<Step> create_freeze_step(const JobContext& context, std::span<const ActiveColumn> columns,
                                         StepLayout layout) {
  return std::make_unique<FreezeStep>(context, columns, std::move(layout));
}

}  // namespace exactsplit
