#include "counting/row_segments.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <functional>
#include <numeric>
#include <utility>

#include "encoding/scratch_buffer.h"
#include "encoding/segment_encoding.h"
#include "model/class_layout.h"

#ifndef EXACTSPLIT_COUNTING_ROW_SEGMENTS_CONSTANTS
#define EXACTSPLIT_COUNTING_ROW_SEGMENTS_CONSTANTS
namespace exactsplit {
// Among rows of one treatment, the key histogram index * kLabelCount + label identifies the segment. Each 16 keys cost
// a shuffle for each vector of rows (journal/segment-keys.md).
constexpr size_t kMaxSegmentKeyCount = 128;
}  // namespace exactsplit
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_segments.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "counting/compress_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kByteValueCount = 256;

// The low 16 bits of an entry of find_tables are a table index, and the others a row count.
constexpr uint64_t kOneRow = uint64_t{1} << 16;
constexpr size_t kShuffleSize = 16;
constexpr hn::ScalableTag<uint8_t> kByteTag;
using ByteVector = hn::Vec<hn::ScalableTag<uint8_t>>;

// Returns table[index] for each of `indices`, by one shuffle for each 16 bytes of `table`, which is padded to as many.
HWY_INLINE ByteVector look_up_bytes([[maybe_unused]] std::span<const uint8_t> table, ByteVector indices) {
  auto result = indices;
#if HWY_TARGET != HWY_SCALAR
  const auto lanes = hn::And(indices, hn::Set(kByteTag, kShuffleSize - 1));
  const auto first_indices = hn::Sub(indices, lanes);
  for (size_t first = 0; first < table.size(); first += kShuffleSize) {
    const auto values = hn::TableLookupBytes(hn::LoadDup128(kByteTag, &table[first]), lanes);
    result = hn::IfThenElse(hn::Eq(first_indices, hn::Set(kByteTag, first)), values, result);
  }
#endif
  return result;
}

// Finds the segments of the counted rows, one chunk at a time.
class SegmentFinder {
 public:
  explicit SegmentFinder(const SegmentInput& input) : input_(input) {
    byte_indices_.fill(UINT8_MAX);
    has_byte_indices_ = input.histogram_indices.size() <= kByteValueCount && HWY_TARGET != HWY_SCALAR &&
                        input.table_indices.size() <= size_t{UINT8_MAX} * input.class_count;
    if (has_byte_indices_) std::ranges::copy(input.histogram_indices, byte_indices_.begin());
  }

  // Sets a bit of `mask` and appends to `segments` for each counted one of `rows`. Returns their number.
  size_t find_segments(Range rows, uint64_t* mask, uint32_t* segments) {
    if (has_byte_indices_ && rows.size() == kChunkRowCount) {
      find_histograms(rows.begin);
      return compress_segments(&input_.row_classes[rows.begin], mask, segments);
    }
    size_t count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t histogram_index = input_.histogram_indices[get_node(rows.begin + index)];
      const uint8_t class_index = input_.row_classes[rows.begin + index];
      const uint64_t is_counted = uint64_t{histogram_index != kUncountedNode} & (class_index < input_.class_count);
      segments[count] = histogram_index * input_.class_count + class_index;
      count += is_counted;
      mask[index / kWordBits] |= is_counted << index % kWordBits;
    }
    return count;
  }

  // The same, but appends the rows' keys, and may overwrite a vector after them. There are at most kMaxSegmentKeyCount
  // keys.
  size_t find_keys(Range rows, uint64_t* mask, uint8_t* keys) {
    if (!has_byte_indices_ || rows.size() != kChunkRowCount) {
      HWY_ALIGN std::array<uint32_t, kChunkRowCount + RowSelection::kPaddingCount> segments;
      const size_t count = find_segments(rows, mask, segments.data());
      for (size_t index = 0; index < count; ++index)
        keys[index] = segments[index] / input_.class_count * kLabelCount + get_class_label(segments[index]);
      return count;
    }
    find_histograms(rows.begin);
    if (!convert_histograms_to_keys(&input_.row_classes[rows.begin], mask)) return compress_keys(mask, keys);
    std::ranges::copy(chunk_, keys);
    return kChunkRowCount;
  }

 private:
  // Replaces the histogram indices in chunk_ by keys, and writes `mask`. Returns whether all rows are counted.
  bool convert_histograms_to_keys(const uint8_t* classes, uint64_t* mask) {
    static_assert(kLabelCount == 2 && std::endian::native == std::endian::little);
    const auto uncounted = hn::Set(kByteTag, UINT8_MAX);
    const auto class_count = hn::Set(kByteTag, input_.class_count);
    for (size_t index = 0; index < kChunkRowCount; index += hn::Lanes(kByteTag)) {
      const auto histograms = hn::Load(kByteTag, &chunk_[index]);
      const auto row_classes = hn::LoadU(kByteTag, classes + index);
      const auto is_counted = hn::And(hn::Ne(histograms, uncounted), hn::Lt(row_classes, class_count));
      const auto labels = hn::And(row_classes, hn::Set(kByteTag, 1));
      hn::Store(hn::Add(hn::Add(histograms, histograms), labels), kByteTag, &chunk_[index]);
      hn::StoreMaskBits(kByteTag, is_counted, reinterpret_cast<uint8_t*>(mask) + index / CHAR_BIT);
    }
    return std::all_of(mask, mask + kChunkRowCount / kWordBits, [](uint64_t word) { return word == UINT64_MAX; });
  }

  size_t compress_keys(const uint64_t* mask, uint8_t* keys) const {
    const CompressTag<uint16_t> tag;
    const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
    constexpr size_t kLaneCount = hn::MaxLanes(CompressTag<uint16_t>());
    uint8_t* end = keys;
    for (size_t first = 0; first < kChunkRowCount; first += kWordBits, ++mask) {
      uint64_t word = *mask;
      HWY_UNROLL(8)
      for (size_t lane = 0; lane < kWordBits; lane += kLaneCount, word >>= kLaneCount) {
        const uint64_t bits = word & ((uint64_t{1} << kLaneCount) - 1);
        const auto vector = hn::PromoteTo(tag, hn::Load(byte_tag, &chunk_[first + lane]));
        hn::StoreU(hn::TruncateTo(byte_tag, compress_lanes(tag, vector, bits)), byte_tag, end);
        end += hwy::PopCount(bits);
      }
    }
    return end - keys;
  }

  [[nodiscard]] uint32_t get_node(size_t row) const {
    if (!input_.narrow_row_nodes.empty()) return input_.narrow_row_nodes[row];
    return input_.row_nodes.empty() ? 0 : input_.row_nodes[row];
  }

  const uint8_t* load_nodes(size_t first_row) {
    if (!input_.narrow_row_nodes.empty()) return &input_.narrow_row_nodes[first_row];
    if (input_.row_nodes.empty()) {
      chunk_.fill(0);
      return chunk_.data();
    }
    const hn::ScalableTag<uint32_t> tag;
    const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
    const uint32_t* const nodes = &input_.row_nodes[first_row];
    for (size_t index = 0; index < kChunkRowCount; index += hn::Lanes(tag)) {
      hn::Store(hn::TruncateTo(byte_tag, hn::LoadU(tag, nodes + index)), byte_tag, &chunk_[index]);
    }
    return chunk_.data();
  }

  // Writes the histogram index of each row of the chunk to chunk_.
  void find_histograms(size_t first_row) {
    const uint8_t* const nodes = load_nodes(first_row);
    const std::span<const uint8_t> table(byte_indices_.data(), input_.histogram_indices.size());
    for (size_t index = 0; index < kChunkRowCount; index += hn::Lanes(kByteTag))
      hn::Store(look_up_bytes(table, hn::LoadU(kByteTag, nodes + index)), kByteTag, &chunk_[index]);
  }

  size_t compress_segments(const uint8_t* classes, uint64_t* mask, uint32_t* segments) const {
    const hn::CappedTag<int32_t, 16> tag;
    const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
    const auto class_count = hn::Set(tag, input_.class_count);
    auto* end = reinterpret_cast<int32_t*>(segments);
    for (size_t first = 0; first < kChunkRowCount; first += kWordBits) {
      uint64_t word = 0;
      HWY_UNROLL(8)
      for (size_t lane = 0; lane < kWordBits; lane += hn::Lanes(tag)) {
        const auto histograms = hn::PromoteTo(tag, hn::Load(byte_tag, &chunk_[first + lane]));
        const auto row_classes = hn::PromoteTo(tag, hn::LoadU(byte_tag, classes + first + lane));
        const auto is_counted = hn::And(hn::Lt(histograms, hn::Set(tag, UINT8_MAX)), hn::Lt(row_classes, class_count));
        hn::StoreU(hn::Compress(hn::MulAdd(histograms, class_count, row_classes), is_counted), tag, end);
        end += hn::CountTrue(tag, is_counted);
        word |= hn::BitsFromMask(tag, is_counted) << lane;
      }
      *mask++ = word;
    }
    return end - reinterpret_cast<int32_t*>(segments);
  }

  const SegmentInput input_;
  bool has_byte_indices_;
  HWY_ALIGN std::array<uint8_t, kByteValueCount> byte_indices_;  // histogram_indices, with UINT8_MAX if uncounted.
  HWY_ALIGN std::array<uint8_t, kChunkRowCount> chunk_;
};

// Writes the mask of the rows and the table index of each counted row, and returns their number. Each segment has four
// `entries`, which are `copy_stride` apart, so that rows of one segment do not wait for each other. One load of an
// entry serves its table index and its row count.
size_t find_tables(const SegmentInput& input, size_t row_count, uint64_t* mask, uint16_t* tables, uint64_t* entries,
                   size_t copy_stride, std::vector<std::pair<uint32_t, uint32_t>>& listed_rows) {
  SegmentFinder finder(input);
  const std::array<uint64_t*, 4> copies = {entries, entries + copy_stride, entries + 2 * copy_stride,
                                           entries + 3 * copy_stride};
  HWY_ALIGN std::array<uint32_t, kChunkRowCount + RowSelection::kPaddingCount> segments;
  size_t position = 0;
  for (size_t row = 0; row < row_count; row += kChunkRowCount) {
    const Range rows{row, std::min(row + kChunkRowCount, row_count)};
    uint16_t* const chunk_tables = tables + position;
    const size_t count = finder.find_segments(rows, mask + row / kWordBits, segments.data());
    size_t index = 0;
    for (; index + copies.size() <= count; index += copies.size()) {
      HWY_UNROLL(4)
      for (size_t lane = 0; lane < copies.size(); ++lane)
        chunk_tables[index + lane] = copies[lane][segments[index + lane]] += kOneRow;
    }
    for (; index < count; ++index) chunk_tables[index] = entries[segments[index]] += kOneRow;
    const hn::ScalableTag<uint16_t> tag;
    for (index = 0; index < count; index += hn::Lanes(tag)) {
      const auto is_listed = hn::Eq(hn::LoadU(tag, chunk_tables + index), hn::Zero(tag));
      for (uint64_t bits = hn::BitsFromMask(tag, is_listed); bits != 0; bits &= bits - 1) {
        const size_t listed_index = index + hwy::Num0BitsBelowLS1Bit_Nonzero64(bits);
        if (listed_index < count) listed_rows.emplace_back(position + listed_index, segments[listed_index]);
      }
    }
    position += count;
  }
  return position;
}

// Writes the mask of the rows and the key of each counted row, and returns their number.
size_t find_keys(const SegmentInput& input, size_t row_count, uint64_t* mask, uint8_t* keys) {
  SegmentFinder finder(input);
  size_t position = 0;
  for (size_t row = 0; row < row_count; row += kChunkRowCount) {
    position +=
        finder.find_keys({row, std::min(row + kChunkRowCount, row_count)}, mask + row / kWordBits, keys + position);
  }
  return position;
}

// Adds the number of occurrences of each key to `counts`.
void count_keys(std::span<const uint8_t> keys, std::span<uint32_t> counts) {
  // Each key costs a comparison for each vector, so more keys are slower than an increment for each row.
  while (2 * counts.size() <= hn::Lanes(kByteTag) && keys.size() >= hn::Lanes(kByteTag)) {
    const size_t size = std::min<size_t>(keys.size() / hn::Lanes(kByteTag), UINT8_MAX) * hn::Lanes(kByteTag);
    for (size_t key = 0; key < counts.size(); ++key) {
      const auto key_vector = hn::Set(kByteTag, key);
      auto sums = hn::Zero(kByteTag);
      HWY_UNROLL(4)
      for (size_t index = 0; index < size; index += hn::Lanes(kByteTag))
        sums = hn::Sub(sums, hn::VecFromMask(kByteTag, hn::Eq(hn::LoadU(kByteTag, &keys[index]), key_vector)));
      counts[key] += hn::ReduceSum(hn::ScalableTag<uint64_t>(), hn::SumsOf8(sums));
    }
    keys = keys.subspan(size);
  }
  // With several copies, the increments of one key do not wait for each other.
  std::array<std::array<uint32_t, kMaxSegmentKeyCount>, 4> copies{};
  for (; keys.size() >= copies.size(); keys = keys.subspan(copies.size())) {
    HWY_UNROLL(4)
    for (size_t lane = 0; lane < copies.size(); ++lane) ++copies[lane][keys[lane]];
  }
  for (const uint8_t key : keys) ++counts[key];
  for (const auto& copy : copies) std::ranges::transform(counts, copy, counts.begin(), std::plus());
}

// Writes key_offsets[key] for each of `keys`. `key_offsets` is padded to kMaxSegmentKeyCount.
template <typename Offset>
void look_up_offsets(std::span<const uint8_t> keys, std::span<const Offset> key_offsets, Offset* HWY_RESTRICT offsets) {
  size_t index = 0;
  if constexpr (sizeof(Offset) == 1 && HWY_TARGET != HWY_SCALAR) {
    for (; index + hn::Lanes(kByteTag) <= keys.size(); index += hn::Lanes(kByteTag))
      hn::StoreU(look_up_bytes(key_offsets, hn::LoadU(kByteTag, &keys[index])), kByteTag, offsets + index);
  }
  for (; index < keys.size(); ++index) offsets[index] = key_offsets[keys[index]];
}

// Returns the index of the first of `classes` that is below `class_count` and lacks `treatment`, or their number.
size_t find_other_treatment(std::span<const uint8_t> classes, uint8_t class_count, uint8_t treatment) {
  const hn::ScalableTag<uint8_t> tag;
  const auto first_class = hn::Set(tag, static_cast<uint8_t>(count_classes(treatment)));
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= classes.size(); index += hn::Lanes(tag)) {
    const auto vector = hn::LoadU(tag, &classes[index]);
    const auto is_other = hn::Ge(hn::Sub(vector, first_class), hn::Set(tag, kLabelCount));
    if (!hn::AllFalse(tag, hn::And(is_other, hn::Lt(vector, hn::Set(tag, class_count))))) break;
  }
  while (index < classes.size() && (classes[index] >= class_count || get_class_treatment(classes[index]) == treatment))
    ++index;
  return index;
}

size_t count_mask_bits(const uint64_t* mask, Range rows) {
  size_t count = 0;
  for (size_t index = rows.begin / kWordBits; index < rows.end / kWordBits; ++index)
    count += hwy::PopCount(mask[index]);
  const auto count_lower_bits = [mask](size_t row) -> size_t {
    return row % kWordBits == 0 ? 0 : hwy::PopCount(mask[row / kWordBits] << (kWordBits - row % kWordBits));
  };
  return count + count_lower_bits(rows.end) - count_lower_bits(rows.begin);
}

// Sets the members of `run` that follow from its `tables`, and the type of its offsets. The compiler vectorizes it.
void describe_run(std::span<const uint16_t> tables, TableRun& run) {
  uint16_t base_index = UINT16_MAX;
  uint16_t min_index = UINT16_MAX;
  uint16_t max_index = 0;
  for (const uint16_t index : tables) {
    base_index = std::min<uint16_t>(base_index, index - 1);
    min_index = std::min(min_index, index);
    max_index = std::max(max_index, index);
  }
  run.base_index = std::min(base_index, max_index);
  run.has_listed_rows = min_index == 0;
  run.max_offset = max_index - run.base_index;
  if (run.max_offset > UINT8_MAX) run.offsets.emplace<const uint16_t*>();
}

template <typename Offset>
void write_offsets(std::span<const uint16_t> tables, uint16_t base_index, Offset* HWY_RESTRICT offsets) {
  for (size_t index = 0; index < tables.size(); ++index)
    offsets[index] = static_cast<uint16_t>(std::max(tables[index], base_index) - base_index);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(find_tables);
HWY_EXPORT(find_keys);
HWY_EXPORT(count_keys);
HWY_EXPORT(find_other_treatment);
HWY_EXPORT(count_mask_bits);
HWY_EXPORT(describe_run);

namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kMinBlockRowCount = size_t{1} << 16;

size_t count_segments(const SegmentInput& input) { return input.table_indices.size(); }

// A block has a count for each segment, so it has at least as many rows.
size_t get_block_row_count(const SegmentInput& input) {
  return std::max(kMinBlockRowCount, hwy::RoundUpTo(count_segments(input), kChunkRowCount));
}

// The next run's offsets stay aligned.
size_t get_offset_bytes(const TableRun& run) {
  return hwy::RoundUpTo(run.positions.size() << run.offsets.index(), sizeof(uint16_t));
}

// Returns the runs of a block with only their rows and treatments. Two short runs in a row begin a mixed one.
std::vector<TableRun> split_rows_by_treatment(std::span<const uint8_t> classes, uint32_t class_count) {
  constexpr size_t kMinRunRowCount = 256;
  constexpr size_t kMixedRowCount = 4096;
  std::vector<TableRun> runs;
  bool was_short = false;
  for (size_t row = 0; row < classes.size(); row = runs.back().rows.end) {
    const auto first = std::ranges::find_if(classes.subspan(row), [=](uint8_t index) { return index < class_count; });
    if (first == classes.end()) break;
    row = first - classes.begin();
    const uint8_t treatment = get_class_treatment(*first);
    const size_t size = HWY_DYNAMIC_DISPATCH(find_other_treatment)(classes.subspan(row), class_count, treatment);
    const bool is_short = size < kMinRunRowCount && row + size < classes.size();
    if (!std::exchange(was_short, is_short) || !is_short) {
      runs.push_back({.rows = {row, row + size}, .treatment = treatment});
    } else {
      runs.back().rows.end = std::min(row + kMixedRowCount, classes.size());
      runs.back().treatment = kMixedTreatments;
    }
  }
  return runs;
}

using ListedSegments = std::vector<std::pair<uint32_t, uint32_t>>;

// Sets the positions of the `runs` of a block from its `mask`, and removes the empty ones.
void assign_run_positions(const uint64_t* mask, std::vector<TableRun>& runs) {
  for (size_t position = 0; TableRun& run : runs) {
    run.positions = {position, position + HWY_DYNAMIC_DISPATCH(count_mask_bits)(mask, run.rows)};
    position = run.positions.end;
  }
  std::erase_if(runs, [](const TableRun& run) { return run.positions.empty(); });
}

// Returns the memory of the offsets of `runs`, which `write_run_offsets` fills for each run.
template <typename Writer>
std::unique_ptr<uint16_t[]> store_run_offsets(std::vector<TableRun>& runs, Writer write_run_offsets) {
  size_t size_bytes = 0;
  for (const TableRun& run : runs) size_bytes += get_offset_bytes(run);
  auto memory = std::make_unique_for_overwrite<uint16_t[]>(size_bytes / sizeof(uint16_t));
  auto* next = reinterpret_cast<std::byte*>(memory.get());
  for (TableRun& run : runs) {
    const auto store_offsets = [&]<typename Offset>(const Offset*& offsets) {
      write_run_offsets(run, reinterpret_cast<Offset*>(next));
      offsets = reinterpret_cast<Offset*>(next);
    };
    std::visit(store_offsets, run.offsets);
    next += get_offset_bytes(run);
  }
  return memory;
}

template <typename Offset>
void convert_tables_to_offsets(std::span<const uint16_t> tables, const TableRun& run, Offset* offsets) {
  HWY_EXPORT_T(kWriteOffsets, write_offsets<Offset>);
  HWY_DYNAMIC_DISPATCH_T(kWriteOffsets)(tables, run.base_index, offsets);
}

// The next two functions write the `mask`, the `counts` by segment and the `listed_rows` of a block, complete its
// `runs`, and return the memory of their offsets. The first takes any rows.
std::unique_ptr<uint16_t[]> select_by_tables(const SegmentInput& input, uint64_t* mask, std::span<uint32_t> counts,
                                             ListedSegments& listed_rows, std::vector<TableRun>& runs) {
  constexpr size_t kCopyCount = 4;
  constexpr size_t kMaxCopiedSegmentCount = 1024;
  const size_t copy_stride = counts.size() <= kMaxCopiedSegmentCount ? counts.size() : 0;
  thread_local ScratchBuffer<uint64_t> entry_buffer;
  thread_local ScratchBuffer<uint16_t> table_buffer;
  const size_t copy_count = copy_stride == 0 ? 1 : kCopyCount;
  const std::span<uint64_t> entries = entry_buffer.get_span(copy_count * counts.size());
  for (size_t copy = 0; copy < copy_count; ++copy)
    std::ranges::copy(input.table_indices, entries.data() + copy * copy_stride);
  const std::span<uint16_t> tables = table_buffer.get_span(input.row_classes.size() + RowSelection::kPaddingCount);
  HWY_DYNAMIC_DISPATCH(find_tables)
  (input, input.row_classes.size(), mask, tables.data(), entries.data(), copy_stride, listed_rows);
  for (size_t copy = 0; copy < copy_count; ++copy) {
    for (size_t index = 0; index < counts.size(); ++index) counts[index] += entries[copy * copy_stride + index] >> 16;
  }
  assign_run_positions(mask, runs);
  const auto get_tables = [&](const TableRun& run) {
    return tables.subspan(run.positions.begin, run.positions.size());
  };
  for (TableRun& run : runs) HWY_DYNAMIC_DISPATCH(describe_run)(get_tables(run), run);
  return store_run_offsets(
      runs, [&](const TableRun& run, auto* offsets) { convert_tables_to_offsets(get_tables(run), run, offsets); });
}

size_t count_segment_keys(const SegmentInput& input) { return count_segments(input) / input.class_count * kLabelCount; }

// Requires runs of one treatment each, a class for each of its labels, and at most kMaxSegmentKeyCount keys. Only the
// keys are visited for each row.
std::unique_ptr<uint16_t[]> select_by_keys(const SegmentInput& input, uint64_t* mask, std::span<uint32_t> counts,
                                           ListedSegments& listed_rows, std::vector<TableRun>& runs) {
  thread_local ScratchBuffer<uint8_t> key_buffer;
  const std::span<uint8_t> keys = key_buffer.get_span(input.row_classes.size() + RowSelection::kPaddingCount);
  HWY_DYNAMIC_DISPATCH(find_keys)(input, input.row_classes.size(), mask, keys.data());
  assign_run_positions(mask, runs);
  const size_t key_count = count_segment_keys(input);
  const auto get_keys = [&](const TableRun& run) { return keys.subspan(run.positions.begin, run.positions.size()); };
  const auto get_segment = [&](const TableRun& run, size_t key) {
    return key / kLabelCount * input.class_count + get_class_index(run.treatment, key % kLabelCount);
  };
  std::array<uint16_t, kMaxSegmentKeyCount> tables{};
  for (TableRun& run : runs) {
    std::array<uint32_t, kMaxSegmentKeyCount> key_row_counts{};
    HWY_DYNAMIC_DISPATCH(count_keys)(get_keys(run), std::span(key_row_counts).first(key_count));
    size_t table_count = 0;
    for (size_t key = 0; key < key_count; ++key) {
      counts[get_segment(run, key)] += key_row_counts[key];
      if (key_row_counts[key] > 0) tables[table_count++] = input.table_indices[get_segment(run, key)];
    }
    HWY_DYNAMIC_DISPATCH(describe_run)(std::span(tables).first(table_count), run);
  }
  return store_run_offsets(runs, [&]<typename Offset>(const TableRun& run, Offset* offsets) {
    for (size_t key = 0; key < key_count; ++key) tables[key] = input.table_indices[get_segment(run, key)];
    std::array<Offset, kMaxSegmentKeyCount> key_offsets{};
    convert_tables_to_offsets(std::span(tables).first(key_count), run, key_offsets.data());
    HWY_EXPORT_T(kLookUpOffsets, look_up_offsets<Offset>);
    HWY_DYNAMIC_DISPATCH_T(kLookUpOffsets)(get_keys(run), std::span(key_offsets).first(key_count), offsets);
    for (size_t index = 0; run.has_listed_rows && index < run.positions.size(); ++index) {
      if (offsets[index] == 0)
        listed_rows.emplace_back(run.positions.begin + index, get_segment(run, get_keys(run)[index]));
    }
  });
}

std::vector<Range> order_by_treatment(std::span<const TableRun> runs) {
  std::vector<Range> ranges;
  for (size_t index = 0; index < runs.size(); ++index) {
    if (index == 0 || runs[index].treatment != runs[index - 1].treatment) ranges.push_back({index, index});
    ++ranges.back().end;
  }
  std::ranges::stable_sort(ranges, {}, [runs](Range range) { return runs[range.begin].treatment; });
  return ranges;
}

}  // namespace

std::vector<uint16_t> assign_tables(std::span<const uint64_t> expected_row_counts, uint32_t class_count, size_t stride,
                                    size_t max_bytes) {
  const size_t max_table_count = std::clamp<size_t>(max_bytes / stride, 1, UINT16_MAX);
  const uint64_t row_count = std::reduce(expected_row_counts.begin(), expected_row_counts.end());
  uint64_t max_listed_count = get_max_list_size(stride);
  if (3 * expected_row_counts.size() >= 2 * max_table_count) {
    // Fewer than max_table_count segments can exceed this share of the rows.
    max_listed_count = std::max(max_listed_count, row_count / max_table_count);
  } else {
    // One listed row slows down the counting of its whole run, which outweighs the cost of few further tables.
    constexpr uint64_t kMinRowsPerFurtherCounter = 16;
    const uint64_t listed_segment_count = std::ranges::count_if(
        expected_row_counts, [=](uint64_t count) { return count > 0 && count <= max_listed_count; });
    if (listed_segment_count * stride * kMinRowsPerFurtherCounter <= row_count) max_listed_count = 0;
  }
  std::vector<uint16_t> table_indices(expected_row_counts.size());
  uint16_t table_count = 0;
  for (uint32_t class_index = 0; class_index < class_count; ++class_index) {
    for (size_t segment = class_index; segment < table_indices.size(); segment += class_count) {
      if (expected_row_counts[segment] > max_listed_count) table_indices[segment] = ++table_count;
    }
  }
  return table_indices;
}

RowSegments::RowSegments(size_t row_count, const SegmentInput& input)
    : row_count_(row_count),
      block_row_count_(get_block_row_count(input)),
      class_count_(input.class_count),
      blocks_(get_block_count()),
      mask_(hwy::DivCeil(row_count, kWordBits)),
      segments_(count_segments(input)),
      block_offsets_(blocks_.size()) {}

size_t RowSegments::estimate_memory_size() const {
  return row_count_ + row_count_ / 7 + std::span(segments_).size_bytes();
}

size_t RowSegments::get_memory_size() const {
  return offset_bytes_ + selection_.get_memory_size() + std::span(segments_).size_bytes() +
         std::span(table_runs_).size_bytes() + std::span(treatment_order_).size_bytes() +
         std::span(listed_rows_).size_bytes();
}

void RowSegments::select_block(const SegmentInput& input, size_t block_index) {
  Block block{.counts = std::vector<uint32_t>(count_segments(input)),
              .runs = split_rows_by_treatment(input.row_classes, class_count_)};
  const bool has_keys = class_count_ % kLabelCount == 0 && count_segment_keys(input) <= kMaxSegmentKeyCount &&
                        std::ranges::count(block.runs, kMixedTreatments, &TableRun::treatment) == 0;
  uint64_t* const mask = &mask_[get_block_rows(block_index).begin / kWordBits];
  block_offsets_[block_index] =
      (has_keys ? select_by_keys : select_by_tables)(input, mask, block.counts, block.listed_rows, block.runs);
  blocks_[block_index] = std::move(block);
}

void RowSegments::lay_out_segments(const SegmentInput& input) {
  std::vector<uint32_t> list_indices(segments_.size());
  uint32_t listed_count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    Segment& segment = segments_[index] = {0, input.table_indices[index]};
    for (const Block& block : blocks_) segment.row_count += block.counts[index];
    table_count_ = std::max(table_count_, segment.table_index + 1);
    if (segment.table_index == 0) list_indices[index] = std::exchange(listed_count, listed_count + segment.row_count);
  }
  listed_rows_.reserve(listed_count);
  uint32_t first_position = 0;
  for (size_t first_row = 0; const Block& block : std::exchange(blocks_, {})) {
    for (const auto [position, segment] : block.listed_rows)
      listed_rows_.push_back({first_position + position, list_indices[segment]++});
    for (TableRun run : block.runs) {
      run.rows = {first_row + run.rows.begin, first_row + run.rows.end};
      run.positions = {first_position, first_position + run.positions.size()};
      first_position = run.positions.end;
      offset_bytes_ += get_offset_bytes(run);
      table_runs_.push_back(run);
    }
    first_row += block_row_count_;
  }
  treatment_order_ = order_by_treatment(table_runs_);
  selection_ = RowSelection(std::move(mask_), row_count_);
}

void RowSegments::read_table_indices(size_t first_position, std::span<uint16_t> table_indices) const {
  const Range positions{first_position, first_position + table_indices.size()};
  auto run = std::ranges::upper_bound(table_runs_, first_position, {}, [](auto& other) { return other.positions.end; });
  for (; run != table_runs_.end() && run->positions.begin < positions.end; ++run) {
    const Range part = run->positions.compute_intersection(positions);
    const auto add_base = [base = run->base_index](uint16_t offset) { return offset == 0 ? 0 : base + offset; };
    const auto read_offsets = [&](const auto* offsets) {
      std::ranges::transform(std::span(offsets + (part.begin - run->positions.begin), part.size()),
                             &table_indices[part.begin - first_position], add_base);
    };
    std::visit(read_offsets, run->offsets);
  }
}

}  // namespace exactsplit
#endif
