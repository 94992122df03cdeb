#include "counting/row_routing.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_routing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

void match_paths(const RowPaths& paths, NodePath node, size_t first_word, std::span<uint64_t> rows) {
  const hn::CappedTag<uint64_t, kChunkWordCount> tag;
  const uint64_t* const* const planes = paths.planes.data();
  for (size_t index = 0; index < rows.size(); index += hn::Lanes(tag)) {
    auto mismatches = hn::LoadU(tag, paths.filtered_rows + first_word + index);
    for (uint32_t bit = 0; bit < node.length; ++bit) {
      const auto expected = hn::Set(tag, 0 - uint64_t{node.code >> bit & 1});
      mismatches = hn::Or(mismatches, hn::Xor(expected, hn::LoadU(tag, planes[bit] + first_word + index)));
    }
    hn::StoreU(hn::Or(hn::LoadU(tag, &rows[index]), hn::Not(mismatches)), tag, &rows[index]);
  }
}

void compare_bins(const uint16_t* bins, BinSplit split, uint16_t missing_bin, const uint64_t* rows,
                  uint64_t* right_rows) {
  const hn::CappedTag<uint16_t, kPlaneWordBits> tag;
  const auto first_bin = hn::Set(tag, split.first_bin);
  const auto max_offset = hn::Set(tag, split.last_bin - split.first_bin);
  const auto left_bin = hn::Set(tag, split.is_missing_left ? missing_bin : split.first_bin);
  for (size_t index = 0; index < kChunkWordCount; ++index, bins += kPlaneWordBits) {
    if (rows[index] == 0) continue;
    uint64_t word = 0;
    for (size_t offset = 0; offset < kPlaneWordBits; offset += hn::Lanes(tag)) {
      const auto values = hn::LoadU(tag, bins + offset);
      const auto goes_right = hn::AndNot(hn::Eq(values, left_bin), hn::Gt(hn::Sub(values, first_bin), max_offset));
      uint64_t bits = 0;
      hn::StoreMaskBits(tag, goes_right, reinterpret_cast<uint8_t*>(&bits));
      word |= bits << offset;
    }
    right_rows[index] |= word & rows[index];
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(match_paths);
HWY_EXPORT(compare_bins);

void add_node_rows(const RowPaths& paths, NodePath node, size_t first_word, std::span<uint64_t> rows) {
  HWY_DYNAMIC_DISPATCH(match_paths)(paths, node, first_word, rows);
}

void add_right_rows(const BinChunk& bins, BinSplit split, uint16_t missing_bin, const uint64_t* rows,
                    uint64_t* right_rows) {
  HWY_DYNAMIC_DISPATCH(compare_bins)(bins.data(), split, missing_bin, rows, right_rows);
}

}  // namespace exactsplit
#endif
