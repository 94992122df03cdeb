#include "common/canonical_json.h"

#include <gtest/gtest.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace exactsplit {
namespace {

TEST(CanonicalJsonTest, SortsKeysAndEscapesOnlyRequiredCharacters) {
  const nlohmann::json document = {{"b", "é/\x7f\n\x1f\"\\"}, {"a", {uint64_t{1} << 40, nullptr, true}}};
  EXPECT_EQ(encode_canonical_json(document), "{\"a\":[1099511627776,null,true],\"b\":\"é/\x7f\\n\\u001f\\\"\\\\\"}");
}

TEST(CanonicalJsonTest, RejectsFloatingPointNumberAndInvalidUtf8) {
  EXPECT_THROW(encode_canonical_json({{"a", {0.5}}}), Error);
  EXPECT_THROW(encode_canonical_json("\xff"), Error);
  EXPECT_EQ(quote_text("a\xff"), "\"a\uFFFD\"");
}

TEST(CanonicalJsonTest, FormatsAndParsesNumbersAsEcmaScript) {
  const std::vector<std::pair<double, std::string>> cases = {{-0.0, "0"},
                                                             {300, "300"},
                                                             {1e-6, "0.000001"},
                                                             {1e-7, "1e-7"},
                                                             {1e20, "100000000000000000000"},
                                                             {1e21, "1e+21"},
                                                             {0.1F, "0.10000000149011612"},
                                                             {5e-324, "5e-324"},
                                                             {-1.2345678901234567e-6, "-0.0000012345678901234567"},
                                                             {-1.7976931348623157e308, "-1.7976931348623157e+308"},
                                                             {HUGE_VAL, "Infinity"},
                                                             {-HUGE_VAL, "-Infinity"}};
  for (const auto& [value, text] : cases) {
    EXPECT_EQ(format_number(value), text);
    EXPECT_EQ(parse_formatted_number(text), value);
  }
}

TEST(CanonicalJsonTest, RejectsNumberTextThatIsNotCanonical) {
  for (const char* text : {"", "NaN", "inf", "1.0", "1x", "1e999"})
    EXPECT_THROW(parse_formatted_number(text), Error) << text;
}

}  // namespace
}  // namespace exactsplit
