#include <algorithm>
#include <array>

#include "cache/cache.h"
#include "input/dataset.h"
#include "model/job.h"
#include "search/quantile_search.h"
#include "steps/freeze/column_freezer.h"
#include "steps/freeze/shard_values.h"

namespace exactsplit {
namespace {

// Up to this size, sending a column's distinct values costs less than further rounds do.
constexpr uint64_t kMaxSmallColumnRows = uint64_t{1} << 16;

class NumericFreezer : public ColumnFreezer {
 public:
  NumericFreezer(const JobContext& context, const std::string& column_name,
                 const FrozenColumnCallback& on_frozen_column)
      : context_(context),
        column_name_(column_name),
        on_frozen_column_(on_frozen_column),
        is_single_round_(is_single_round_freeze(context)),
        search_(context.job->max_bins, is_single_round_) {}

  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const override {
    return search_.estimate_partial_bytes(row_count);
  }

  [[nodiscard]] Bytes compute_partial(RowRange shard) const override {
    if (is_single_round_ && shard.size() == context_.dataset->get_row_count())
      return decide_from_all_rows(shard) + kDecisionTag;
    const SharedBuffer sorted = load_sorted_values(shard);
    return std::visit([&](auto values) { return search_.compute_partial(values); }, view_values(*sorted)) + kSumTag;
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
    context_.cache->erase_entries_with_prefix(make_cache_key(""));
    return create_numeric_column(column_name_, search_.take_edges());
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

  [[nodiscard]] CacheKey make_cache_key(const std::string& suffix) const {
    return {fmt::format("freeze/{:?}/{}", column_name_, suffix), CacheScope::kJob};
  }

  [[nodiscard]] SharedBuffer load_sorted_values(RowRange shard) const {
    const CacheKey key = make_cache_key(fmt::format("{}-{}", shard.begin, shard.end));
    if (SharedBuffer cached = context_.cache->find_buffer(key)) return cached;
    Buffer buffer = read_shard_values(context_, column_name_, shard);
    mask_filtered_rows(context_, shard, buffer);
    sort_values(buffer);
    if (is_single_round_) return std::make_shared<Buffer>(std::move(buffer));
    return context_.cache->insert_buffer(key, std::move(buffer), SpillPolicy::kAllowed);
  }

  [[nodiscard]] Bytes decide_from_all_rows(RowRange shard) const {
    const Buffer all_values = read_shard_values(context_, column_name_, shard);
    Buffer kept_values = context_.cache->allocate_buffer(all_values.size());
    std::copy_n(all_values.data(), all_values.size(), kept_values.data());
    mask_filtered_rows(context_, shard, kept_values);
    sort_values(kept_values);
    Bytes decision = std::visit([&](auto values) { return search_.compute_single_round_decision(values); },
                                view_values(kept_values));
    if (on_frozen_column_) {
      QuantileSearch finished_search = search_;
      finished_search.apply_decision(decision);
      on_frozen_column_(shard, create_numeric_column(column_name_, finished_search.take_edges()),
                        view_values(all_values));
    }
    return decision;
  }

  const JobContext& context_;
  const std::string& column_name_;
  const FrozenColumnCallback& on_frozen_column_;
  const bool is_single_round_;
  QuantileSearch search_;
};

}  // namespace

std::unique_ptr<ColumnFreezer> create_numeric_freezer(const JobContext& context, const std::string& column_name,
                                                      const FrozenColumnCallback& on_frozen_column) {
  return std::make_unique<NumericFreezer>(context, column_name, on_frozen_column);
}

bool is_single_round_freeze(const JobContext& context) {
  // Merging the distinct values of several shards takes about this much memory on each thread.
  constexpr uint64_t kMergeBytesPerRow = 64;
  const uint64_t row_count = context.dataset->get_row_count();
  const ClusterShape& cluster = context.cluster;
  return row_count <= kMaxSmallColumnRows ||
         (cluster.worker_count == 1 && row_count <= kMaxShardRows &&
          row_count * kMergeBytesPerRow * cluster.thread_count <= cluster.cache_bytes);
}

}  // namespace exactsplit
