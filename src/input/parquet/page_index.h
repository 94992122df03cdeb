#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

#include "common/range_set.h"

namespace exactsplit {

struct PagePosition {
  uint64_t offset = 0;     // Of the page's header.
  uint64_t first_row = 0;  // Counted from the chunk's first row.
};

// Remembers the position of one data page for each kRowStride rows of one file's column chunks, so that a read inside a
// large chunk does not visit every earlier page. A chunk is identified by its offset. Thread-safe.
class PageIndex {
 public:
  static constexpr uint64_t kRowStride = uint64_t{1} << 18;

  // Keeps the page at `offset` if its `rows`, which count from the chunk's first row, cross a multiple of kRowStride.
  void record_page(uint64_t chunk_offset, uint64_t offset, Range rows);

  // Returns the last known page that begins at or before `row`, or else the start of the chunk.
  PagePosition find_page(uint64_t chunk_offset, uint64_t row);

 private:
  std::mutex mutex_;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t, std::greater<>> offsets_;  // By chunk offset and first row.
};

// The largest data pages that a job has met, from which it estimates where a row lies in a chunk. Thread-safe.
class PageSizes {
 public:
  void record_page(uint64_t size_bytes, uint64_t row_count);

  // Returns the likely size of the pages with the first `needed_row_count` rows, among pages of `size_bytes` in total.
  [[nodiscard]] uint64_t estimate_prefix_size(uint64_t size_bytes, uint64_t row_count, uint64_t needed_row_count) const;

 private:
  // The defaults of Arrow and parquet-java.
  std::atomic<uint64_t> max_size_bytes_ = uint64_t{1} << 20;
  std::atomic<uint64_t> max_row_count_ = 20'000;
};

}  // namespace exactsplit
