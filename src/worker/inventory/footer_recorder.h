#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "input/inventory/input_file.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Stores each batch of footers (input/parquet/footer_batch.h) once this worker has inspected all of its files, so that
// the job need not read them again. Thread-safe.
class FooterRecorder {
 public:
  // `files` are sorted by URI, begin and end with a batch, and receive their results. The arguments must outlive the
  // recorder, which does nothing unless `is_enabled`.
  FooterRecorder(const InputStorage& storage, std::span<const InputFile> files, bool is_enabled);

  // Returns the least end of a batch from `end` on, or `end` itself if the recorder is disabled.
  [[nodiscard]] size_t round_up_to_batch(size_t end) const;

  // Call it once for each file, after its result is set. A failure only costs the job time, and is not reported.
  void record_file(size_t file_index);

 private:
  void store_batch(std::span<const InputFile> files);

  const InputStorage& storage_;
  std::span<const InputFile> files_;
  std::vector<size_t> batch_ends_;
  std::vector<std::atomic<size_t>> recorded_counts_;  // For each batch.
  std::atomic<bool> has_store_failed_ = false;
};

}  // namespace exactsplit
