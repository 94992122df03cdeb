#include <algorithm>
#include <mutex>
#include <vector>

#include "cache/cache.h"
#include "input/dataset.h"
#include "jobs/freeze/column_freezer.h"
#include "jobs/freeze/shard_values.h"
#include "model/job.h"
#include "quantile/edge_widening.h"
#include "quantile/quantile_search.h"

namespace exactsplit {
namespace {

// Up to this size, sending a column's distinct values costs less than further rounds do.
constexpr uint64_t kMaxSmallColumnRows = uint64_t{1} << 16;

QuantileSearch create_search(const JobContext& context) {
  if (is_single_round_freeze(context)) return QuantileSearch::create_single_round(context.job->max_bins);
  return QuantileSearch::create_multi_round(context.job->max_bins,
                                            std::min(estimate_worker_row_count(context), context.cluster.shard_rows));
}

// Returns whether the cache has room for the values and candidates of the active columns, and for all bins.
bool can_keep_values(const JobContext& context) {
  const uint64_t column_count = context.job->columns.size();
  const uint64_t active_count = std::min(compute_max_active_column_count(context), column_count);
  const uint64_t row_bytes = active_count * 2 * sizeof(double) + column_count * sizeof(uint16_t);
  return estimate_worker_row_count(context) <= context.cluster.cache_bytes / row_bytes;
}

// Returns function(values, scratch) for the values of `value_buffer` and as much scratch memory.
template <typename Function>
Bytes visit_with_scratch(JobCache& cache, const Buffer& value_buffer, Function function) {
  Buffer scratch = cache.allocate_buffer(value_buffer.size());
  return std::visit(
      [&]<typename Value>(std::span<const Value> values) { return function(values, scratch.get_span<Value>()); },
      view_values(value_buffer));
}

// The cache holds a shard's values from the first round to the second, and from then on its candidates. With a
// FrozenColumnCallback and enough memory, it holds the values until the last round.
class NumericFreezer : public ColumnFreezer {
 public:
  NumericFreezer(const JobContext& context, const std::string& column_name,
                 const FrozenColumnCallback& on_frozen_column)
      : context_(context),
        column_name_(column_name),
        on_frozen_column_(on_frozen_column),
        is_single_round_(is_single_round_freeze(context)),
        keeps_values_(on_frozen_column && can_keep_values(context)),
        search_(create_search(context)) {}

  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const override {
    const bool expects_decision = is_single_round_ && context_.cluster.worker_count == 1;
    return search_.estimate_partial_bytes(expects_decision ? context_.job->max_bins : row_count);
  }

  [[nodiscard]] Bytes compute_partial(RowRange shard) const override {
    if (is_single_round_ && shard.size() == context_.dataset->get_row_count())
      return decide_from_all_rows(shard) + kDecisionTag;
    return (search_.is_first_round() ? compute_first_partial(shard) : compute_later_partial(shard)) + kSumTag;
  }

  [[nodiscard]] Bytes merge_partials(std::span<const ByteView> partials) const override {
    return search_.merge_partials(remove_tags(partials)) + kSumTag;
  }

  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const override {
    const std::vector<ByteView> contents = remove_tags(partials);
    return partials[0].ends_with(kDecisionTag) ? Bytes(contents[0]) : search_.compute_decision(contents);
  }

  std::optional<ManifestColumn> apply_decision(ByteView decision) override {
    search_.apply_decision(decision);
    if (!search_.is_finished()) return std::nullopt;
    ManifestColumn column = take_column(search_);
    if (keeps_values_) report_cached_values(column);
    context_.cache->erase_entries_with_prefix({make_key_prefix(), CacheScope::kJob});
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

  [[nodiscard]] std::string make_key_prefix() const { return fmt::format("freeze/{:?}/", column_name_); }

  [[nodiscard]] CacheKey make_cache_key(std::string_view content, RowRange shard, int round_index) const {
    return {fmt::format("{}{}/{}-{}/{}", make_key_prefix(), content, shard.begin, shard.end, round_index),
            CacheScope::kJob};
  }

  [[nodiscard]] SharedBuffer load_values(RowRange shard) const {
    const CacheKey key = make_cache_key("values", shard, 0);
    if (SharedBuffer cached = context_.cache->find_buffer(key)) {
      if (!search_.is_first_round() && !keeps_values_) context_.cache->erase_entry(key);
      return cached;
    }
    Buffer buffer = read_shard_values(context_, column_name_, shard);
    mask_filtered_rows(context_, shard, buffer);
    const bool is_worth_caching =
        search_.is_first_round() && !is_single_round_ && !context_.dataset->is_random_access();
    if (!is_worth_caching) return std::make_shared<Buffer>(std::move(buffer));
    SharedBuffer values = context_.cache->insert_buffer(key, std::move(buffer), SpillPolicy::kNever);
    const std::scoped_lock lock(mutex_);
    cached_shards_.push_back(shard);
    return values;
  }

  void report_cached_values(const ManifestColumn& column) const {
    context_.task_runner->run_parallel(cached_shards_.size(), [&](size_t index) {
      const CacheKey key = make_cache_key("values", cached_shards_[index], 0);
      const SharedBuffer values = context_.cache->find_buffer(key);
      context_.cache->erase_entry(key);
      if (values) on_frozen_column_(cached_shards_[index], column, view_values(*values));
    });
  }

  [[nodiscard]] Bytes compute_first_partial(RowRange shard) const {
    return visit_with_scratch(*context_.cache, *load_values(shard), [&](auto values, auto scratch) {
      return search_.compute_first_partial(values, scratch);
    });
  }

  [[nodiscard]] Bytes compute_later_partial(RowRange shard) const {
    for (int round_index = search_.get_round_index(); round_index > 0; --round_index) {
      const SharedBuffer values = context_.cache->find_buffer(make_cache_key("candidates", shard, round_index));
      const SharedBuffer omitted =
          values ? context_.cache->find_buffer(make_cache_key("omitted", shard, round_index)) : nullptr;
      if (!omitted) continue;
      const auto compute_from_candidates = [&]<typename Value>(std::span<const Value> sorted_values) {
        return search_.compute_partial<Value>({sorted_values, omitted->get_span<OmittedCount>()});
      };
      return std::visit(compute_from_candidates, view_values(*values));
    }
    return compute_partial_from_new_candidates(shard);
  }

  [[nodiscard]] Bytes compute_partial_from_new_candidates(RowRange shard) const {
    JobCache& cache = *context_.cache;
    return visit_with_scratch(cache, *load_values(shard), [&](auto values, auto scratch) {
      std::vector<OmittedCount> omitted_counts;
      const auto candidates = select_candidates(values, search_.get_intervals(), scratch, omitted_counts);
      Buffer omitted = cache.allocate_buffer(candidates.omitted_counts.size_bytes());
      std::ranges::copy(omitted_counts, omitted.get_span<OmittedCount>().begin());
      cache.insert_buffer(make_cache_key("omitted", shard, search_.get_round_index()), std::move(omitted),
                          SpillPolicy::kAllowed);
      cache.insert_buffer(make_cache_key("candidates", shard, search_.get_round_index()),
                          copy_values(cache, candidates.sorted_values), SpillPolicy::kAllowed);
      return search_.compute_partial(candidates);
    });
  }

  [[nodiscard]] Bytes decide_from_all_rows(RowRange shard) const {
    const Buffer all_values = read_shard_values(context_, column_name_, shard);
    std::optional<Buffer> kept_values;
    if (!context_.job->settings.filter.empty()) {
      kept_values = copy_values(*context_.cache, view_values(all_values));
      mask_filtered_rows(context_, shard, *kept_values);
    }
    Bytes decision = visit_with_scratch(
        *context_.cache, kept_values ? *kept_values : all_values,
        [&](auto values, auto scratch) { return search_.compute_single_round_decision(values, scratch); });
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
  const bool keeps_values_;
  QuantileSearch search_;
  mutable std::mutex mutex_;
  mutable std::vector<RowRange> cached_shards_;  // Guarded by mutex_ while tasks run.
};

}  // namespace

std::unique_ptr<ColumnFreezer> create_numeric_freezer(const JobContext& context, const std::string& column_name,
                                                      const FrozenColumnCallback& on_frozen_column) {
  return std::make_unique<NumericFreezer>(context, column_name, on_frozen_column);
}

uint64_t estimate_worker_row_count(const JobContext& context) {
  return context.dataset->get_row_count() / context.cluster.worker_count + 1;
}

bool is_single_round_freeze(const JobContext& context) {
  const uint64_t max_row_count = context.cluster.worker_count == 1 ? context.cluster.shard_rows : kMaxSmallColumnRows;
  return context.dataset->get_row_count() <= max_row_count;
}

}  // namespace exactsplit
