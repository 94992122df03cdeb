#pragma once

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

}  // namespace exactsplit
