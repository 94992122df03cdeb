#include "shard/shard_router.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <shared_mutex>
#include <utility>

#include "input/dataset.h"
#include "model/job.h"
#include "shard/level_splitter.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kReplyType = "paths_reply";
// A whole row group waits for the holder of a split's column. After this time, a member with many rows reads the
// column from the input instead (journal/short-steps.md).
constexpr std::chrono::milliseconds kSplitReplyTimeout{300};
constexpr uint64_t kMinRowsForSplitTimeout = uint64_t{1} << 21;  // Of a member.

using NodesByDepth = std::map<uint32_t, std::vector<uint32_t>>;

Bytes encode_nodes(std::span<const uint32_t> node_indices) {
  ByteWriter writer;
  for (const uint32_t index : node_indices) writer.write_varint(index);
  return writer.take_bytes();
}

// Throws kInternal unless all nodes have splits.
NodesByDepth decode_nodes(const Tree& tree, ByteView encoded) {
  NodesByDepth nodes;
  for (ByteReader reader(encoded); !reader.is_at_end();) {
    const uint64_t index = reader.read_varint();
    if (index >= tree.size() || !tree[index].split)
      throw_internal("cannot route node_index={}: it has no split", index);
    nodes[tree[index].get_depth()].push_back(index);
  }
  return nodes;
}

uint32_t count_levels(const TreePaths& tree) { return tree.get_plane_count() - tree.get_root_plane_count(); }

}  // namespace

// The planes of one shard below the roots, and the splits whose rows have their bits in them. A step's update is the
// only writer, and reads without the lock.
class ShardRouter::ShardPaths {
 public:
  explicit ShardPaths(size_t row_count) : word_count_(count_plane_words(row_count)) {}

  // Forgets the splits that `tree` lacks, and returns those of its splits that are not applied.
  std::vector<uint32_t> begin_update(const TreePaths& tree) {
    const std::scoped_lock lock(mutex_);
    if (complete_tree_digest_ == tree.get_digest()) return {};
    complete_tree_digest_.reset();
    while (planes_.size() < count_levels(tree)) planes_.emplace_back(word_count_);
    std::vector<uint64_t> kept_digests;
    std::vector<uint32_t> missing_nodes;
    for (uint32_t index = 0; index < tree.get_tree().size(); ++index) {
      if (!tree.get_tree()[index].split) continue;
      if (has_split(tree, index)) {
        kept_digests.push_back(tree.get_split_digest(index));
      } else {
        missing_nodes.push_back(index);
      }
    }
    std::ranges::sort(kept_digests);
    split_digests_ = std::move(kept_digests);
    if (missing_nodes.empty()) complete_tree_digest_ = tree.get_digest();
    return missing_nodes;
  }

  // Sets the bits of `rows` in the plane of `depth` to a result of compress_plane.
  void write_bits(uint32_t depth, const BitPlane& rows, ByteView bits) {
    const std::scoped_lock lock(mutex_);
    expand_plane(bits, rows, planes_[depth]);
  }

  void write_bits(uint32_t depth, const LevelSplitter::SplitRows& split) {
    const std::scoped_lock lock(mutex_);
    uint64_t* const plane = planes_[depth].data();
    for (size_t index = 0; index < split.rows.size(); ++index)
      plane[index] = (plane[index] & ~split.rows[index]) | split.right_rows[index];
  }

  void add_splits(const TreePaths& tree, std::span<const uint32_t> node_indices) {
    const std::scoped_lock lock(mutex_);
    for (const uint32_t index : node_indices) split_digests_.push_back(tree.get_split_digest(index));
    std::ranges::sort(split_digests_);
  }

  [[nodiscard]] std::shared_lock<std::shared_mutex> lock_for_reading() const { return std::shared_lock(mutex_); }

  [[nodiscard]] bool has_split(const TreePaths& tree, uint32_t node_index) const {
    return std::ranges::binary_search(split_digests_, tree.get_split_digest(node_index));
  }

  void append_planes(RowPaths& paths) const {
    for (const BitPlane& plane : planes_) paths.planes.push_back(plane.data());
  }

 private:
  size_t word_count_;
  mutable std::shared_mutex mutex_;
  std::vector<BitPlane> planes_;         // By depth.
  std::vector<uint64_t> split_digests_;  // Ascending. They include those of each split's ancestors.
  std::optional<uint64_t> complete_tree_digest_;
};

struct ShardRouter::ColumnUpdate {
  std::vector<uint32_t> node_indices;
  std::unique_ptr<PendingReply> holder_reply;
};

struct ShardRouter::LevelUpdate {
  uint32_t depth = 0;
  std::vector<uint32_t> node_indices;
  std::vector<ColumnUpdate> columns;
  std::chrono::steady_clock::time_point reply_deadline = std::chrono::steady_clock::time_point::max();
  std::optional<LevelSplitter> splitter;  // While the column tasks run.
  SharedTasks request_task;
  SharedTasks setup_task;
  SharedTasks column_tasks;
  SharedTasks completion_task;
};

// The work that applies the step's new splits to one shard.
struct ShardRouter::Update {
  std::shared_ptr<ShardPaths> paths;
  std::map<uint32_t, LevelUpdate> levels;  // By depth.
  std::unique_ptr<PendingReply> member_reply;
  // Set if this worker applies the splits itself. The splitters refer to it.
  std::optional<ClassPlanes> classes;
  SharedTasks start_task;
  SharedTasks fetch_task;
};

ShardRouter::ShardRouter(const BinSource& source, TreePointer tree)
    : source_(source),
      cache_(*source.get_context().cache),
      exchange_(get_exchange(source.get_context())),
      tree_(std::move(tree)),
      classes_(create_class_array(source)),
      paths_method_{fmt::format("{}{:x}", source.get_state_prefix("paths").name, tree_.get_digest()),
                    RequestLevel::kNested},
      split_method_{fmt::format("{}{:x}", source.get_state_prefix("split").name, tree_.get_digest())},
      paths_registration_(exchange_.register_handler(paths_method_, std::bind_front(&ShardRouter::serve_paths, this))),
      split_registration_(exchange_.register_handler(split_method_, std::bind_front(&ShardRouter::serve_split, this))) {
}

ShardRouter::~ShardRouter() { cache_.erase_entries_with_prefix(source_.get_state_prefix(kReplyType)); }

CacheKey ShardRouter::get_paths_key(RowRange shard) const { return source_.get_state_key("paths", shard); }

std::shared_ptr<ShardRouter::ShardPaths> ShardRouter::get_paths(RowRange shard) const {
  return cache_.find_or_create_object<ShardPaths>(get_paths_key(shard), [&]() -> SizedObject<ShardPaths> {
    const Settings& settings = source_.get_context().job->settings;
    const uint64_t max_depth = std::max(count_levels(tree_), settings.tree ? settings.tree->max_depth : 0);
    const uint64_t row_count = source_.count_rows(shard);
    const uint64_t max_split_count = std::min(row_count, uint64_t{1} << (tree_.get_root_plane_count() + max_depth));
    return {std::make_shared<ShardPaths>(row_count),
            (max_depth * count_plane_words(row_count) + max_split_count) * sizeof(uint64_t)};
  });
}

std::shared_ptr<ShardRouter::Update> ShardRouter::start_update(RowRange shard) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Update>& entry = updates_[shard];
  if (!entry) entry = std::make_shared<Update>();
  std::shared_ptr<Update> update = entry;
  lock.unlock();
  update->start_task.run_tasks(1, [&](size_t /*index*/) {
    update->paths = get_paths(shard);
    const std::vector<uint32_t> node_indices = update->paths->begin_update(tree_);
    if (node_indices.empty()) return;
    for (const uint32_t index : node_indices) {
      const uint32_t depth = tree_.get_tree()[index].get_depth();
      update->levels[depth].depth = depth;
      update->levels[depth].node_indices.push_back(index);
    }
    update->member_reply = exchange_.send_request(paths_method_, {shard}, encode_nodes(node_indices));
    if (!update->member_reply) request_splits(shard, update->levels.begin()->second);
  });
  return update;
}

void ShardRouter::prefetch_rows(RowRange shard, bool needs_leaves) {
  classes_.prefetch_array(shard);
  if (!needs_leaves || count_levels(tree_) == 0) return;
  const std::shared_ptr<Update> update = start_update(shard);
  const std::scoped_lock lock(mutex_);
  if (const auto entry = updates_.find(shard);
      update->levels.empty() && entry != updates_.end() && entry->second == update) {
    updates_.erase(entry);
  }
}

void ShardRouter::request_splits(RowRange shard, LevelUpdate& level) const {
  level.request_task.run_tasks(1, [&](size_t /*index*/) {
    std::map<const ManifestColumn*, std::vector<uint32_t>> nodes_by_column;
    for (const uint32_t index : level.node_indices)
      nodes_by_column[tree_.get_tree()[index].split->column].push_back(index);
    for (auto& [column, node_indices] : nodes_by_column) {
      const RequestTarget holder{shard, source_.get_context().dataset->get_column_group(column->name)};
      const bool asks_holder = node_indices.size() <= LevelSplitter::kMaxMaskedNodeCount &&
                               exchange_.is_remote(holder) && !source_.has_blocks(shard, *column);
      auto reply = asks_holder ? exchange_.send_request(split_method_, holder, encode_nodes(node_indices)) : nullptr;
      level.columns.push_back({std::move(node_indices), std::move(reply)});
    }
    const JobContext& context = source_.get_context();
    if (context.dataset->get_row_count() / context.cluster.worker_count >= kMinRowsForSplitTimeout)
      level.reply_deadline = std::chrono::steady_clock::now() + kSplitReplyTimeout;
    // The holders work meanwhile.
    std::ranges::partition(level.columns, [](const ColumnUpdate& column) { return !column.holder_reply; });
  });
}

void ShardRouter::apply_level(RowRange shard, const RowPaths& paths, LevelUpdate& level, ShardPaths& target) const {
  request_splits(shard, level);
  level.setup_task.run_tasks(
      1, [&](size_t /*index*/) { level.splitter.emplace(source_, shard, tree_, paths, level.depth); });
  level.column_tasks.run_tasks(level.columns.size(), [&](size_t index) {
    ColumnUpdate& column = level.columns[index];
    const bool has_reply = column.holder_reply && column.holder_reply->wait_until_finished(level.reply_deadline);
    const std::optional<Bytes> bits = has_reply ? column.holder_reply->wait_for_reply() : std::nullopt;
    column.holder_reply.reset();
    if (bits) return target.write_bits(level.depth, level.splitter->find_rows(column.node_indices), *bits);
    target.write_bits(level.depth, level.splitter->split_rows(column.node_indices));
  });
  level.completion_task.run_tasks(1, [&](size_t /*index*/) {
    target.add_splits(tree_, level.node_indices);
    level.splitter.reset();
  });
}

void ShardRouter::apply_member_reply(RowRange shard, const RowPaths& paths, ByteView reply, Update& update) const {
  ByteReader reader(reply);
  for (const auto& [depth, level] : update.levels) {
    const BitPlane rows = LevelSplitter(source_, shard, tree_, paths, depth).find_rows(level.node_indices);
    update.paths->write_bits(depth, rows, reader.read_string());
    update.paths->add_splits(tree_, level.node_indices);
  }
}

RoutedRows ShardRouter::route_rows(RowRange shard, bool needs_leaves) {
  const std::shared_ptr<Update> update = needs_leaves && count_levels(tree_) > 0 ? start_update(shard) : nullptr;
  const std::shared_ptr<const Bytes> encoded_classes = classes_.get_array(shard);
  RoutedRows rows{.classes = {*encoded_classes, source_.count_rows(shard), cache_}};
  rows.paths = rows.classes.get_root_paths(tree_.get_root_plane_count());
  if (!update) return rows;
  update->paths->append_planes(rows.paths);
  rows.path_owner = update->paths;
  update->fetch_task.run_tasks(update->levels.empty() ? 0 : 1, [&](size_t /*index*/) {
    const std::optional<Bytes> reply = update->member_reply ? update->member_reply->wait_for_reply() : std::nullopt;
    update->member_reply.reset();
    if (reply) return apply_member_reply(shard, rows.paths, *reply, *update);
    update->classes.emplace(*encoded_classes, source_.count_rows(shard), cache_);
  });
  if (update->classes) {
    RowPaths paths = update->classes->get_root_paths(tree_.get_root_plane_count());
    update->paths->append_planes(paths);
    for (LevelUpdate& level : std::views::values(update->levels)) apply_level(shard, paths, level, *update->paths);
  }
  const std::scoped_lock lock(mutex_);
  if (const auto entry = updates_.find(shard); entry != updates_.end() && entry->second == update)
    updates_.erase(entry);
  return rows;
}

// Most holders lack the same splits.
Bytes ShardRouter::serve_paths(RowRange shard, ByteView argument) {
  CacheKey key = source_.get_state_key(kReplyType, shard);
  key.name += argument;
  return *cache_.find_or_create_object<const Bytes>(key, [&]() -> SizedObject<const Bytes> {
    const auto reply = std::make_shared<const Bytes>(encode_paths(shard, argument));
    return {reply, reply->capacity() + key.name.size()};
  });
}

Bytes ShardRouter::encode_paths(RowRange shard, ByteView argument) {
  const NodesByDepth nodes = decode_nodes(tree_.get_tree(), argument);
  const RoutedRows rows = route_rows(shard, /*needs_leaves=*/true);
  ByteWriter writer;
  for (const auto& [depth, node_indices] : nodes) {
    const BitPlane mask = LevelSplitter(source_, shard, tree_, rows.paths, depth).find_rows(node_indices);
    writer.write_string(compress_plane({rows.paths.planes[tree_.get_root_plane_count() + depth], mask.size()}, mask));
  }
  return writer.take_bytes();
}

// It must not wait for this worker's own update of the shard, which waits for the member that has sent the request.
std::optional<Bytes> ShardRouter::serve_split(RowRange shard, ByteView argument) const {
  const Tree& tree = tree_.get_tree();
  const NodesByDepth nodes = decode_nodes(tree, argument);
  if (nodes.size() != 1) throw_internal("cannot split nodes of {} depths, expected 1", nodes.size());
  const auto& [depth, node_indices] = *nodes.begin();
  const std::shared_ptr<const Bytes> encoded_classes = classes_.find_array(shard);
  if (!encoded_classes || !source_.has_blocks(shard, *tree[node_indices.front()].split->column)) return std::nullopt;
  const ClassPlanes classes(*encoded_classes, source_.count_rows(shard), cache_);
  RowPaths paths = classes.get_root_paths(tree_.get_root_plane_count());
  const std::shared_ptr<const ShardPaths> known_paths = cache_.find_object<ShardPaths>(get_paths_key(shard));
  std::shared_lock<std::shared_mutex> lock;
  if (depth > 0) {
    if (!known_paths) return std::nullopt;
    lock = known_paths->lock_for_reading();
    const auto has_rows = [&](uint32_t index) { return known_paths->has_split(tree_, tree[index].parent_index); };
    if (!std::ranges::all_of(node_indices, has_rows)) return std::nullopt;
    known_paths->append_planes(paths);
  }
  const auto [rows, right_rows] = LevelSplitter(source_, shard, tree_, paths, depth).split_rows(node_indices);
  return compress_plane(right_rows, rows);
}

}  // namespace exactsplit
