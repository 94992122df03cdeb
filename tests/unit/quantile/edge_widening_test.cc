#include "quantile/edge_widening.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <cmath>

namespace exactsplit {
namespace {

TEST(EdgeWideningTest, SelectsGreaterOfFloat32AndItsShortestDecimal) {
  // The even stride reaches the powers of two and the ties between two decimals.
  for (const uint32_t stride : {4096, 4099}) {
    for (uint32_t bits = stride; bits < std::bit_cast<uint32_t>(0x1p18F); bits += stride) {
      for (const float value : {std::bit_cast<float>(bits), -std::bit_cast<float>(bits)}) {
        const double decimal = std::stod(fmt::to_string(value));
        ASSERT_EQ(widen_edge(value), std::max<double>(value, decimal)) << decimal;
        ASSERT_EQ(widen_edge(decimal), widen_edge(value)) << decimal;
      }
    }
  }
}

TEST(EdgeWideningTest, KeepsOtherEdges) {
  for (const double edge : {0.1000000001, 262144.02, 5e-324, -1e300, -HUGE_VAL}) EXPECT_EQ(widen_edge(edge), edge);
}

TEST(EdgeWideningTest, SortsAndRemovesDuplicatesAndMaximum) {
  std::vector<double> edges = {0.1, 0.1000000001, 0.1F, 0.3};
  widen_edges(edges, 0.3F);
  EXPECT_EQ(edges, (std::vector<double>{0.1000000001, 0.1F}));
}

}  // namespace
}  // namespace exactsplit
