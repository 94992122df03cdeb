#include "input/csv/csv_tokenizer.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace exactsplit {
namespace {

struct Field {
  std::string_view encoded;
  std::string_view text;
};

TEST(CsvTokenizerTest, SplitsAnySequenceOfQuotedAndUnquotedFields) {
  constexpr auto kFields =
      std::to_array<Field>({{"", ""},
                            {"12.5", "12.5"},
                            {" 0123456789012345678901234567890 ", "0123456789012345678901234567890"},
                            {R"(5" by 7")", R"(5" by 7")"},
                            {R"("")", ""},
                            {R"( "a,""b""" )", R"(a,"b")"},
                            {"\"a\r\nb,\nc\"", "a\r\nb,\nc"}});
  std::mt19937 random(1);
  std::vector<std::vector<std::string_view>> records(2000);
  std::string text;
  for (std::vector<std::string_view>& record : records) {
    for (size_t remaining_count = 1 + random() % 12; remaining_count > 0; --remaining_count) {
      // A line of only empty fields is blank.
      const Field& field = kFields.at(std::max<size_t>(random() % kFields.size(), record.empty() ? 1 : 0));
      record.push_back(field.text);
      text.append(field.encoded).append(remaining_count > 1 ? "," : std::array{"\n", "\r\n", "\r"}.at(random() % 3));
    }
  }
  CsvTokenizer tokenizer(text, ',', '"', true);
  for (const std::vector<std::string_view>& record : records) {
    ASSERT_EQ(tokenizer.read_token(), CsvToken::kRecord);
    ASSERT_EQ(tokenizer.get_field_count(), record.size());
    for (size_t index = 0; index < record.size(); ++index) ASSERT_EQ(tokenizer.get_field_text(index), record[index]);
  }
  EXPECT_EQ(tokenizer.read_token(), CsvToken::kEnd);
}

TEST(CsvTokenizerTest, ResumesAtNextLineAfterQuotingErrorOnLaterLine) {
  CsvTokenizer tokenizer("\"a\nb,c\nd\",e,\"f\"g\n", ',', '"', true);
  ASSERT_EQ(tokenizer.read_token(), CsvToken::kTextAfterQuote);
  ASSERT_EQ(tokenizer.read_token(), CsvToken::kRecord);
  ASSERT_EQ(tokenizer.get_field_count(), 2);
  EXPECT_EQ(tokenizer.get_field_text(1), "c");
}

}  // namespace
}  // namespace exactsplit
