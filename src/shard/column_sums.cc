#include "shard/column_sums.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

#include "common/hash.h"
#include "counting/fingerprint.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/amount_source.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kAnchorsType = "anchors";
constexpr std::string_view kSharedAnchorsType = "shared_anchors";
constexpr std::string_view kKnownSumsType = "known_sums";

// Sums the cell hashes of each piece of a shard.
class PieceSummer {
 public:
  PieceSummer(std::span<const uint64_t> piece_sizes, const uint16_t* anchors)
      : piece_sizes_(piece_sizes), anchors_(anchors) {}

  void add_bins(std::span<const uint16_t> bins) {
    while (!bins.empty()) {
      if (row_count_ == piece_end_) {
        if (sums_.size() == piece_sizes_.size()) throw_internal("cannot sum more than {} rows", row_count_);
        piece_end_ += piece_sizes_[sums_.size()];
        sums_.push_back(0);
      }
      const size_t count = std::min(bins.size(), piece_end_ - row_count_);
      sums_.back() += sum_cell_hashes(bins.first(count), anchors_ + row_count_);
      row_count_ += count;
      bins = bins.subspan(count);
    }
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  [[nodiscard]] const std::vector<uint64_t>& get_sums() const { return sums_; }

 private:
  std::span<const uint64_t> piece_sizes_;
  const uint16_t* anchors_;
  uint64_t row_count_ = 0;
  uint64_t piece_end_ = 0;
  std::vector<uint64_t> sums_;
};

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
class ColumnSums::Anchors {
 public:
  Anchors(Buffer buffer, size_t column_count) : buffer_(std::move(buffer)), columns_(column_count) {}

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

ColumnSums::ColumnSums(const BinSource& source, std::vector<const ManifestColumn*> columns)
    : source_(source),
      cache_(*source.get_context().cache),
      columns_(std::move(columns)),
      anchor_columns_(select_anchor_columns(columns_)),
      digest_(source.compute_rules_digest(anchor_columns_)),
      shared_anchors_(source, std::string(kSharedAnchorsType), std::bind_front(&ColumnSums::encode_anchors, this)) {
  for (const ManifestColumn* column : columns_)
    column_keys_.push_back(
        compute_checksum(fmt::format("{}/{}/{}", get_name(column->kind), column->sha256, column->name)));
}

ColumnSums::~ColumnSums() {
  for (const std::string_view type : {kAnchorsType, kSharedAnchorsType})
    cache_.erase_entries_with_prefix(source_.get_state_prefix(type));
  for (const RowRange shard : summed_shards_) {
    if (const auto sums = cache_.find_object<KnownSums>(source_.get_state_key(kKnownSumsType, shard)))
      sums->store_sums();
  }
  cache_.erase_entries_with_prefix(source_.get_state_prefix(kKnownSumsType));
}

size_t ColumnSums::find_column_index(const ManifestColumn& column) const {
  return std::ranges::lower_bound(columns_, column.name, {}, &ManifestColumn::name) - columns_.begin();
}

std::shared_ptr<KnownSums> ColumnSums::get_known_sums(RowRange shard) const {
  return cache_.find_or_create_object<KnownSums>(
      source_.get_state_key(kKnownSumsType, shard), [&]() -> SizedObject<KnownSums> {
        const auto sums = std::make_shared<KnownSums>(source_.get_context(), shard, digest_, column_keys_);
        return {sums, sums->get_memory_size()};
      });
}

std::shared_ptr<const uint16_t> ColumnSums::build_anchors(RowRange shard) const {
  const auto anchors =
      cache_.find_or_create_object<Anchors>(source_.get_state_key(kAnchorsType, shard), [&]() -> SizedObject<Anchors> {
        const auto created =
            std::make_shared<Anchors>(cache_.allocate_buffer(shard.size() * sizeof(uint16_t)), anchor_columns_.size());
        return {created, created->get_memory_size()};
      });
  anchors->build_anchors(source_, shard, anchor_columns_);
  return {anchors, anchors->get_values()};
}

Bytes ColumnSums::encode_anchors(RowRange shard) const {
  return {reinterpret_cast<const char*>(build_anchors(shard).get()), shard.size() * sizeof(uint16_t)};
}

std::shared_ptr<const uint16_t> ColumnSums::get_anchors(RowRange shard) const {
  if (!get_exchange(source_.get_context()).is_remote({shard})) return build_anchors(shard);
  const std::shared_ptr<const Bytes> anchors = shared_anchors_.get_array(shard);
  if (anchors->size() != shard.size() * sizeof(uint16_t))
    throw_internal("cannot decode anchors: {} bytes, expected {}", anchors->size(), shard.size() * sizeof(uint16_t));
  return {anchors, reinterpret_cast<const uint16_t*>(anchors->data())};
}

void ColumnSums::prefetch_anchors(RowRange shard, RowRange next_shard, ColumnSpan columns) const {
  for (const RowRange rows : {shard, next_shard}) {
    if (rows.empty() || !get_exchange(source_.get_context()).is_remote({rows})) continue;
    const std::shared_ptr<const KnownSums> known_sums = get_known_sums(rows);
    const auto is_known = [&](const ManifestColumn* column) {
      return known_sums->find_sum(find_column_index(*column)).has_value();
    };
    if (!std::ranges::all_of(columns, is_known)) shared_anchors_.prefetch_array(rows);
  }
}

std::vector<uint64_t> ColumnSums::observe_columns(RowRange shard, ColumnSpan columns,
                                                  const TileReader& read_tile) const {
  const std::shared_ptr<KnownSums> known_sums = get_known_sums(shard);
  std::vector<uint64_t> sums(columns.size());
  std::vector<std::optional<PieceSummer>> summers(columns.size());
  std::vector<BinConsumer> observers(columns.size());
  std::shared_ptr<const uint16_t> anchors;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (const std::optional<uint64_t> sum = known_sums->find_sum(find_column_index(*columns[index]))) {
      sums[index] = *sum;
      continue;
    }
    if (!anchors) anchors = get_anchors(shard);
    observers[index] =
        std::bind_front(&PieceSummer::add_bins, &summers[index].emplace(known_sums->get_piece_sizes(), anchors.get()));
  }
  read_tile(observers);
  if (!anchors) return sums;
  for (size_t index = 0; index < columns.size(); ++index) {
    const std::optional<PieceSummer>& summer = summers[index];
    if (!summer) continue;
    if (summer->get_row_count() != shard.size()) {
      throw_internal("cannot sum column {:?}: read {} rows, expected {}", columns[index]->name, summer->get_row_count(),
                     shard.size());
    }
    known_sums->set_sums(find_column_index(*columns[index]), summer->get_sums());
    sums[index] = std::reduce(summer->get_sums().begin(), summer->get_sums().end());
  }
  const std::scoped_lock lock(mutex_);
  summed_shards_.insert(shard);
  return sums;
}

std::vector<uint64_t> ColumnSums::compute_sums(RowRange shard, ColumnSpan columns) const {
  return observe_columns(shard, columns, [&](std::span<const BinConsumer> observers) {
    source_.get_context().task_runner->run_parallel(columns.size(), [&](size_t index) {
      if (observers[index]) source_.read_bins(shard, *columns[index], Reuse::kExpected, observers[index]);
    });
  });
}

ColumnReads ColumnSums::list_reads(RowRange shard, ColumnSpan columns) const {
  std::vector<const ManifestColumn*> unknown_columns(columns.begin(), columns.end());
  const std::shared_ptr<const KnownSums> known_sums = get_known_sums(shard);
  std::erase_if(unknown_columns, [&](const ManifestColumn* column) {
    return known_sums->find_sum(find_column_index(*column)).has_value();
  });
  return source_.list_reads(shard, unknown_columns);
}

Bytes append_column_sums(ByteView partial, std::span<const uint64_t> sums) {
  ByteWriter writer;
  for (const uint64_t sum : sums) writer.write_fixed(sum);
  Bytes output;
  output.reserve(partial.size() + sums.size_bytes());
  output.append(partial).append(writer.take_bytes());
  return output;
}

std::vector<uint64_t> take_column_sums(std::span<ByteView> partials, size_t column_count) {
  std::vector<uint64_t> sums(column_count);
  for (ByteView& partial : partials) {
    const size_t offset = partial.size() - std::min(partial.size(), column_count * sizeof(uint64_t));
    ByteReader reader(partial.substr(offset));
    for (uint64_t& sum : sums) sum += reader.read_fixed<uint64_t>();
    partial = partial.substr(0, offset);
  }
  return sums;
}

}  // namespace exactsplit
