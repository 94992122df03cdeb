#include "shard/coarse_column.h"

#include <algorithm>

#include "common/error.h"
#include "counting/bin_column.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxValueBinCount = 16;
constexpr uint32_t kFractionBits = 16;

class BinScale {
 public:
  explicit BinScale(const ManifestColumn& fine) : missing_bin_(fine.get_missing_bin()) {
    if (missing_bin_ <= kMaxValueBinCount) {
      throw_internal("cannot coarsen column {:?}: it has {} bins for values, expected more than {}", fine.name,
                     missing_bin_, kMaxValueBinCount);
    }
    factor_ = (kMaxValueBinCount << kFractionBits) / missing_bin_;
    coarse_missing_bin_ = scale_bin(missing_bin_ - 1) + 1;
  }

  // The compiler vectorizes loops of it.
  [[nodiscard]] uint16_t coarsen_bin(uint16_t bin) const {
    const uint16_t scaled_bin = scale_bin(bin);
    return bin == missing_bin_ ? coarse_missing_bin_ : scaled_bin;
  }

 private:
  [[nodiscard]] uint16_t scale_bin(uint16_t bin) const { return uint32_t{bin} * factor_ >> kFractionBits; }

  uint16_t missing_bin_;
  uint16_t factor_ = 0;
  uint16_t coarse_missing_bin_ = 0;
};

BinConsumer coarsen_bins(const ManifestColumn& fine, const BinConsumer& consume) {
  if (!consume) return {};
  return [scale = BinScale(fine), &consume](std::span<const uint16_t> bins) {
    alignas(64) BinChunk chunk;
    for (size_t offset = 0; offset < bins.size(); offset += chunk.size()) {
      const std::span<const uint16_t> part = bins.subspan(offset, std::min(chunk.size(), bins.size() - offset));
      std::ranges::transform(part, chunk.begin(), [scale](uint16_t bin) { return scale.coarsen_bin(bin); });
      consume({chunk.data(), part.size()});
    }
  };
}

}  // namespace

ManifestColumn coarsen_column(const ManifestColumn& fine) {
  const BinScale scale(fine);
  ManifestColumn coarse{.name = fine.name, .kind = fine.kind};
  for (size_t bin = 0; bin < fine.edges.size(); ++bin) {
    if (scale.coarsen_bin(bin) != scale.coarsen_bin(bin + 1)) coarse.edges.push_back(fine.edges[bin]);
  }
  return coarse;
}

BinOutput coarsen_output(const ManifestColumn& fine, const BinOutput& output) {
  return {output.selection, coarsen_bins(fine, output.consume), coarsen_bins(fine, output.observe)};
}

}  // namespace exactsplit
