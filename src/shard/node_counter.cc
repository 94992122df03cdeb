#include "shard/node_counter.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <utility>

#include "encoding/histogram_view.h"
#include "model/job.h"
#include "shard/shard_router.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSegmentsType = "segments";
constexpr size_t kBlocksPerThread = 4;
// Of a thread's scratch memory, for each row of its largest shard.
constexpr size_t kCounterBytesPerRow = 8;

struct SharedSegments {
  explicit SharedSegments(const SegmentInput& input) : segments(input) {}

  // Concurrent callers share the work.
  void build_segments(const SegmentInput& input, const std::function<void()>& charge_listed_rows) {
    selection_tasks.run_tasks(segments.get_block_count(), [&](size_t index) { segments.select_block(input, index); });
    layout_task.run_tasks(1, [&](size_t /*index*/) {
      segments.lay_out_segments(input);
      charge_listed_rows();
    });
    is_complete = true;
  }

  RowSegments segments;
  std::optional<Reservation> listed_row_charge;
  SharedTasks selection_tasks;
  SharedTasks layout_task;
  std::atomic<bool> is_complete = false;
};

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
      task_row_counts.push_back(row_count * nodes.team_size / context.cluster.worker_count);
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

CountCode choose_code(const JobContext& context) {
  return context.cluster.worker_count > 1 ? CountCode::kRice : CountCode::kPacked;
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
        accumulator_(owner.statistic_.create_accumulator(list_bin_counts(columns),
                                                         get_max_counter_bytes(owner.source_.get_context()),
                                                         choose_code(owner.source_.get_context()))) {}

  std::optional<Bytes> add_shard(RowRange shard, RowRange next_shard) override {
    const BinSource& source = owner_.source_;
    const bool is_last = next_shard.empty();
    if (first_shard_.empty()) first_shard_ = shard;
    for (const ManifestColumn* column : is_last ? next_columns_ : columns_) {
      source.prefetch_column(is_last ? first_shard_ : next_shard, *column);
    }
    const std::shared_ptr<const RowSegments> segments = owner_.get_segments(shard, nodes_);
    std::optional<Bytes> partial;
    const auto count_columns = [&](std::span<const BinConsumer> observers) {
      partial = accumulator_->add_shard(*segments, is_last, [&](size_t index, const BinConsumer& consume) {
        if (index + 1 < columns_.size()) source.prefetch_column(shard, *columns_[index + 1]);
        source.read_selected_bins(shard, *columns_[index], segments->get_selection(), nodes_.reuse, consume,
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
  std::unique_ptr<TileAccumulator> accumulator_;
};

NodeCounter::~NodeCounter() {
  source_.get_context().cache->erase_entries_with_prefix(source_.get_state_prefix(kSegmentsType));
}

std::shared_ptr<const RowSegments> NodeCounter::get_segments(RowRange shard, const NodeBatch& nodes) const {
  JobCache& cache = *source_.get_context().cache;
  CacheKey key = source_.get_state_key(kSegmentsType, shard);
  key.name.append(reinterpret_cast<const char*>(nodes.node_indices.data()), std::span(nodes.node_indices).size_bytes());
  auto state = cache.find_object<SharedSegments>(key);
  if (state && state->is_complete) return {state, &state->segments};

  const bool has_all_rows = nodes.tree->list_roots().size() == 1 &&
                            std::ranges::all_of(nodes.node_indices, [](uint32_t index) { return index == 0; });
  const std::shared_ptr<ShardRouter> router = has_all_rows ? nullptr : get_router(source_, shard);
  const std::shared_ptr<const RowClasses> classes = source_.get_classes(shard);
  const std::vector<uint32_t> histogram_indices = list_histogram_indices(nodes);
  const std::vector<uint16_t> table_indices = list_table_indices(source_.get_context(), nodes);
  const SegmentInput input{.row_classes = *classes,
                           .row_nodes = router ? router->route_rows(source_, nodes.tree) : std::span<const uint32_t>(),
                           .histogram_indices = histogram_indices,
                           .table_indices = table_indices,
                           .class_count = source_.get_context().job->settings.get_class_count()};
  const auto create_state = [&]() -> SizedObject<SharedSegments> {
    return {std::make_shared<SharedSegments>(input), RowSegments::estimate_memory_size(input)};
  };
  state = nodes.is_shared ? cache.find_or_create_object<SharedSegments>(key, create_state) : create_state().object;
  const auto charge_listed_rows = [&] {
    if (!nodes.is_shared) return;
    const size_t estimate = RowSegments::estimate_memory_size(input);
    state->listed_row_charge = cache.try_reserve(std::max(estimate, state->segments.get_memory_size()) - estimate);
    if (!state->listed_row_charge) cache.erase_entry(key);
  };
  // No other task helps with unshared segments, so idle threads do.
  const size_t thread_count = nodes.is_shared ? 1 : 1 + state->segments.get_block_count() / kBlocksPerThread;
  source_.get_context().task_runner->run_parallel(
      thread_count, [&](size_t /*index*/) { state->build_segments(input, charge_listed_rows); });
  return {state, &state->segments};
}

std::unique_ptr<PartialBuilder> NodeCounter::create_builder(ColumnSpan columns, ColumnSpan next_columns,
                                                            NodeBatch nodes, const ColumnSums* column_sums) const {
  return std::make_unique<Builder>(*this, columns, next_columns, std::move(nodes), column_sums);
}

}  // namespace exactsplit
