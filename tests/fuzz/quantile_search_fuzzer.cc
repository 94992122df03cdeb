#include <array>
#include <cstddef>
#include <cstdint>
#include <tuple>

#include "quantile/quantile_search.h"

// The input is max_bins, followed for each round by a selector byte and a decision or two partials.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using exactsplit::ByteView;
  try {
    exactsplit::ByteReader reader(ByteView(reinterpret_cast<const char*>(data), size));
    auto search = exactsplit::QuantileSearch::create_multi_round(2 + reader.read_fixed<uint8_t>(), 1);
    while (!search.is_finished()) {
      if (reader.read_fixed<uint8_t>() % 2 == 0) {
        search.apply_decision(reader.read_string());
      } else {
        const std::array<ByteView, 2> partials{reader.read_string(), reader.read_string()};
        std::ignore = search.merge_partials(partials);
        search.apply_decision(search.compute_decision(partials));
      }
    }
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
