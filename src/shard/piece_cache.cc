#include "shard/piece_cache.h"

#include <algorithm>
#include <utility>

#include "cache/cache.h"
#include "input/dataset.h"
#include "input/stripe_map.h"

namespace exactsplit {

// The entries are buffers, so that they yield their memory to a job's state.
std::vector<PieceData> read_pieces(const JobContext& context, const std::string& key_prefix,
                                   std::span<const std::string> column_names, RowRange shard,
                                   const std::function<PieceData(RowRange)>& read_piece) {
  const std::vector<RowRange> pieces = context.dataset->get_stripes().split_rows(shard);
  const auto get_key = [&](RowRange rows) {
    return CacheKey{key_prefix + context.dataset->identify_rows(rows)->digest};
  };
  std::vector<PieceData> results(pieces.size());
  std::vector<size_t> missing_indices;
  std::vector<RowRange> missing_rows;
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (const SharedBuffer buffer = context.cache->find_buffer(get_key(pieces[index]))) {
      const ByteView bytes(buffer->get_span<char>().data(), buffer->size());
      results[index] = {Bytes(bytes.substr(0, pieces[index].size())), Bytes(bytes.substr(pieces[index].size()))};
    } else {
      missing_indices.push_back(index);
      missing_rows.push_back(pieces[index]);
    }
  }
  if (missing_rows.empty()) return results;
  const PlannedReads reads = context.dataset->prefetch_chunks(column_names, missing_rows);
  context.task_runner->run_parallel(missing_rows.size(), [&](size_t index) {
    const PieceData& data = results[missing_indices[index]] = read_piece(missing_rows[index]);
    const size_t size_bytes = data.row_values.size() + data.summary.size();
    if (!data.is_reusable || !context.cache->can_keep_in_memory(size_bytes, /*evicts_running_jobs=*/false)) return;
    Buffer buffer = context.cache->allocate_buffer(size_bytes);
    std::ranges::copy(data.summary, std::ranges::copy(data.row_values, buffer.get_span<char>().begin()).out);
    context.cache->insert_buffer(get_key(missing_rows[index]), std::move(buffer), SpillPolicy::kNever);
  });
  return results;
}

}  // namespace exactsplit
