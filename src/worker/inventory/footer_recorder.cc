#include "worker/inventory/footer_recorder.h"

#include <algorithm>

#include "input/parquet/footer_batch.h"
#include "worker/runtime/log.h"

namespace exactsplit {

FooterRecorder::FooterRecorder(const InputStorage& storage, std::span<const InputFile> files, bool is_enabled)
    : storage_(storage),
      files_(files),
      batch_ends_(list_footer_batch_ends(is_enabled && storage.store != nullptr ? files.size() : 0,
                                         [&](size_t index) -> std::string_view { return files[index].uri; })),
      recorded_counts_(batch_ends_.size()) {}

size_t FooterRecorder::round_up_to_batch(size_t end) const {
  const auto batch_end = std::ranges::lower_bound(batch_ends_, end);
  return batch_end == batch_ends_.end() ? end : *batch_end;
}

void FooterRecorder::record_file(size_t file_index) {
  if (batch_ends_.empty() || has_store_failed_) return;
  const size_t batch_index = std::ranges::upper_bound(batch_ends_, file_index) - batch_ends_.begin();
  const size_t begin = batch_index == 0 ? 0 : batch_ends_[batch_index - 1];
  const size_t file_count = batch_ends_[batch_index] - begin;
  if (++recorded_counts_[batch_index] == file_count) store_batch(files_.subspan(begin, file_count));
}

void FooterRecorder::store_batch(std::span<const InputFile> files) {
  std::vector<ParquetFooter> footers;
  uint64_t size_bytes = 0;
  for (const InputFile& file : files) {
    std::optional<ParquetFooter> footer = find_cached_footer(file.uri, file.version);
    if (!footer || (footers.empty() && footer->schema->types.size() < kMinBatchedColumnCount)) return;
    size_bytes += footer->chunks.get_encoding().size();
    if (size_bytes > kMaxFooterBatchBytes) return;
    footers.push_back(std::move(*footer));
  }
  const std::optional<std::string> key = find_footer_batch_key(files);
  if (!key) return;
  try {
    store_footer_batch(*storage_.store, *key, footers);
  } catch (const Error& error) {
    if (!has_store_failed_.exchange(true)) log_info({}, "cannot store Parquet footers: {}", error.what());
  }
}

}  // namespace exactsplit
