#include <algorithm>
#include <vector>

#include "cache/cache.h"
#include "input/dataset.h"
#include "jobs/freeze/column_freezer.h"
#include "jobs/freeze/shard_buffers.h"
#include "jobs/freeze/shard_values.h"
#include "jobs/memory/memory_demand.h"
#include "model/job.h"
#include "quantile/edge_widening.h"
#include "quantile/quantile_search.h"
#include "quantile/quantile_selection.h"
#include "quantile/shard_partial.h"

namespace exactsplit {
namespace {

QuantileSearch create_search(const JobContext& context) {
  if (is_single_round_freeze(context)) return QuantileSearch::create_single_round(context.job->max_bins);
  return QuantileSearch::create_multi_round(context.job->max_bins,
                                            std::min(estimate_worker_row_count(context), context.cluster.shard_rows));
}

ByteView view_summary(const SharedBuffer& summary) {
  return summary ? ByteView(summary->get_span<char>().data(), summary->size()) : ByteView();
}

// Holds a shard's summary until the last round. If should_hold_values, it also holds the shard's values until its
// candidates are selected, or with a FrozenColumnCallback until the last round.
class NumericFreezer : public ColumnFreezer {
 public:
  NumericFreezer(const JobContext& context, const std::string& column_name,
                 const FrozenColumnCallback& on_frozen_column)
      : context_(context),
        column_name_(column_name),
        on_frozen_column_(on_frozen_column),
        is_single_round_(is_single_round_freeze(context)),
        holds_values_(should_hold_values(context)),
        search_(create_search(context)),
        values_(*context.cache, fmt::format("freeze/{:?}/values/", column_name)),
        summaries_(*context.cache, fmt::format("freeze/{:?}/summary/", column_name)) {}

  [[nodiscard]] uint64_t estimate_memory_bytes() const override {
    constexpr uint64_t kStateBytesPerTarget = 128;
    const uint64_t state_bytes = kStateBytesPerTarget * context_.job->max_bins;
    if (is_single_round_) return state_bytes;
    const uint64_t row_count = estimate_worker_row_count(context_);
    const uint64_t value_count = search_.estimate_candidate_count(row_count) + (holds_values_ ? row_count : 0);
    return state_bytes + value_count * (search_.get_state().unit_shift == 0 ? sizeof(double) : sizeof(float));
  }

  [[nodiscard]] bool has_quantile_search() const override { return get_round_kind() >= RoundKind::kGrid; }

  [[nodiscard]] uint64_t estimate_task_cost(uint64_t row_count) const override {
    constexpr uint64_t kSampleCost = uint64_t{1} << 15;
    return get_round_kind() == RoundKind::kSample && !holds_values_ ? kSampleCost : row_count;
  }

  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const override {
    const bool expects_decision = is_single_round_ && context_.cluster.worker_count == 1;
    return search_.estimate_partial_bytes(expects_decision ? context_.job->max_bins : row_count);
  }

  [[nodiscard]] ColumnReads list_reads(RowRange shard) const override {
    const bool has_candidates = candidate_round_count_ > 0 && summaries_.contains_shard(shard);
    if (has_candidates || values_.contains_shard(shard)) return {};
    const std::vector<RowRange> ranges = list_needed_rows(shard);
    if (should_load_shard(ranges)) return {{column_name_, shard}};
    ColumnReads reads;
    for (const RowRange rows : ranges) reads.push_back({column_name_, rows});
    return reads;
  }

  [[nodiscard]] Bytes compute_partial(RowRange shard) const override {
    if (is_single_round_ && shard.size() == context_.dataset->get_row_count())
      return decide_from_all_rows(shard) + kDecisionTag;
    const SharedBuffer summary = summaries_.find_buffer(shard);
    SharedBuffer values;
    ShardPartial result = compute_shard_partial(
        search_.get_state(), [&](const ValueConsumer& consume) { read_values(shard, values, consume); },
        view_summary(summary));
    if (!needs_values_later()) values_.erase_buffer(shard);
    store_summary(shard, result.summary);
    return std::move(result.partial) + kSumTag;
  }

  [[nodiscard]] Bytes merge_partials(std::span<const ByteView> partials) const override {
    return search_.merge_partials(remove_tags(partials)) + kSumTag;
  }

  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const override {
    const std::vector<ByteView> contents = remove_tags(partials);
    return partials[0].ends_with(kDecisionTag) ? Bytes(contents[0]) : search_.compute_decision(contents);
  }

  // A thief lacks the held values and candidates. If it counts the grid, the shard's member counts it again later.
  [[nodiscard]] bool is_stealable() const override {
    return is_single_round_ || (!holds_values_ && get_round_kind() <= RoundKind::kGrid);
  }

  std::optional<ManifestColumn> apply_decision(ByteView decision) override {
    holds_values_ = needs_values_later();
    if (get_round_kind() > RoundKind::kGrid) ++candidate_round_count_;
    search_.apply_decision(decision);
    if (!search_.is_finished()) return std::nullopt;
    ManifestColumn column = take_column(search_);
    if (on_frozen_column_) report_held_values(column);
    return column;
  }

 private:
  // The last byte of a partial. The partial of a shard that covers all rows may already be the decision.
  static constexpr char kSumTag = 'S';
  static constexpr char kDecisionTag = 'D';

  static std::vector<ByteView> remove_tags(std::span<const ByteView> partials) {
    std::vector<ByteView> contents;
    for (const ByteView partial : partials) contents.push_back(partial.substr(0, partial.size() - 1));
    return contents;
  }

  [[nodiscard]] ManifestColumn take_column(QuantileSearch& finished_search) const {
    const double max_value = finished_search.get_max_value();
    std::vector<double> edges = finished_search.take_edges();
    if (context_.job->settings.format >= 2) widen_edges(edges, max_value);
    return create_numeric_column(column_name_, std::move(edges));
  }

  [[nodiscard]] RoundKind get_round_kind() const { return search_.get_state().round_kind; }

  [[nodiscard]] bool needs_values_later() const {
    return holds_values_ && (on_frozen_column_ || get_round_kind() <= RoundKind::kGrid);
  }

  void store_summary(RowRange shard, ByteView summary) const {
    if (summary.empty()) return;
    Buffer buffer = context_.cache->allocate_buffer(summary.size());
    std::ranges::copy(summary, buffer.get_span<char>().data());
    summaries_.store_buffer(shard, std::move(buffer));
  }

  [[nodiscard]] SharedBuffer load_values(RowRange shard) const {
    if (SharedBuffer values = values_.find_buffer(shard)) return values;
    Buffer buffer = read_shard_values(context_, column_name_, shard);
    if (needs_values_later()) return values_.store_buffer(shard, std::move(buffer));
    return std::make_shared<Buffer>(std::move(buffer));
  }

  [[nodiscard]] std::vector<RowRange> list_needed_rows(RowRange shard) const {
    if (get_round_kind() != RoundKind::kSample) return {shard};
    return list_sample_rows(context_.dataset->get_row_count(), shard);
  }

  [[nodiscard]] bool should_load_shard(std::span<const RowRange> needed_rows) const {
    // A read of a few rows may decode as much as a read of the shard.
    constexpr size_t kMaxSeparateReadCount = 8;
    return should_hold_values(context_) || needed_rows.size() > kMaxSeparateReadCount;
  }

  // Passes the values that this round needs to `consume`. `values` keeps a loaded shard for the task's next call.
  void read_values(RowRange shard, SharedBuffer& values, const ValueConsumer& consume) const {
    const std::vector<RowRange> ranges = list_needed_rows(shard);
    if (!should_load_shard(ranges)) {
      for (const RowRange rows : ranges) read_kept_values(context_, column_name_, shard, rows, consume);
      return;
    }
    if (!values) values = load_values(shard);
    for (const RowRange rows : ranges) {
      std::visit([&](auto span) { consume(span.subspan(rows.begin - shard.begin, rows.size())); },
                 view_values(*values));
    }
  }

  void report_held_values(const ManifestColumn& column) const {
    const std::vector<RowRange> shards = values_.list_shards();
    context_.task_runner->run_parallel(shards.size(), [&](size_t index) {
      const SharedBuffer values = values_.find_buffer(shards[index]);
      if (values) on_frozen_column_(shards[index], column, view_values(*values));
    });
  }

  [[nodiscard]] Bytes decide_from_all_rows(RowRange shard) const {
    const Buffer all_values = read_shard_values(context_, column_name_, shard);
    Bytes decision = search_.compute_single_round_decision(view_values(all_values));
    if (on_frozen_column_) {
      QuantileSearch finished_search = search_;
      finished_search.apply_decision(decision);
      on_frozen_column_(shard, take_column(finished_search), view_values(all_values));
    }
    return decision;
  }

  const JobContext& context_;
  const std::string& column_name_;
  const FrozenColumnCallback& on_frozen_column_;
  const bool is_single_round_;
  bool holds_values_;
  int candidate_round_count_ = 0;  // Finished rounds after the grid was counted.
  QuantileSearch search_;
  mutable ShardBuffers values_;
  mutable ShardBuffers summaries_;
};

}  // namespace

std::unique_ptr<ColumnFreezer> create_numeric_freezer(const JobContext& context, const std::string& column_name,
                                                      const FrozenColumnCallback& on_frozen_column) {
  return std::make_unique<NumericFreezer>(context, column_name, on_frozen_column);
}

uint64_t estimate_worker_row_count(const JobContext& context) {
  return context.dataset->get_row_count() / context.cluster.worker_count + 1;
}

bool should_hold_values(const JobContext& context) {
  // An input with more cells in a byte decodes about as fast as values are copied to memory and back.
  constexpr uint64_t kMaxCellsPerStoredByte = 64;
  const uint64_t cell_count = context.dataset->get_row_count() * context.job->columns.size();
  return !is_single_round_freeze(context) && context.dataset->get_stored_bytes() >= cell_count / kMaxCellsPerStoredByte;
}

}  // namespace exactsplit
