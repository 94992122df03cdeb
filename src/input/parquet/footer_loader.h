#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "input/inventory/file_object_cache.h"
#include "input/parquet/parquet_footer.h"

namespace exactsplit {

// A job's access to the footers of its files. They come from the worker's cache, a batch in the store (footer_batch.h),
// or the file. It stores the batches that are absent. Very many narrow files also form batches, only in the cache,
// whose entries cost more than such a footer. Other footers beyond a third of the cache are spilled, and memory holds
// only a partial ChunkTable of each, which must not outlive the loader. Thread-safe.
class FooterLoader {
 public:
  // The arguments must outlive the loader.
  FooterLoader(PinnedFiles& files, JobCache& cache);

  // Throws as read_parquet_footer does, but never for another file or for the store.
  std::shared_ptr<const ParquetFooter> get_footer(size_t file_index) { return footers_.get_object(file_index); }

  // Returns whether a call for the file also loads that of the previous file, on the calling thread.
  [[nodiscard]] bool is_loaded_with_previous(size_t file_index) const;

 private:
  using Batch = std::vector<ParquetFooter>;

  struct BatchSlot {
    std::mutex mutex;
    std::weak_ptr<const Batch> batch;
  };

  // These return null or nothing if the files' footers are to be read one by one.
  std::shared_ptr<const ParquetFooter> find_batched_footer(size_t file_index);
  std::shared_ptr<const Batch> find_or_load_batch(size_t batch_index, Range file_indices);
  std::optional<Batch> load_batch(const std::string& key, Range file_indices);
  std::optional<Batch> read_batch(Range file_indices);

  // Returns null if the whole footer is to be cached as an object.
  std::shared_ptr<const ParquetFooter> find_partial_footer(size_t file_index);
  ParquetFooter load_spilled_footer(size_t file_index);
  ParquetFooter load_footer(const InputFile& file, const FileReader& reader);
  [[nodiscard]] bool has_room_for_objects() const;

  void keep_recent_batch(std::shared_ptr<const Batch> batch);

  PinnedFiles& files_;
  JobCache& cache_;
  const bool stores_batches_;
  std::vector<size_t> batch_ends_;  // Empty if the input has no batches.
  std::vector<std::atomic<bool>> has_batch_failed_;
  LazyArray<BatchSlot> batches_;
  // A full cache does not keep a batch, which would then be loaded again for each of its files.
  std::deque<SizedObject<const Batch>> recent_batches_;
  uint64_t recent_bytes_ = 0;
  std::mutex recent_mutex_;
  std::atomic<bool> is_store_unavailable_ = false;
  std::atomic<bool> has_large_footers_ = false;
  const uint64_t spill_id_;                 // Spilled footers depend on reference_.
  std::atomic<uint64_t> object_bytes_ = 0;  // Of the wide footers that were loaded as objects, repeated loads included.
  std::vector<std::atomic<bool>> is_object_;  // For each file: whether there was room at its last load.
  std::once_flag reference_flag_;
  ParquetFooter reference_;  // Set under reference_flag_. Has only the schema that spilled footers omit.
  FileObjectCache<ParquetFooter> footers_;
};

}  // namespace exactsplit
