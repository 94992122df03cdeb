#include <algorithm>
#include <cstdlib>
#include <memory>

#include "common/error.h"
#include "shard/block.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  constexpr size_t kRowCount = 1100;
  static Cache cache({});
  JobCache job_cache(cache);
  const auto content = std::make_shared<Buffer>(job_cache.allocate_buffer(size));
  std::copy_n(data, size, content->get_span<uint8_t>().begin());
  try {
    const Block block(content, kRowCount, /*bin_count=*/4);
    if (!block.get_description().unverified_rows.compute_difference(RangeSet({0, kRowCount})).empty()) std::abort();
    BinChunk bins;
    if (block.get_bins()) block.get_bins()->read_chunk(kChunkRowCount, bins);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
