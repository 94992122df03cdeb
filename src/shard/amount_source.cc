#include "shard/amount_source.h"

#include <algorithm>
#include <optional>
#include <string_view>
#include <vector>

#include "cache/cache.h"
#include "model/job.h"
#include "shard/amount_reader.h"
#include "shard/chunked_read.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSummedRowsType = "summed_rows";

std::string get_amounts_type(const BinSource& source) {
  return source.get_context().job->settings.sums->sums_sampling_weights ? "sampled_amounts" : "amounts";
}

Bytes read_encoded_amounts(const BinSource& source, RowRange shard) {
  const JobContext& context = source.get_context();
  const Settings& settings = context.job->settings;
  const std::shared_ptr<const RowClasses> classes = get_row_classes(context, shard);
  // Of the rows that the shard stands for, in input order.
  std::vector<int64_t> amounts(source.count_rows(shard));
  std::vector<uint32_t> weights(settings.has_weights() ? amounts.size() : 0);
  size_t first_offset = 0;
  for (const RowRange range : source.list_input_ranges(shard)) {
    read_in_chunks(context, settings.list_summed_columns(), range, [&](RowRange rows) {
      const auto chunk_classes = std::span(*classes).subspan(rows.begin - shard.begin, rows.size());
      const ChunkAmounts chunk = read_chunk_amounts(context, rows, chunk_classes, settings.sums->sums_sampling_weights);
      if (chunk.invalid.row_count > 0) throw_invalid_amounts(context, chunk.invalid);
      const size_t offset = first_offset + (rows.begin - range.begin);
      if (settings.has_weights()) std::ranges::copy(chunk.weights, &weights[offset]);
      if (settings.has_outcome()) {
        std::ranges::copy(chunk.amounts, &amounts[offset]);
      } else {
        std::ranges::transform(chunk_classes, &amounts[offset], [](uint8_t row_class) {
          return row_class == kFilteredRowClass ? 0 : get_class_label(row_class);
        });
      }
    });
    first_offset += range.size();
  }
  // In counting order. The last element is scratch memory, so that the loop needs no branch.
  const size_t nonzero_count = amounts.size() - std::ranges::count(amounts, 0);
  std::vector<uint32_t> nonzero_rows(nonzero_count + 1);
  std::vector<int64_t> nonzero_amounts(nonzero_count + 1);
  std::vector<uint32_t> offsets = source.list_row_offsets(shard);
  for (uint32_t row = 0, index = 0; row < offsets.size(); ++row) {
    nonzero_rows[index] = row;
    nonzero_amounts[index] = amounts[offsets[row]];
    index += nonzero_amounts[index] != 0 ? 1 : 0;
  }
  offsets.resize(weights.size());
  for (uint32_t& offset : offsets) offset = weights[offset];
  return encode_row_amounts(
      {std::span(nonzero_rows).first(nonzero_count), std::span(nonzero_amounts).first(nonzero_count), offsets});
}

}  // namespace

// It shares the cache entry of AmountSource's array.
RowAmounts get_row_amounts(const BinSource& source, RowRange shard) {
  const auto read_amounts = [&]() -> SizedObject<const Bytes> {
    const auto encoded = std::make_shared<const Bytes>(read_encoded_amounts(source, shard));
    return {encoded, encoded->capacity()};
  };
  return decode_row_amounts(source.get_context().cache->find_or_create_object<const Bytes>(
                                source.get_state_key(get_amounts_type(source), shard), read_amounts),
                            source.count_rows(shard));
}

AmountSource::AmountSource(const BinSource& source) : source_(source) {
  if (!source.get_context().job->settings.sums) return;
  encoded_amounts_.emplace(source, get_amounts_type(source),
                           [&source](RowRange shard) { return read_encoded_amounts(source, shard); });
}

void AmountSource::prefetch_amounts(RowRange shard) const {
  if (encoded_amounts_) encoded_amounts_->prefetch_array(shard);
}

AmountSource::~AmountSource() {
  if (!encoded_amounts_) return;
  source_.get_context().cache->erase_entries_with_prefix(source_.get_state_prefix(kSummedRowsType));
}

std::shared_ptr<const SummedRows> AmountSource::get_summed_rows(RowRange shard, const RowSegments& segments,
                                                                std::span<const uint32_t> node_indices,
                                                                bool is_shared) const {
  if (!encoded_amounts_) return nullptr;
  const auto create_rows = [&]() -> SizedObject<const SummedRows> {
    const auto rows = std::make_shared<const SummedRows>(
        segments, decode_row_amounts(encoded_amounts_->get_array(shard), source_.count_rows(shard)));
    return {rows, rows->get_memory_size()};
  };
  if (!is_shared) return create_rows().object;
  CacheKey key = source_.get_state_key(kSummedRowsType, shard);
  key.name.append(reinterpret_cast<const char*>(node_indices.data()), node_indices.size_bytes());
  return source_.get_context().cache->find_or_create_object<const SummedRows>(key, create_rows);
}

}  // namespace exactsplit
