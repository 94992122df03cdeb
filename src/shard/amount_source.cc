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
#include "step/member_exchange.h"

namespace exactsplit {
namespace {

constexpr std::string_view kAmountsType = "amounts";
constexpr std::string_view kSummedRowsType = "summed_rows";

// A sample has other rows than the job's source, and another prefix.
ExchangeMethod get_method(const BinSource& source) { return {.name = source.get_state_prefix(kAmountsType).name}; }

RowAmounts read_row_amounts(const BinSource& source, RowRange shard) {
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
      const ChunkAmounts chunk = read_chunk_amounts(context, rows, chunk_classes);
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
  RowAmounts result;
  const size_t nonzero_count = amounts.size() - std::ranges::count(amounts, 0);
  result.nonzero_rows.reserve(nonzero_count);
  result.amounts.reserve(nonzero_count);
  result.weights.reserve(weights.size());
  const std::vector<uint32_t> offsets = source.list_row_offsets(shard);
  for (uint32_t row = 0; row < offsets.size(); ++row) {
    if (!weights.empty()) result.weights.push_back(weights[offsets[row]]);
    if (amounts[offsets[row]] == 0) continue;
    result.nonzero_rows.push_back(row);
    result.amounts.push_back(amounts[offsets[row]]);
  }
  return result;
}

template <typename Object>
SizedObject<const Object> create_sized_object(Object object) {
  const uint64_t size_bytes = object.get_memory_size();
  return {std::make_shared<const Object>(std::move(object)), size_bytes};
}

// The handler takes no lock that a thread holds during this request, because only the shard's member serves it.
std::shared_ptr<const RowAmounts> fetch_row_amounts(const BinSource& source, RowRange shard) {
  MemberExchange& exchange = get_exchange(source.get_context());
  if (!exchange.is_remote({shard})) return get_row_amounts(source, shard);
  const auto fetch_or_read = [&] {
    const std::optional<Bytes> reply = exchange.fetch_reply(get_method(source), {shard}, {});
    return create_sized_object(reply ? decode_row_amounts(*reply, source.count_rows(shard))
                                     : read_row_amounts(source, shard));
  };
  return source.get_context().cache->find_or_create_object<const RowAmounts>(source.get_state_key(kAmountsType, shard),
                                                                             fetch_or_read);
}

}  // namespace

std::shared_ptr<const RowAmounts> get_row_amounts(const BinSource& source, RowRange shard) {
  return source.get_context().cache->find_or_create_object<const RowAmounts>(
      source.get_state_key(kAmountsType, shard), [&] { return create_sized_object(read_row_amounts(source, shard)); });
}

AmountSource::AmountSource(const BinSource& source) : source_(source) {
  if (!source.get_context().job->settings.sums) return;
  registration_ = get_exchange(source.get_context())
                      .register_handler(get_method(source), [&source](RowRange shard, ByteView /*argument*/) {
                        return encode_row_amounts(*get_row_amounts(source, shard));
                      });
}

AmountSource::~AmountSource() {
  if (!source_.get_context().job->settings.sums) return;
  source_.get_context().cache->erase_entries_with_prefix(source_.get_state_prefix(kSummedRowsType));
}

std::shared_ptr<const SummedRows> AmountSource::get_summed_rows(RowRange shard, const RowSegments& segments,
                                                                std::span<const uint32_t> node_indices,
                                                                bool is_shared) const {
  if (!source_.get_context().job->settings.sums) return nullptr;
  const auto create_rows = [&] {
    return create_sized_object(SummedRows(segments, *fetch_row_amounts(source_, shard)));
  };
  if (!is_shared) return create_rows().object;
  CacheKey key = source_.get_state_key(kSummedRowsType, shard);
  key.name.append(reinterpret_cast<const char*>(node_indices.data()), node_indices.size_bytes());
  return source_.get_context().cache->find_or_create_object<const SummedRows>(key, create_rows);
}

}  // namespace exactsplit
