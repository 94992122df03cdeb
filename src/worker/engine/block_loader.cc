#include "worker/engine/block_loader.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "input/io/file_reader.h"
#include "input/io/read_pipeline.h"
#include "input/paths/file_uri.h"
#include "input/read_plan.h"
#include "input/stripe_map.h"

namespace exactsplit {
namespace {

// The rows that one shard has in one stripe.
struct ShardPiece {
  RowRange shard;
  RowRange rows;
};

// Returns whether reading `column_count` columns of `rows`, one column after the other, would need requests of under a
// quarter of the size that the server's rate asks for. Such requests share the pipeline's memory among all row groups.
bool needs_small_requests(const Dataset& dataset, const RangeSet& rows, size_t column_count) {
  constexpr double kRowGroupBytes = 128 << 20;  // The default of parquet-java.
  const Inventory& inventory = dataset.get_inventory();
  const InputFile* remote_file = nullptr;
  double size_bytes = 0;
  double row_group_count = 0;
  auto range = rows.get_ranges().begin();
  RowRange file_rows;
  for (const InputFile& file : inventory.files) {
    file_rows = {file_rows.end, file_rows.end + file.row_count};
    while (range != rows.get_ranges().end() && range->end <= file_rows.begin) ++range;
    if (range == rows.get_ranges().end()) break;
    if (range->begin >= file_rows.end || file.row_count == 0 || file.csv || !file.uri.starts_with(kS3Scheme)) continue;
    const double file_bytes = static_cast<double>(file.size_bytes) / static_cast<double>(file.row_count) *
                              static_cast<double>(range->compute_intersection(file_rows).size());
    size_bytes += file_bytes;
    row_group_count += std::max(1.0, file_bytes / kRowGroupBytes);
    remote_file = &file;
  }
  if (remote_file == nullptr) return false;
  const std::unique_ptr<FileReader> reader =
      open_file(remote_file->uri, {remote_file->version, remote_file->size_bytes}, dataset.get_storage());
  const auto merge_distance = static_cast<double>(dataset.get_read_pipeline().get_merge_distance(*reader));
  const double read_bytes = size_bytes * static_cast<double>(column_count) /
                            static_cast<double>(std::max(column_count, inventory.column_order.size()));
  return read_bytes > merge_distance &&
         merge_distance / row_group_count < static_cast<double>(reader->get_merged_read_size()) / 4;
}

}  // namespace

// Tasks are numbered by piece, and then by column.
struct BlockLoader::Queue {
  struct Column {
    std::string name;
    uint32_t tile_index = 0;  // The first that reads it.
  };

  [[nodiscard]] uint64_t get_task_count() const { return pieces.size() * columns.size(); }
  [[nodiscard]] const ShardPiece& get_piece(uint64_t task_index) const { return pieces[task_index / columns.size()]; }
  [[nodiscard]] const Column& get_column(uint64_t task_index) const { return columns[task_index % columns.size()]; }

  // Returns nothing if the member has the block, or does not count it.
  [[nodiscard]] ColumnReads list_reads(uint64_t task_index) const {
    const RowRange rows = get_piece(task_index).rows;
    if (!missing_rows[task_index % columns.size()].contains(rows.begin)) return {};
    return {{get_column(task_index).name, rows}};
  }

  std::vector<ShardPiece> pieces;
  std::vector<Column> columns;         // In storage order.
  std::vector<RangeSet> missing_rows;  // For each column.
  std::optional<ReadPlan> read_plan;
  std::atomic<uint64_t> next_task_index = 0;
};

BlockLoader::BlockLoader(const Dataset& dataset, const BlockLoading& step, std::vector<uint32_t> tile_indices,
                         std::vector<RowRange> shards, ReadLister list_reads)
    : dataset_(dataset),
      step_(step),
      tile_indices_(std::move(tile_indices)),
      shards_(std::move(shards)),
      list_reads_(std::move(list_reads)) {}

BlockLoader::~BlockLoader() = default;

std::shared_ptr<BlockLoader::Queue> BlockLoader::create_queue() const {
  RangeSet rows;
  for (const RowRange shard : shards_) rows.insert(shard);
  if (!needs_small_requests(dataset_, rows, SIZE_MAX)) return nullptr;
  rows = {};
  std::map<std::string, std::pair<uint32_t, RangeSet>> reads_by_name;
  for (const uint32_t tile_index : tile_indices_) {
    if (!step_.can_load_blocks(tile_index)) continue;
    for (const RowRange shard : shards_) {
      for (const ColumnRead& read : list_reads_(tile_index, shard)) {
        reads_by_name.try_emplace(read.column_name, tile_index, RangeSet()).first->second.second.insert(read.rows);
        rows.insert(read.rows);
      }
    }
  }
  if (!needs_small_requests(dataset_, rows, reads_by_name.size())) return nullptr;
  // Blocks that fill the cache would leave no room for the windows in which the tiles read the other columns.
  uint64_t cell_count = 0;
  for (const auto& [name, entry] : reads_by_name) {
    for (const RowRange range : entry.second.get_ranges()) cell_count += range.size();
  }
  if (!ReadAhead::may_hold_blocks(dataset_.get_read_pipeline().get_cache(), cell_count)) return nullptr;

  auto queue = std::make_shared<Queue>();
  std::vector<std::string> names;
  names.reserve(reads_by_name.size());
  for (const auto& entry : reads_by_name) names.push_back(entry.first);
  for (const uint32_t index : dataset_.sort_by_storage_order(names)) {
    auto& [tile_index, missing_rows] = reads_by_name.at(names[index]);
    queue->columns.push_back({names[index], tile_index});
    queue->missing_rows.push_back(std::move(missing_rows));
  }
  for (const RowRange shard : shards_) {
    for (const RowRange piece : dataset_.get_stripes().split_rows(shard)) {
      if (rows.contains(piece.begin)) queue->pieces.push_back({shard, piece});
    }
  }
  if (queue->pieces.size() < 2) return nullptr;  // Tiles read one piece in the same order.
  queue->read_plan.emplace(dataset_, queue->get_task_count(), std::bind_front(&Queue::list_reads, queue.get()),
                           kMaxStripeRows);
  return queue;
}

std::shared_ptr<BlockLoader::Queue> BlockLoader::get_queue() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_created_queue_, true)) queue_ = create_queue();
  return queue_;
}

// The last running task frees the buffers.
void BlockLoader::release_queue() {
  const std::lock_guard lock(mutex_);
  queue_.reset();
}

bool BlockLoader::has_tasks() { return get_queue() != nullptr; }

void BlockLoader::run_next_task(const std::function<void(RowRange, const std::function<void()>&)>& run_work) {
  const std::shared_ptr<Queue> queue = get_queue();
  if (!queue) return;
  const uint64_t index = queue->next_task_index++;
  if (index + 1 >= queue->get_task_count()) release_queue();
  if (index >= queue->get_task_count()) return;
  const RowRange shard = queue->get_piece(index).shard;
  run_work(shard, [&] {
    const PlannedReads planned_reads = queue->read_plan->start_task(index);
    for (const ColumnRead& read : queue->list_reads(index)) {
      if (!step_.load_block(queue->get_column(index).tile_index, shard, read)) release_queue();
    }
  });
}

}  // namespace exactsplit
