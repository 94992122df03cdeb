#include "shard/block.h"

#include <algorithm>
#include <utility>

#include "common/bytes.h"

// A block has a header, the packed column, and the gaps and lengths of the ranges of unverified rows as varints.
namespace exactsplit {
namespace {

// The order's digest, the rules' checksum, the row count and the column's size, padded to keep the column aligned.
constexpr size_t kHeaderSize = 64;

}  // namespace

Buffer copy_to_buffer(JobCache& cache, ByteView bytes) {
  Buffer buffer = cache.allocate_buffer(bytes.size());
  std::ranges::copy(bytes, buffer.get_span<char>().begin());
  return buffer;
}

RangeSet select_offsets(const RangeSet& values, Range range) {
  RangeSet offsets;
  const RangeSet selected = values.compute_intersection(RangeSet(range));
  for (const Range part : selected.get_ranges())
    offsets.insert(Range{part.begin - range.begin, part.end - range.begin});
  return offsets;
}

Block::Block(SharedBuffer content, size_t row_count, uint32_t bin_count) : content_(std::move(content)) {
  ByteReader reader({content_->get_span<char>().data(), content_->size()});
  ByteReader header(reader.read_raw(kHeaderSize));
  description_.order_digest = header.read_fixed<uint64_t>();
  description_.rules_checksum = header.read_fixed<uint64_t>();
  if (const auto count = header.read_fixed<uint64_t>(); count != row_count)
    throw_internal("cannot decode block: row_count={}, expected {}", count, row_count);
  const ByteView column = reader.read_raw(header.read_fixed<uint64_t>());
  for (uint64_t end = 0; !reader.is_at_end();) {
    const uint64_t gap = reader.read_varint();
    const uint64_t length = reader.read_varint();
    if (gap > row_count - end || length > row_count - end - gap)
      throw_internal("cannot decode block: an unverified row exceeds row_count={}", row_count);
    end += gap + length;
    description_.unverified_rows.insert(Range{end - length, end});
  }
  if (!column.empty() || description_.unverified_rows.size() < row_count)
    bins_.emplace(std::as_bytes(std::span(column)), row_count, bin_count);
}

BlockWriter::BlockWriter(JobCache& cache, size_t row_count, uint32_t bin_count)
    : cache_(cache),
      row_count_(row_count),
      buffer_(cache.allocate_buffer(kHeaderSize + get_bin_column_size(row_count, bin_count))),
      writer_(bin_count, buffer_.get_span<std::byte>().subspan(kHeaderSize)) {}

void BlockWriter::append_bins(std::span<const uint16_t> bins) {
  has_bins_ = true;
  writer_.append_bins(bins);
}

Buffer BlockWriter::finish_block(const BlockDescription& description) {
  const uint64_t column_size = has_bins_ ? writer_.finish_column() : 0;
  ByteWriter writer;
  writer.write_fixed(description.order_digest);
  writer.write_fixed(description.unverified_rows.empty() ? 0 : description.rules_checksum);
  writer.write_fixed(row_count_);
  writer.write_fixed(column_size);
  Bytes header = writer.take_bytes();
  header.resize(kHeaderSize);
  std::ranges::copy(header, buffer_.get_span<char>().begin());
  buffer_.shrink_to(kHeaderSize + column_size);
  if (description.unverified_rows.empty()) return std::move(buffer_);

  for (uint64_t end = 0; const Range rows : description.unverified_rows.get_ranges()) {
    writer.write_varint(rows.begin - std::exchange(end, rows.end));
    writer.write_varint(rows.size());
  }
  const Bytes ranges = writer.take_bytes();
  Buffer extended = cache_.allocate_buffer(buffer_.size() + ranges.size());
  std::ranges::copy(ranges, std::ranges::copy(buffer_.get_span<char>(), extended.get_span<char>().begin()).out);
  return extended;
}

}  // namespace exactsplit
