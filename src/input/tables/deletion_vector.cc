#include "input/tables/deletion_vector.h"

#include <fmt/format.h>
#include <roaring/roaring64.h>
#include <zlib.h>

#include <algorithm>
#include <bit>
#include <memory>

#include "common/error.h"
#include "input/inventory/deleted_rows_builder.h"

namespace exactsplit {
namespace {

constexpr ByteView kMagicNumber = "\xD1\xD3\x39\x64";
// Covers building DeletedRows, and estimate_table_file_memory.
constexpr uint64_t kMemoryPerEncodedByte = 6;

uint32_t read_big_endian(ByteView bytes) { return __builtin_bswap32(ByteReader(bytes).read_fixed<uint32_t>()); }

[[noreturn]] void refuse_vector(std::string_view source, std::string_view reason) {
  throw_invalid_input("cannot read the deletion vector in {:?}: {}; restore the file", source, reason);
}

template <typename Visitor>
void visit_runs(const roaring64_bitmap_t& bitmap, const Visitor& visit) {
  const std::unique_ptr<roaring64_iterator_t, decltype(&roaring64_iterator_free)> iterator(
      roaring64_iterator_create(&bitmap), roaring64_iterator_free);
  Range run;
  for (roaring64_range_closed_t range{}; roaring64_iterator_read_ranges(iterator.get(), &range, 1) == 1;) {
    if (range.min != run.end) {
      if (!run.empty()) visit(run);
      run.begin = range.min;
    }
    run.end = range.max + 1;
  }
  if (!run.empty()) visit(run);
}

uint64_t count_varint_bytes(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

}  // namespace

ByteView unframe_deletion_vector(ByteView frame, std::string_view source) {
  if (frame.size() < kDeletionVectorFrameSize) {
    refuse_vector(source, fmt::format("size={}, expected at least {}", frame.size(), kDeletionVectorFrameSize));
  }
  const ByteView vector = frame.substr(sizeof(uint32_t), frame.size() - kDeletionVectorFrameSize);
  if (const uint32_t size = read_big_endian(frame); size != vector.size()) {
    refuse_vector(source, fmt::format("size={}, expected {}", size, vector.size()));
  }
  const uint32_t expected_checksum = read_big_endian(frame.substr(frame.size() - sizeof(uint32_t)));
  const uint64_t checksum = crc32_z(0, reinterpret_cast<const Bytef*>(vector.data()), vector.size());
  if (checksum != expected_checksum) {
    refuse_vector(source, fmt::format("checksum={:08x}, expected {:08x}", checksum, expected_checksum));
  }
  return vector;
}

DeletedRows decode_deletion_vector(ByteView vector, uint64_t expected_count, std::string_view source,
                                   TableMemory& memory) {
  if (!vector.starts_with(kMagicNumber))
    refuse_vector(source, "it lacks the magic number of a portable Roaring bitmap");
  vector.remove_prefix(kMagicNumber.size());
  const std::unique_ptr<roaring64_bitmap_t, decltype(&roaring64_bitmap_free)> bitmap(
      roaring64_bitmap_portable_deserialize_safe(vector.data(), vector.size()), roaring64_bitmap_free);
  if (bitmap == nullptr || !roaring64_bitmap_internal_validate(bitmap.get(), nullptr)) {
    refuse_vector(source, "it is not a valid Roaring bitmap");
  }
  if (const uint64_t count = roaring64_bitmap_get_cardinality(bitmap.get()); count != expected_count) {
    refuse_vector(source, fmt::format("cardinality={}, expected {}", count, expected_count));
  }
  if (const uint64_t position = roaring64_bitmap_maximum(bitmap.get()); position > INT64_MAX) {
    refuse_vector(source, fmt::format("position={}, expected at most {}", position, INT64_MAX));
  }
  return convert_bitmap(*bitmap, memory);
}

DeletedRows convert_bitmap(const roaring64_bitmap_t& positions, TableMemory& memory) {
  uint64_t encoded_bytes = 0;
  uint64_t end_index = 0;
  visit_runs(positions, [&](Range run) {
    encoded_bytes += count_varint_bytes(run.begin - end_index) + count_varint_bytes(run.size());
    end_index = run.end;
  });
  memory.resize_charge(0, kMemoryPerEncodedByte * encoded_bytes);
  DeletedRowsBuilder builder;
  visit_runs(positions, [&](Range run) { builder.append_run(run); });
  return std::move(builder).build_rows();
}

// A run takes the most bytes if it has one row, and its distance from the previous one is rarely over 2^14 rows.
uint64_t estimate_max_deleted_memory(uint64_t deleted_count, uint64_t bit_count) {
  constexpr uint64_t kMaxCount = uint64_t{1} << 36;  // The counts come from unchecked metadata.
  return kMemoryPerEncodedByte * std::min(3 * std::min(deleted_count, kMaxCount), bit_count);
}

}  // namespace exactsplit
