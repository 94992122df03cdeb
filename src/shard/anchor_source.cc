#include "shard/anchor_source.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <tuple>
#include <utility>

#include "counting/fingerprint.h"
#include "model/job.h"
#include "shard/amount_source.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kAnchorsType = "anchors";
constexpr std::string_view kSharedAnchorsType = "shared_anchors";

}  // namespace

std::vector<const ManifestColumn*> select_anchor_columns(ColumnSpan columns) {
  constexpr size_t kMaxColumnCount = 8;
  constexpr uint64_t kSufficientCombinationCount = uint64_t{1} << 32;
  std::vector<std::tuple<int64_t, uint64_t, size_t>> ranks;
  ranks.reserve(columns.size());
  for (const ManifestColumn* column : columns)
    ranks.emplace_back(-int64_t{column->get_edge_count()}, compute_fingerprint_key(column->name), ranks.size());
  std::ranges::sort(ranks);
  std::vector<const ManifestColumn*> selected;
  uint64_t combination_count = 1;
  for (const auto& rank : ranks) {
    if (selected.size() == kMaxColumnCount || combination_count >= kSufficientCombinationCount) break;
    selected.push_back(columns[std::get<2>(rank)]);
    combination_count *= selected.back()->get_edge_count() + 1;
  }
  return selected;
}

// The anchor of each row of a shard.
class AnchorSource::BuiltAnchors {
 public:
  BuiltAnchors(Buffer buffer, size_t column_count) : buffer_(std::move(buffer)), columns_(column_count) {}

  [[nodiscard]] uint64_t get_memory_size() const { return buffer_.capacity(); }
  [[nodiscard]] const uint16_t* get_values() const { return buffer_.get_span<uint16_t>().data(); }

  // Concurrent callers share the work.
  void build_anchors(const BinSource& source, RowRange shard, ColumnSpan columns) {
    if (is_complete_) return;
    read_tasks_.run_tasks(columns.size() + 1, [&](size_t index) {
      if (index < columns.size()) {
        columns_[index] = source.get_column(shard, *columns[index], Reuse::kExpected);
      } else {
        classes_ = source.get_classes(shard);
        if (source.get_context().job->settings.sums) amounts_ = get_row_amounts(source, shard);
        if (source.has_strata()) strata_ = source.list_strata(shard);
      }
    });
    hash_tasks_.run_tasks((shard.size() + kTaskRowCount - 1) / kTaskRowCount, [&](size_t index) {
      hash_rows(columns, {index * kTaskRowCount, std::min((index + 1) * kTaskRowCount, shard.size())});
    });
    if (is_complete_.exchange(true)) return;
    columns_.clear();
    classes_.reset();
    amounts_.reset();
    strata_ = std::vector<uint8_t>();
  }

 private:
  static constexpr uint64_t kTaskRowCount = 64 * kChunkRowCount;

  void hash_rows(ColumnSpan columns, Range rows) {
    std::vector<FingerprintColumn> keyed_columns;
    keyed_columns.reserve(columns.size());
    for (size_t index = 0; index < columns.size(); ++index)
      keyed_columns.push_back({compute_fingerprint_key(columns[index]->name), columns_[index]->view});
    const std::span<uint16_t> anchors = buffer_.get_span<uint16_t>();
    for (size_t first_row = rows.begin; first_row < rows.end; first_row += kChunkRowCount) {
      std::array<uint64_t, kChunkRowCount> row_sums{};
      const size_t row_count = std::min<size_t>(kChunkRowCount, rows.end - first_row);
      add_fingerprint_columns(keyed_columns, first_row, std::span(row_sums).first(row_count));
      if (amounts_) {
        amounts_->visit_rows(first_row, first_row + row_count, [&](size_t row, int64_t weight, int64_t amount) {
          row_sums[row - first_row] += hash_row_amount(weight, amount);
        });
      }
      for (size_t row = first_row; row < first_row + row_count; ++row) {
        const uint8_t class_index = (*classes_)[row];
        anchors[row] = class_index == kFilteredRowClass
                           ? kFilteredAnchor
                           : compute_anchor(row_sums[row - first_row], class_index, strata_.empty() ? 0 : strata_[row]);
      }
    }
  }

  Buffer buffer_;
  SharedTasks read_tasks_;
  SharedTasks hash_tasks_;
  std::atomic<bool> is_complete_ = false;
  // From the reads until the anchors are complete.
  std::vector<std::optional<BinColumn>> columns_;
  std::shared_ptr<const RowClasses> classes_;
  std::optional<RowAmounts> amounts_;  // Absent in a job without sums.
  std::vector<uint8_t> strata_;
};

AnchorSource::AnchorSource(const BinSource& source, ColumnSpan columns)
    : source_(source),
      cache_(*source.get_context().cache),
      columns_(select_anchor_columns(columns)),
      shared_anchors_(source, std::string(kSharedAnchorsType), std::bind_front(&AnchorSource::encode_anchors, this)) {
  // By rows, a member has the blocks of the anchor columns. With sums, an anchor also depends on the row's amount.
  const JobContext& context = source.get_context();
  if (context.cluster.row_group_width > 1 && !context.job->settings.sums) stored_anchors_.emplace(source, columns_);
}

AnchorSource::~AnchorSource() {
  for (const std::string_view type : {kAnchorsType, kSharedAnchorsType})
    cache_.erase_entries_with_prefix(source_.get_state_prefix(type));
}

std::shared_ptr<const uint16_t> AnchorSource::build_anchors(RowRange shard) const {
  const auto anchors = cache_.find_or_create_object<BuiltAnchors>(
      source_.get_state_key(kAnchorsType, shard), [&]() -> SizedObject<BuiltAnchors> {
        const auto created =
            std::make_shared<BuiltAnchors>(cache_.allocate_buffer(shard.size() * sizeof(uint16_t)), columns_.size());
        return {created, created->get_memory_size()};
      });
  anchors->build_anchors(source_, shard, columns_);
  return {anchors, anchors->get_values()};
}

Bytes AnchorSource::encode_anchors(RowRange shard) const {
  return {reinterpret_cast<const char*>(find_anchors(shard, /*fetches=*/false).get()), shard.size() * sizeof(uint16_t)};
}

std::shared_ptr<const uint16_t> AnchorSource::fetch_anchors(RowRange shard) const {
  const std::shared_ptr<const Bytes> anchors = shared_anchors_.get_array(shard);
  if (anchors->size() != shard.size() * sizeof(uint16_t))
    throw_internal("cannot decode anchors: {} bytes, expected {}", anchors->size(), shard.size() * sizeof(uint16_t));
  return {anchors, reinterpret_cast<const uint16_t*>(anchors->data())};
}

void AnchorSource::prefetch_anchors(RowRange shard) const {
  if (!stored_anchors_ || !stored_anchors_->may_find_anchors(shard)) shared_anchors_.prefetch_array(shard);
}

std::shared_ptr<const uint16_t> AnchorSource::find_anchors(RowRange shard, bool fetches) const {
  const auto compute_anchors = [&] { return fetches ? fetch_anchors(shard) : build_anchors(shard); };
  return stored_anchors_ ? stored_anchors_->find_or_store_anchors(shard, compute_anchors) : compute_anchors();
}

std::shared_ptr<const uint16_t> AnchorSource::get_anchors(RowRange shard) const {
  return find_anchors(shard, get_exchange(source_.get_context()).is_remote({shard}));
}

}  // namespace exactsplit
