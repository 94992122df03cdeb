#include "shard/node_counter.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <ranges>
#include <utility>

#include "blocks/job_blocks.h"
#include "encoding/histogram_view.h"
#include "encoding/scratch_buffer.h"
#include "model/job.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSegmentsType = "segments";
constexpr size_t kBlocksPerThread = 4;
// Of a thread's scratch memory, for each row of its largest shard.
constexpr size_t kCounterBytesPerRow = 8;

// With more planes, a row's node takes 4 bytes.
constexpr uint32_t kMaxNarrowPlaneCount = 8;
// A builder's requests for its next shards may have replies of up to this share of the cache.
constexpr uint64_t kPrefetchCacheDivisor = 32;
constexpr uint64_t kAnchorBitCount = 16;
// Of whole shards, for each thread. At least eight halve a level's wait for the disk. They are renewed a third at a
// time, because each batch of reads wakes a thread and the disk (journal/prepared-pass.md).
constexpr uint64_t kMaxReadAheadColumnCount = 12;
constexpr size_t kReadAheadBatchCount = 3;

// The class and the node of each row of a shard, from which segments are built.
class RowKeys {
 public:
  // `histogram_indices` is by node index.
  RowKeys(RoutedRows rows, const TreePaths& tree, bool needs_leaves, std::vector<uint32_t> histogram_indices)
      : rows_(std::move(rows)),
        plane_count_(needs_leaves ? tree.get_plane_count() : tree.get_root_plane_count()),
        histogram_indices_(std::move(histogram_indices)) {
    if (plane_count_ == 0) return;
    if (plane_count_ > kMaxNarrowPlaneCount) {
      decoder_.emplace(tree, plane_count_);
    } else {
      // The code of a row's path serves as its node.
      std::vector<uint32_t> indices = tree.list_code_nodes(plane_count_);
      for (uint32_t& index : indices) index = histogram_indices_[index];
      histogram_indices_ = std::move(indices);
    }
  }

  // Returns `input` with the keys of `rows`, which begin at a chunk. They are valid until this thread's next call.
  [[nodiscard]] SegmentInput decode_rows(Range rows, SegmentInput input) const {
    thread_local ScratchBuffer<uint8_t> byte_buffer;
    thread_local ScratchBuffer<uint32_t> node_buffer;
    const Range words{rows.begin / kPlaneWordBits, count_plane_words(rows.end)};
    const size_t padded_count = words.size() * kPlaneWordBits;
    uint8_t* const classes = byte_buffer.get_span(2 * padded_count).data();
    rows_.classes.read_classes(words, classes);
    input.row_classes = {classes, rows.size()};
    input.histogram_indices = histogram_indices_;
    if (decoder_) {
      uint32_t* const nodes = node_buffer.get_span(padded_count).data();
      decoder_->read_nodes(rows_.paths, words, nodes);
      input.row_nodes = {nodes, rows.size()};
    } else if (plane_count_ > 0) {
      combine_planes(std::span(rows_.paths.planes).first(plane_count_), words, classes + padded_count);
      input.narrow_row_nodes = {classes + padded_count, rows.size()};
    }
    return input;
  }

 private:
  RoutedRows rows_;
  uint32_t plane_count_;
  std::vector<uint32_t> histogram_indices_;
  std::optional<NodeDecoder> decoder_;
};

struct SharedSegments {
  SharedSegments(size_t row_count, RowKeys row_keys, std::vector<uint16_t> tables, uint32_t class_count)
      : keys(std::move(row_keys)),
        table_indices(std::move(tables)),
        input{.table_indices = table_indices, .class_count = class_count},
        segments(row_count, input),
        estimated_bytes(segments.estimate_memory_size()) {}

  // Concurrent callers share the work.
  void build_segments(const std::function<void()>& charge_memory) {
    selection_tasks.run_tasks(segments.get_block_count(), [&](size_t index) {
      segments.select_block(keys->decode_rows(segments.get_block_rows(index), input), index);
    });
    layout_task.run_tasks(1, [&](size_t /*index*/) {
      segments.lay_out_segments(input);
      keys.reset();
      table_indices = std::vector<uint16_t>();
      charge_memory();
    });
    is_complete = true;
  }

  std::optional<RowKeys> keys;  // Until the segments are complete.
  std::vector<uint16_t> table_indices;
  SegmentInput input;
  RowSegments segments;
  size_t estimated_bytes;
  std::optional<Reservation> charge;  // Of the bytes beyond the estimate.
  SharedTasks selection_tasks;
  SharedTasks layout_task;
  std::atomic<bool> is_complete = false;
};

// A root's rows need no routing.
bool needs_leaves(const NodeBatch& nodes) {
  return std::ranges::any_of(nodes.node_indices,
                             [&](uint32_t index) { return (*nodes.tree)[index].id != kRootNodeId; });
}

std::vector<uint32_t> list_histogram_indices(const NodeBatch& nodes) {
  const Tree& tree = *nodes.tree;
  std::vector<uint32_t> indices(tree.size(), kUncountedNode);
  for (uint32_t index = 0; index < nodes.node_indices.size(); ++index) indices[nodes.node_indices[index]] = index;
  for (uint32_t index = 0; index < tree.size(); ++index) {
    if (indices[index] == kUncountedNode) indices[index] = indices[tree[index].parent_index];
  }
  return indices;
}

size_t get_max_counter_bytes(const JobContext& context) { return kCounterBytesPerRow * context.cluster.shard_rows; }

// The tables follow the counts of all rows, so they are the same for every shard.
std::vector<uint16_t> list_table_indices(const JobContext& context, const NodeBatch& nodes) {
  const uint32_t class_count = context.job->settings.get_class_count();
  std::vector<uint64_t> task_row_counts;
  for (const uint32_t node_index : nodes.node_indices) {
    const TreeNode& node = (*nodes.tree)[node_index];
    for (uint32_t class_index = 0; class_index < class_count; ++class_index) {
      // The counts of a stratum that lacks a treatment have other class indices.
      const uint64_t row_count =
          node.counts->size() == class_count ? (*node.counts)[class_index] : node.row_count / class_count;
      task_row_counts.push_back(row_count * nodes.row_group_width / context.cluster.worker_count);
    }
  }
  return assign_tables(task_row_counts, class_count, HistogramShape{1, nodes.max_bin_count}.get_stride(),
                       get_max_counter_bytes(context));
}

std::vector<uint32_t> list_bin_counts(ColumnSpan columns) {
  std::vector<uint32_t> bin_counts(columns.size());
  std::ranges::transform(columns, bin_counts.begin(), &ManifestColumn::get_bin_count);
  return bin_counts;
}

// With one row group, a holder scores its own sums. Temporary workers share a machine, on which a byte costs little.
CountCode choose_code(const JobContext& context) {
  const bool uses_network =
      context.cluster.worker_count > context.cluster.row_group_width && !context.blocks->is_worker_temporary();
  return uses_network ? CountCode::kRice : CountCode::kPacked;
}

}  // namespace

class NodeCounter::Builder final : public PartialBuilder {
 public:
  Builder(const NodeCounter& owner, ColumnSpan columns, ColumnSpan next_columns, NodeBatch nodes,
          const ColumnSums* column_sums)
      : owner_(owner),
        columns_(columns),
        next_columns_(next_columns),
        nodes_(std::move(nodes)),
        column_sums_(column_sums),
        sums_(columns.size()),
        block_fetcher_(owner.block_transfer_, columns),
        accumulator_(owner.statistic_.create_accumulator(list_bin_counts(columns),
                                                         get_max_counter_bytes(owner.source_.get_context()),
                                                         choose_code(owner.source_.get_context()))) {}

  void announce_shards(std::span<const RowRange> shards) override {
    unrequested_shards_ = shards;
    later_shards_ = shards;
  }

  std::optional<Bytes> add_shard(RowRange shard, RowRange next_shard) override {
    prefetch_row_state(shard);
    block_fetcher_.request_blocks(shard, next_shard);
    const BinSource& source = owner_.source_;
    const bool is_last = next_shard.empty();
    prefetch_blocks(shard, next_shard);
    const std::shared_ptr<const RowSegments> segments = owner_.get_segments(shard, nodes_);
    block_fetcher_.receive_blocks();
    if (!is_last) owner_.amounts_.prefetch_amounts(next_shard);
    accumulator_->set_summed_rows(
        owner_.amounts_.get_summed_rows(shard, *segments, nodes_.node_indices, nodes_.is_shared));
    std::optional<Bytes> partial;
    const auto count_columns = [&](std::span<const BinConsumer> observers) {
      partial = accumulator_->add_shard(*segments, is_last, [&](size_t index, const ColumnConsumer& consumer) {
        source.read_selected_bins(shard, *columns_[index], segments->get_selection(), nodes_.reuse, consumer,
                                  observers.empty() ? BinConsumer() : observers[index]);
      });
    };
    if (column_sums_ == nullptr) {
      count_columns({});
    } else {
      std::ranges::transform(sums_, column_sums_->observe_columns(shard, columns_, count_columns), sums_.begin(),
                             std::plus());
    }
    return append_sums(std::move(partial));
  }

  std::optional<Bytes> flush() override { return append_sums(accumulator_->flush()); }

 private:
  // Returns the number of shards whose blocks are read while one is counted.
  [[nodiscard]] size_t choose_read_ahead_count() const {
    const ClusterShape& cluster = owner_.source_.get_context().cluster;
    const uint64_t column_count =
        std::min(kMaxReadAheadColumnCount, cluster.cache_bytes / kPrefetchCacheDivisor / cluster.thread_count /
                                               (cluster.shard_rows * sizeof(uint16_t)));
    return std::max<size_t>(1, column_count / columns_.size());
  }

  // Other threads may take some of the announced shards.
  void prefetch_blocks(RowRange shard, RowRange next_shard) {
    const BinSource& source = owner_.source_;
    const size_t index = std::ranges::find(later_shards_, shard) - later_shards_.begin();
    if (index >= prefetched_count_) source.prefetch_columns({&shard, 1}, columns_);
    if (first_shard_.empty()) first_shard_ = shard;
    if (next_shard.empty()) return source.prefetch_columns({&first_shard_, 1}, next_columns_);
    const size_t next_index = std::ranges::find(later_shards_, next_shard) - later_shards_.begin();
    later_shards_ = later_shards_.subspan(next_index);
    prefetched_count_ -= std::min(prefetched_count_, next_index);
    const size_t max_count = choose_read_ahead_count();
    const size_t end_index = std::min(later_shards_.size(), max_count);
    if (prefetched_count_ >= end_index || prefetched_count_ + max_count / kReadAheadBatchCount > max_count) return;
    source.prefetch_columns(later_shards_.first(end_index).subspan(prefetched_count_), columns_);
    prefetched_count_ = end_index;
  }

  // The shards' members then work at the same time, and while this thread counts.
  void prefetch_row_state(RowRange shard) {
    const JobContext& context = owner_.source_.get_context();
    const size_t window_size = owner_.get_request_window_size(/*needs_anchors=*/column_sums_ != nullptr);
    if (const auto position = std::ranges::find(requested_shards_, shard); position != requested_shards_.end())
      requested_shards_.erase(requested_shards_.begin(), position);
    for (; requested_shards_.size() < window_size && !unrequested_shards_.empty();
         unrequested_shards_ = unrequested_shards_.subspan(1)) {
      const RowRange next_shard = requested_shards_.emplace_back(unrequested_shards_.front());
      if (context.cluster.worker_count > 1 &&
          !context.cache->contains_entry(owner_.get_segments_key(next_shard, nodes_)))
        owner_.router_.prefetch_rows(next_shard, needs_leaves(nodes_));
      if (column_sums_ != nullptr) column_sums_->prefetch_anchors(next_shard, {}, columns_);
    }
  }

  std::optional<Bytes> append_sums(std::optional<Bytes> partial) {
    if (!partial || column_sums_ == nullptr) return partial;
    return append_column_sums(*partial, std::exchange(sums_, std::vector<uint64_t>(columns_.size())));
  }

  const NodeCounter& owner_;
  ColumnSpan columns_;
  ColumnSpan next_columns_;
  RowRange first_shard_;
  NodeBatch nodes_;
  const ColumnSums* column_sums_;
  std::vector<uint64_t> sums_;  // Of the shards that accumulator_ holds.
  std::deque<RowRange> requested_shards_;
  std::span<const RowRange> unrequested_shards_;
  std::span<const RowRange> later_shards_;  // The announced ones from the next on.
  size_t prefetched_count_ = 0;             // Of later_shards_.
  BlockFetcher block_fetcher_;
  std::unique_ptr<TileAccumulator> accumulator_;
};

NodeCounter::NodeCounter(const BinSource& source, const Statistic& statistic, const TreePointer& tree,
                         ColumnSpan columns)
    : source_(source),
      statistic_(statistic),
      router_(source, tree),
      block_transfer_(source, "counter", {columns.begin(), columns.end()}) {}

NodeCounter::~NodeCounter() {
  source_.get_context().cache->erase_entries_with_prefix(source_.get_state_prefix(kSegmentsType));
  source_.get_orders().erase_sort_plans();
}

size_t NodeCounter::get_request_window_size(bool needs_anchors) const {
  const ClusterShape& cluster = source_.get_context().cluster;
  const uint64_t bits_per_row = 2 + router_.get_tree_paths().get_plane_count() + (needs_anchors ? kAnchorBitCount : 0);
  return std::max<uint64_t>(2, cluster.cache_bytes / kPrefetchCacheDivisor * 8 / (bits_per_row * cluster.shard_rows));
}

void NodeCounter::prefetch_row_state(std::span<const RowRange> shards, const NodeBatch& nodes) const {
  for (const RowRange shard : shards | std::views::take(get_request_window_size(/*needs_anchors=*/false)))
    router_.prefetch_rows(shard, needs_leaves(nodes));
}

CacheKey NodeCounter::get_segments_key(RowRange shard, const NodeBatch& nodes) const {
  CacheKey key = source_.get_state_key(kSegmentsType, shard);
  key.name.append(reinterpret_cast<const char*>(nodes.node_indices.data()), std::span(nodes.node_indices).size_bytes());
  return key;
}

std::shared_ptr<const RowSegments> NodeCounter::get_segments(RowRange shard, const NodeBatch& nodes) const {
  const JobContext& context = source_.get_context();
  JobCache& cache = *context.cache;
  const CacheKey key = get_segments_key(shard, nodes);
  auto state = cache.find_object<SharedSegments>(key);
  if (state && state->is_complete) return {state, &state->segments};

  if (!state) {
    RoutedRows rows = router_.route_rows(shard, needs_leaves(nodes));
    const auto create_state = [&]() -> SizedObject<SharedSegments> {
      RowKeys keys(std::move(rows), router_.get_tree_paths(), needs_leaves(nodes), list_histogram_indices(nodes));
      const auto created =
          std::make_shared<SharedSegments>(source_.count_rows(shard), std::move(keys),
                                           list_table_indices(context, nodes), context.job->settings.get_class_count());
      return {created, created->estimated_bytes};
    };
    state = nodes.is_shared ? cache.find_or_create_object<SharedSegments>(key, create_state) : create_state().object;
  }
  const auto charge_memory = [&] {
    if (!nodes.is_shared) return;
    state->charge =
        cache.try_reserve(std::max(state->estimated_bytes, state->segments.get_memory_size()) - state->estimated_bytes);
    if (!state->charge) cache.erase_entry(key);
  };
  // No other task helps with unshared segments, so idle threads do.
  const size_t thread_count = nodes.is_shared ? 1 : 1 + state->segments.get_block_count() / kBlocksPerThread;
  context.task_runner->run_parallel(thread_count, [&](size_t /*index*/) { state->build_segments(charge_memory); });
  return {state, &state->segments};
}

std::unique_ptr<PartialBuilder> NodeCounter::create_builder(ColumnSpan columns, ColumnSpan next_columns,
                                                            NodeBatch nodes, const ColumnSums* column_sums) const {
  return std::make_unique<Builder>(*this, columns, next_columns, std::move(nodes), column_sums);
}

}  // namespace exactsplit
