#include "shard/bin_generator.h"

#include <algorithm>
#include <array>

namespace exactsplit {

void BinGenerator::generate_bins(std::span<const uint32_t> row_offsets, std::span<uint16_t> bins) const {
  // Small batches leave the L1 cache to the binner's table.
  alignas(64) std::array<float, 512> storage;
  for (size_t begin = 0; begin < row_offsets.size(); begin += storage.size()) {
    const std::span<float> values(storage.data(), std::min(storage.size(), row_offsets.size() - begin));
    gatherer_(row_offsets.subspan(begin, values.size()), values);
    binner_.bin_values(values, bins.subspan(begin));
  }
}

}  // namespace exactsplit
