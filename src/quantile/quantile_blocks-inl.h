// Compiled once for each Highway target. Include it after <hwy/highway.h>.
#if defined(EXACTSPLIT_QUANTILE_BLOCKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_QUANTILE_BLOCKS_INL_H
#undef EXACTSPLIT_QUANTILE_BLOCKS_INL_H
#else
#define EXACTSPLIT_QUANTILE_BLOCKS_INL_H
#endif

#include <hwy/cache_control.h>
#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <limits>
#include <span>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {

template <typename Value>
using ValueTag = hwy::HWY_NAMESPACE::CappedTag<Value, 16>;
inline constexpr size_t kValueBlockSize = 256;

// One table index for each value of a block.
template <typename Value>
using BlockIndices = std::array<hwy::MakeSigned<Value>, kValueBlockSize>;

// Calls visit_block(values, indices, is_padded) for each kValueBlockSize values, with the results of
// compute_indices(vector, its index in the block). The last block is padded with NaN. The visitor may change the
// indices, and returns whether to continue.
template <typename Value, typename ComputeIndices, typename VisitBlock>
HWY_INLINE void visit_blocks(std::span<const Value> values, ComputeIndices compute_indices, VisitBlock visit_block) {
  namespace hn = hwy::HWY_NAMESPACE;
  const ValueTag<Value> tag;
  std::array<Value, kValueBlockSize> last_block;
  std::fill(std::ranges::copy(values.last(values.size() % kValueBlockSize), last_block.begin()).out, last_block.end(),
            std::numeric_limits<Value>::quiet_NaN());
  for (size_t first = 0; first < values.size(); first += kValueBlockSize) {
    const bool is_padded = first + kValueBlockSize > values.size();
    const Value* block = is_padded ? last_block.data() : &values[first];
    HWY_ALIGN BlockIndices<Value> indices;
    for (size_t index = 0; index < kValueBlockSize; index += hn::Lanes(tag)) {
      hn::Store(compute_indices(hn::LoadU(tag, block + index), index), hn::RebindToSigned<decltype(tag)>(),
                &indices[index]);
    }
    if (!visit_block(block, indices, is_padded)) return;
  }
}

// A visitor calls it for each cache line of its block, which spreads the memory requests evenly over time.
HWY_INLINE void prefetch_later_block(const void* values) {
  constexpr size_t kPrefetchBytes = 4096;
  hwy::Prefetch(static_cast<const char*>(values) + kPrefetchBytes);
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
