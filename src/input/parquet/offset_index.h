#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/range_set.h"
#include "input/parquet/page_index.h"

namespace exactsplit {

// The part of a column chunk that holds some of its rows.
struct IndexedPages {
  Range prefix;  // From the chunk's beginning: the dictionary, and the data pages if they follow it directly.
  Range pages;   // Otherwise the data pages.
  std::vector<PagePosition> bounds;  // The beginning of each data page, and the end of the last.
};

// The page locations that a Parquet file's page index stores for one row group. Immutable.
class OffsetIndex {
 public:
  // Parses consecutive OffsetIndex structs. The index is optional, so invalid `encoded` gives one without pages.
  explicit OffsetIndex(ByteView encoded);

  // Locates `rows` of the `row_count` rows in `chunk_bytes`. Returns nothing unless the index covers that chunk.
  [[nodiscard]] std::optional<IndexedPages> find_pages(Range chunk_bytes, uint64_t row_count, Range rows) const;

  [[nodiscard]] uint64_t estimate_memory_bytes() const;

 private:
  struct Page {
    Range bytes;
    uint64_t first_row = 0;
  };

  std::vector<Page> pages_;  // In file order.
};

}  // namespace exactsplit
