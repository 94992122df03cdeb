#include "shard/column_sums.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>
#include <utility>

#include "common/hash.h"
#include "counting/fingerprint.h"
#include "input/dataset.h"

namespace exactsplit {
namespace {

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

ColumnSums::ColumnSums(const BinSource& source, std::vector<const ManifestColumn*> columns)
    : source_(source),
      cache_(*source.get_context().cache),
      columns_(std::move(columns)),
      anchors_(source, columns_),
      digest_(source.compute_rules_digest(anchors_.get_columns())) {
  for (const ManifestColumn* column : columns_)
    column_keys_.push_back(compute_checksum(source.describe_column(*column).digest));
}

ColumnSums::~ColumnSums() {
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

void ColumnSums::prefetch_anchors(RowRange shard, RowRange next_shard, ColumnSpan columns) const {
  for (const RowRange rows : {shard, next_shard}) {
    if (rows.empty() || !get_exchange(source_.get_context()).is_remote({rows})) continue;
    const std::shared_ptr<const KnownSums> known_sums = get_known_sums(rows);
    const auto is_known = [&](const ManifestColumn* column) {
      return known_sums->find_sum(find_column_index(*column)).has_value();
    };
    if (!std::ranges::all_of(columns, is_known)) anchors_.prefetch_anchors(rows);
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
    if (!anchors) anchors = anchors_.get_anchors(shard);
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
