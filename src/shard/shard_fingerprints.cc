#include "shard/shard_fingerprints.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>
#include <unordered_set>
#include <vector>

#include "common/hash.h"
#include "model/job.h"

namespace exactsplit {
namespace {

constexpr std::string_view kRowSumsPrefix = "row_sums/";
// Columns that are in memory together and share one pass over the row sums.
constexpr size_t kBatchColumnCount = 8;
// Positions under one lock.
constexpr size_t kStripeSize = size_t{1} << 14;

CacheKey get_row_sums_key(RowRange rows) {
  return {fmt::format("{}{}-{}", kRowSumsPrefix, rows.begin, rows.end), CacheScope::kJob};
}

size_t count_batches(size_t column_count) { return (column_count + kBatchColumnCount - 1) / kBatchColumnCount; }

}  // namespace

class ShardFingerprints::RowSums {
 public:
  RowSums(Buffer buffer, const RowOrder& order)
      : buffer_(std::move(buffer)),
        sums_(buffer_.get_span<uint64_t>()),
        stripe_mutexes_((sums_.size() + kStripeSize - 1) / kStripeSize) {
    std::ranges::fill(sums_, 0);
    for (uint32_t class_index = 0; class_index < order.get_class_count(); ++class_index) {
      const Range positions = order.get_class_positions(class_index);
      class_sums_.push_back(sums_.subspan(positions.begin, positions.size()));
    }
  }

  // Copies the sums and columns of a shard that begins with this one's rows. Rows are stably sorted by class, so each
  // class is a prefix too. Call it before this object is shared.
  void copy_prefix(RowSums& source) {
    const std::scoped_lock lock(source.addition_mutex_);
    columns_ = source.columns_;
    for (size_t index = 0; index < class_sums_.size(); ++index) {
      std::ranges::copy(source.class_sums_[index].first(class_sums_[index].size()), class_sums_[index].begin());
    }
  }

  // Returns the lock that a thread holds while it loads columns and passes them to add_columns.
  [[nodiscard]] std::shared_lock<std::shared_mutex> begin_addition() { return std::shared_lock(addition_mutex_); }

  // Waits for the additions in progress, and returns those of `columns` that are not added.
  [[nodiscard]] std::vector<const ManifestColumn*> list_absent_columns(ColumnSpan columns) {
    std::vector<const ManifestColumn*> absent_columns(columns.begin(), columns.end());
    const std::scoped_lock lock(addition_mutex_);
    std::erase_if(absent_columns, [&](const ManifestColumn* column) { return columns_.contains(column->name); });
    return absent_columns;
  }

  // Adds those of `columns` that no other call has added. `bins` has their bins.
  void add_columns(ColumnSpan columns, std::span<const BinColumn> bins) {
    const std::vector<FingerprintColumn> claimed = claim_columns(columns, bins);
    if (claimed.empty()) return;
    // Concurrent calls start at different stripes, so they rarely wait for each other.
    const size_t first_stripe = static_cast<uint32_t>(mix_bits(claimed.front().key));
    for (size_t index = 0; index < stripe_mutexes_.size(); ++index) {
      const size_t stripe = (first_stripe + index) % stripe_mutexes_.size();
      const size_t begin = stripe * kStripeSize;
      const std::scoped_lock lock(stripe_mutexes_[stripe]);
      add_fingerprint_columns(claimed, begin, sums_.subspan(begin, std::min(kStripeSize, sums_.size() - begin)));
    }
  }

  // Waits for the additions in progress. Every column must have been passed to add_columns.
  Fingerprint compute_fingerprint(const RowOrder& order) {
    const std::scoped_lock lock(addition_mutex_);
    return finish_fingerprint(sums_, order);
  }

 private:
  std::vector<FingerprintColumn> claim_columns(ColumnSpan columns, std::span<const BinColumn> bins) {
    std::vector<FingerprintColumn> claimed;
    claimed.reserve(columns.size());
    const std::scoped_lock lock(columns_mutex_);
    for (size_t index = 0; index < columns.size(); ++index) {
      if (columns_.insert(columns[index]->name).second) {
        claimed.push_back({compute_fingerprint_key(columns[index]->name), bins[index].view});
      }
    }
    return claimed;
  }

  Buffer buffer_;
  std::span<uint64_t> sums_;
  std::vector<std::span<uint64_t>> class_sums_;
  std::vector<std::mutex> stripe_mutexes_;
  std::shared_mutex addition_mutex_;
  std::mutex columns_mutex_;
  std::unordered_set<std::string> columns_;  // Names of those added, or being added under addition_mutex_.
};

bool ShardFingerprints::is_incremental() const { return context_.job->columns.size() > 2 * kBatchColumnCount; }

void ShardFingerprints::add_columns(RowRange rows, ColumnSpan columns, const ColumnVisitor& visit) const {
  const auto shard = bin_source_.get_shard(rows);
  const auto row_sums = context_.cache->find_or_create_object<RowSums>(get_row_sums_key(rows), [&] {
    SizedObject<RowSums> created = create_row_sums(*shard);
    const std::scoped_lock lock(shard_ends_mutex_);
    shard_ends_[rows.begin] = rows.end;
    return created;
  });
  for (size_t index = 0; index < count_batches(columns.size()); ++index) {
    add_batch(*shard, columns, index, *row_sums, visit);
  }
}

Fingerprint ShardFingerprints::compute_fingerprint(RowRange rows, ColumnSpan columns) const {
  const auto shard = bin_source_.get_shard(rows);
  auto row_sums = context_.cache->find_object<RowSums>(get_row_sums_key(rows));
  if (!row_sums) row_sums = create_row_sums(*shard).object;
  const std::vector<const ManifestColumn*> absent_columns = row_sums->list_absent_columns(columns);
  context_.task_runner->run_parallel(count_batches(absent_columns.size()), [&](size_t index) {
    add_batch(*shard, absent_columns, index, *row_sums, [](const OrderedShard&, const BinColumnView&) {});
  });
  return row_sums->compute_fingerprint(shard->order);
}

void ShardFingerprints::erase_row_sums() const {
  context_.cache->erase_entries_with_prefix({std::string(kRowSumsPrefix), CacheScope::kJob});
}

SizedObject<ShardFingerprints::RowSums> ShardFingerprints::create_row_sums(const OrderedShard& shard) const {
  Buffer buffer = context_.cache->allocate_buffer(shard.order.get_position_count() * sizeof(uint64_t));
  const uint64_t size_bytes = buffer.capacity();
  const auto row_sums = std::make_shared<RowSums>(std::move(buffer), shard.order);
  if (const auto untrimmed = find_untrimmed_row_sums(shard.rows)) row_sums->copy_prefix(*untrimmed);
  return {row_sums, size_bytes};
}

std::shared_ptr<ShardFingerprints::RowSums> ShardFingerprints::find_untrimmed_row_sums(RowRange rows) const {
  const std::scoped_lock lock(shard_ends_mutex_);
  const auto entry = shard_ends_.find(rows.begin);
  if (entry == shard_ends_.end() || entry->second <= rows.end) return nullptr;
  return context_.cache->find_object<RowSums>(get_row_sums_key({rows.begin, entry->second}));
}

void ShardFingerprints::add_batch(const OrderedShard& shard, ColumnSpan columns, size_t batch_index, RowSums& row_sums,
                                  const ColumnVisitor& visit) const {
  const auto lock = row_sums.begin_addition();
  const ColumnSpan remaining_columns = columns.subspan(batch_index * kBatchColumnCount);
  std::vector<BinColumn> bins(std::min(kBatchColumnCount, remaining_columns.size()));
  for (size_t index = 0; index < bins.size(); ++index) {
    if (index + 1 < remaining_columns.size()) bin_source_.prefetch_column(shard.rows, *remaining_columns[index + 1]);
    bins[index] = bin_source_.get_column(shard, *remaining_columns[index]);
    visit(shard, bins[index].view);
  }
  row_sums.add_columns(remaining_columns.first(bins.size()), bins);
}

}  // namespace exactsplit
