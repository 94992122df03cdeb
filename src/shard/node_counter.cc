#include "shard/node_counter.h"

#include <atomic>

#include "counting/column_counter.h"
#include "encoding/histogram_view.h"
#include "model/job.h"
#include "shard/shard_router.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSegmentsType = "segments";
constexpr size_t kBlocksPerThread = 4;

struct SharedSegments {
  explicit SharedSegments(const SegmentInput& input) : segments(input) {}

  // Concurrent callers share the work.
  void build_segments(const SegmentInput& input) {
    selection_tasks.run_tasks(segments.get_block_count(), [&](size_t index) { segments.select_block(input, index); });
    layout_task.run_tasks(1, [&](size_t /*index*/) { segments.lay_out_segments(input); });
    filling_tasks.run_tasks(segments.get_block_count(), [&](size_t index) { segments.fill_block(input, index); });
    is_complete = true;
  }

  RowSegments segments;
  SharedTasks selection_tasks;
  SharedTasks layout_task;
  SharedTasks filling_tasks;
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

}  // namespace

NodeCounter::~NodeCounter() {
  source_.get_context().cache->erase_entries_with_prefix(source_.get_state_prefix(kSegmentsType));
}

std::shared_ptr<const RowSegments> NodeCounter::get_segments(RowRange shard, const NodeBatch& nodes) const {
  JobCache& cache = *source_.get_context().cache;
  CacheKey key = source_.get_state_key(kSegmentsType, shard);
  key.name.append(reinterpret_cast<const char*>(nodes.node_indices.data()), nodes.node_indices.size_bytes());
  auto state = cache.find_object<SharedSegments>(key);
  if (state && state->is_complete) return {state, &state->segments};

  const bool has_all_rows = nodes.tree->list_roots().size() == 1 &&
                            std::ranges::all_of(nodes.node_indices, [](uint32_t index) { return index == 0; });
  const std::shared_ptr<ShardRouter> router = has_all_rows ? nullptr : get_router(source_, shard);
  const std::shared_ptr<const RowClasses> classes = source_.get_classes(shard);
  const std::vector<uint32_t> histogram_indices = list_histogram_indices(nodes);
  const SegmentInput input{.row_classes = *classes,
                           .row_nodes = router ? router->route_rows(source_, nodes.tree) : std::span<const uint32_t>(),
                           .histogram_indices = histogram_indices,
                           .histogram_count = static_cast<uint32_t>(nodes.node_indices.size()),
                           .class_count = source_.get_context().job->settings.get_class_count(),
                           .max_stride = HistogramShape{1, nodes.max_bin_count}.get_stride()};
  const auto create_state = [&]() -> SizedObject<SharedSegments> {
    return {std::make_shared<SharedSegments>(input), RowSegments::estimate_memory_size(input)};
  };
  state = nodes.is_shared ? cache.find_or_create_object<SharedSegments>(key, create_state) : create_state().object;
  // No other task helps with unshared segments, so idle threads do.
  const size_t thread_count = nodes.is_shared ? 1 : 1 + state->segments.get_block_count() / kBlocksPerThread;
  source_.get_context().task_runner->run_parallel(thread_count,
                                                  [&](size_t /*index*/) { state->build_segments(input); });
  return {state, &state->segments};
}

Bytes NodeCounter::count_nodes(RowRange shard, ColumnSpan columns, const NodeBatch& nodes,
                               const ColumnObserver& observe) const {
  const std::shared_ptr<const RowSegments> segments = get_segments(shard, nodes);
  Bytes output;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (index + 1 < columns.size()) source_.prefetch_column(shard, *columns[index + 1]);
    const ManifestColumn& column = *columns[index];
    const std::optional<BinColumn> bins = observe ? std::optional(source_.get_column(shard, column)) : std::nullopt;
    ColumnCounter counter(*segments, column.get_bin_count());
    const BinConsumer add_bins = [&](std::span<const uint16_t> part) { counter.add_bins(part); };
    if (bins) {
      segments->get_selection().read_bins(bins->view, add_bins);
    } else {
      source_.read_selected_bins(shard, column, segments->get_selection(), add_bins);
    }
    counter.append_histograms(output);
    if (bins) observe(column, *bins);
  }
  return output;
}

}  // namespace exactsplit
