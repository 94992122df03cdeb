#include "input/parquet/offset_index.h"

#include <parquet/exception.h>

#include <algorithm>
#include <span>

#include "input/parquet/thrift_reader.h"

namespace exactsplit {

OffsetIndex::OffsetIndex(ByteView encoded) {
  // Field ids of parquet.thrift.
  enum : uint8_t { kPageLocations = 1 };
  enum : uint8_t { kOffset = 1, kStoredSize, kFirstRow };
  ThriftReader reader(encoded);
  const auto read_locations = [&](ThriftField field) {
    if (field != ThriftField{kPageLocations, ThriftType::kList}) return;
    for (uint64_t count = reader.read_struct_count(); count > 0; --count) {
      const ThriftIntegers fields = reader.read_struct();
      const uint64_t offset = fields.get_field(kOffset);
      pages_.push_back(
          {{offset, offset + fields.get_size(kStoredSize)}, static_cast<uint64_t>(fields.get_field(kFirstRow))});
    }
  };
  try {
    while (!reader.get_remaining().empty()) reader.read_struct(read_locations);
  } catch (const parquet::ParquetException&) {
    pages_.clear();
  }
  std::ranges::sort(pages_, {}, &Page::bytes);
  pages_.shrink_to_fit();
}

std::optional<IndexedPages> OffsetIndex::find_pages(Range chunk_bytes, uint64_t row_count, Range rows) const {
  const auto get_offset = [](const Page& page) { return page.bytes.begin; };
  const std::span<const Page> pages(std::ranges::lower_bound(pages_, chunk_bytes.begin, {}, get_offset),
                                    std::ranges::lower_bound(pages_, chunk_bytes.end, {}, get_offset));
  const auto is_inconsistent = [](const Page& page, const Page& next) {
    return page.bytes.end != next.bytes.begin || page.first_row >= next.first_row;
  };
  if (pages.empty() || pages.front().first_row != 0 || pages.back().first_row >= row_count ||
      pages.back().bytes.end != chunk_bytes.end || std::ranges::adjacent_find(pages, is_inconsistent) != pages.end()) {
    return std::nullopt;
  }
  const auto first = std::prev(std::ranges::upper_bound(pages, rows.begin, {}, &Page::first_row));
  const auto end = std::ranges::upper_bound(pages, rows.end - 1, {}, &Page::first_row);
  const Range bytes{first->bytes.begin, std::prev(end)->bytes.end};
  IndexedPages result{.prefix = {chunk_bytes.begin, bytes.end}};
  if (first != pages.begin()) result = {{chunk_bytes.begin, pages.front().bytes.begin}, bytes};
  result.bounds.reserve(end - first + 1);
  for (const Page& page : std::span(first, end)) result.bounds.push_back({page.bytes.begin, page.first_row});
  result.bounds.push_back({bytes.end, end == pages.end() ? row_count : end->first_row});
  return result;
}

uint64_t OffsetIndex::estimate_memory_bytes() const { return sizeof(*this) + std::span(pages_).size_bytes(); }

}  // namespace exactsplit
