#include "input/io/column_predictor.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

class ColumnPredictorTest : public testing::Test {
 protected:
  // Returns the concatenated names of the columns that are prefetched, which are at most `max_count`.
  std::string record_read(const std::string& column_name, RowRange rows = {0, 10}, size_t max_count = 99) {
    std::string names;
    predictor_.record_read(column_name, rows, [&](const std::string& name) {
      if (names.size() == max_count) return false;
      names += name;
      return true;
    });
    return names;
  }

  ColumnPredictor predictor_{{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k"}};
};

TEST_F(ColumnPredictorTest, PrefetchesEachColumnOnceInEachScan) {
  for (int scan_index = 0; scan_index < 2; ++scan_index) {
    EXPECT_EQ(record_read("a"), "a");
    EXPECT_EQ(record_read("e"), "e");
    EXPECT_EQ(record_read("b"), "bcdfghij");
    EXPECT_EQ(record_read("f"), "k");
    EXPECT_EQ(record_read("c"), "");
  }
}

TEST_F(ColumnPredictorTest, PrefetchesNoSuccessorOfScatteredOrUnknownColumns) {
  for (const std::string name : {"c", "a", "z", "h"}) EXPECT_EQ(record_read(name), name);
}

TEST_F(ColumnPredictorTest, OffersDeclinedColumnAgain) {
  record_read("a");
  EXPECT_EQ(record_read("b", {0, 10}, 3), "bcd");
  EXPECT_EQ(record_read("c", {0, 10}, 1), "e");
}

TEST_F(ColumnPredictorTest, DividesWindowBetweenRowRanges) {
  record_read("a");
  record_read("a", {10, 20});
  EXPECT_EQ(record_read("b"), "bcdef");
  EXPECT_EQ(record_read("b", {10, 20}), "bcdef");
}

}  // namespace
}  // namespace exactsplit
