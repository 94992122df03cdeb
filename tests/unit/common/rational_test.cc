#include "common/rational.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace exactsplit {
namespace {

TEST(RationalTest, ParsesDecimalsAndFractionsInReducedForm) {
  const std::map<std::string, std::string> cases = {{"-0.45", "-9/20"},   {"6/200", "3/100"}, {"+3e2", "300"},
                                                    {"010", "10"},        {".5", "1/2"},      {"5.", "5"},
                                                    {"1.5E-3", "3/2000"}, {"-0", "0"},        {"-08/012", "-2/3"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(format_rational(parse_rational(text).value()), expected) << text;
}

TEST(RationalTest, RejectsMalformedText) {
  for (const char* text :
       {"", "-", ".", "1/0", "1/", "/2", "1/-2", "1.5/2", "1e", "e1", "1e99999", "0x10", "1 2", "inf"}) {
    EXPECT_FALSE(parse_rational(text)) << text;
  }
}

TEST(RationalTest, RoundsAsFloatingPointDivisionDoes) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10000; ++iteration) {
    const int64_t numerator = static_cast<int64_t>(random()) >> 11;
    const int64_t denominator = static_cast<int64_t>(random() >> 11) + 1;
    ASSERT_EQ(round_to_double(Rational(numerator) / denominator), static_cast<double>(numerator) / denominator)
        << numerator << "/" << denominator;
  }
}

TEST(RationalTest, RoundsOnlyExactTiesToEven) {
  const Rational one = 1;
  EXPECT_EQ(round_to_double(one + (one >> 53)), 1.0);
  EXPECT_EQ(round_to_double(one + 3 * (one >> 53)), 1 + 0x1p-51);
  EXPECT_EQ(round_to_double(one + (one >> 53) + (one >> 200)), 1 + 0x1p-52);
  EXPECT_EQ(round_to_double(one >> 1075), 0.0);
  EXPECT_EQ(round_to_double((one >> 1075) + (one >> 1300)), 5e-324);
}

}  // namespace
}  // namespace exactsplit
