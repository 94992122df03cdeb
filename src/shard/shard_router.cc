#include "shard/shard_router.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <ranges>

#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

struct LevelUpdate {
  std::vector<std::pair<const ManifestColumn*, ColumnRouter>> routers;
  SharedTasks tasks;
};

}  // namespace

// The work that takes the rows from the leaves of a previous tree to those of `tree`.
struct ShardRouter::Update {
  // Without a `previous` tree, the rows start at the roots of their strata.
  Update(const Tree* previous, TreePointer new_tree) : tree(std::move(new_tree)) {
    std::vector<bool> has_rows(tree->size(), previous == nullptr);
    if (previous != nullptr) {
      node_indices = tree->map_nodes(*previous);
      for (const uint32_t index : previous->list_leaves()) has_rows[node_indices[index]] = true;
      keeps_indices = std::ranges::equal(node_indices, std::views::iota(0U, previous->size()));
    }
    std::map<std::pair<uint32_t, const ManifestColumn*>, std::vector<RoutingRule>> rules;
    for (uint32_t index = 0; index < tree->size(); ++index) {
      const TreeNode& node = (*tree)[index];
      if (!node.split || !has_rows[index]) continue;
      has_rows[node.left_index] = has_rows[node.left_index + 1] = true;
      rules[{node.get_depth(), node.split->column}].push_back({index, node.left_index, node.split->bins});
    }
    for (auto& [key, column_rules] : rules) {
      const auto [depth, column] = key;
      levels[depth].routers.emplace_back(column, ColumnRouter(std::move(column_rules), column->get_bin_count()));
    }
  }

  TreePointer tree;
  std::vector<uint32_t> node_indices;  // By index in the previous tree.
  bool keeps_indices = false;
  SharedTasks mapping_tasks;
  std::map<uint32_t, LevelUpdate> levels;  // By depth.
  std::atomic<bool> is_complete = false;
};

ShardRouter::ShardRouter(const BinSource& source, RowRange shard)
    : shard_(shard),
      row_nodes_(source.get_context().cache->allocate_buffer(source.count_rows(shard) * sizeof(uint32_t))),
      stripes_(source.count_rows(shard)) {}

std::shared_ptr<ShardRouter::Update> ShardRouter::get_update(const TreePointer& tree) {
  const std::scoped_lock lock(update_mutex_);
  if (!update_ || update_->tree != tree) {
    update_ = std::make_shared<Update>(update_ && update_->is_complete ? update_->tree.get() : nullptr, tree);
  }
  return update_;
}

std::span<const uint32_t> ShardRouter::route_rows(const BinSource& source, const TreePointer& tree) {
  const std::span<uint32_t> row_nodes = row_nodes_.get_span<uint32_t>();
  const std::shared_ptr<Update> update = get_update(tree);
  if (update->node_indices.empty() && source.has_strata()) {
    update->mapping_tasks.run_tasks(
        1, [&](size_t /*index*/) { std::ranges::copy(source.list_strata(shard_), row_nodes.begin()); });
  } else if (!update->keeps_indices) {
    update->mapping_tasks.run_tasks(stripes_.get_stripe_count(), [&](size_t stripe_index) {
      const Range rows = stripes_.get_stripe_rows(stripe_index);
      const std::span<const uint32_t> node_indices = update->node_indices;
      for (uint32_t& index : row_nodes.subspan(rows.begin, rows.size()))
        index = node_indices.empty() ? 0 : node_indices[index];
    });
  }
  for (LevelUpdate& level : std::views::values(update->levels)) {
    level.tasks.run_tasks(level.routers.size(), [&](size_t index) {
      const auto& [column, router] = level.routers[index];
      const BinColumn bins = source.get_column(shard_, *column, Reuse::kExpected);
      alignas(64) BinChunk chunk;
      stripes_.visit_stripes([&](Range rows) {
        for (size_t row = rows.begin; row < rows.end; row += kChunkRowCount) {
          router.route_rows(bins.view.read_chunk(row, chunk), &row_nodes[row]);
        }
      });
    });
  }
  update->is_complete = true;
  return row_nodes;
}

std::shared_ptr<ShardRouter> get_router(const BinSource& source, RowRange shard) {
  return source.get_context().cache->find_or_create_object<ShardRouter>(
      source.get_state_key("router", shard), [&]() -> SizedObject<ShardRouter> {
        const auto router = std::make_shared<ShardRouter>(source, shard);
        return {router, router->get_memory_size()};
      });
}

}  // namespace exactsplit
