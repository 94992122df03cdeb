#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "common/base64.h"
#include "input/inventory/inventory.h"
#include "input/parquet/live_row_filter.h"

namespace exactsplit {
namespace {

TEST(DeletedRowsTest, SelectsTheSameRowsAsAList) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint64_t percentage = random() % 100;
    std::vector<uint64_t> deleted_indices;
    std::vector<uint64_t> live_indices;
    for (uint64_t index = 0; index < 5000; ++index)
      (random() % 100 < percentage ? deleted_indices : live_indices).push_back(index);
    std::ranges::shuffle(deleted_indices, random);
    const DeletedRows rows = DeletedRows::decode(DeletedRows(deleted_indices).encode());
    ASSERT_EQ(rows.get_row_count(), deleted_indices.size());

    const uint64_t begin = random() % live_indices.size();
    const uint64_t end = begin + 1 + random() % (live_indices.size() - begin);
    const std::vector<Range> runs = rows.find_stored_runs({begin, end});
    LiveRowFilter selection(runs);
    std::vector<uint64_t> selected_indices;
    for (uint64_t index = runs.front().begin; index < runs.back().end;) {
      std::vector<uint64_t> batch(std::min(1 + random() % 50, runs.back().end - index));
      std::iota(batch.begin(), batch.end(), std::exchange(index, index + batch.size()));
      std::ranges::copy(selection.select_values(std::span(batch)), std::back_inserter(selected_indices));
    }
    ASSERT_THAT(selected_indices, testing::ElementsAreArray(std::span(live_indices).subspan(begin, end - begin)));
  }
}

TEST(DeletedRowsTest, RejectsTextThatIsNoEncoding) {
  using namespace std::string_literals;
  for (const std::string& text :
       {"?"s, "AQ"s, "===="s, encode_base64("\1"), encode_base64("\1\0"s), encode_base64("\1\1\0\1"s)})
    EXPECT_THROW(DeletedRows::decode(text), Error) << text;
}

Inventory create_table_inventory(InputFile file) {
  TableDescription table{TableFormat::kIceberg, {.id = -5}, {{"day", ValueType::kDate, 7, {"old"}, int64_t{-1}}}};
  return assemble_inventory({std::move(file)}, {.paths = {"/t"}}, {}, std::move(table));
}

TEST(TableInventoryTest, HasPermanentEncoding) {
  const Inventory inventory = create_table_inventory(
      {.uri = "/t/a",
       .version = "v",
       .row_count = 3,
       .constants = {{0, {}}, {1, true}, {2, int64_t{INT64_MIN}}, {3, 0.1}, {4, "text"}, {5, "\xFF"}},
       .deleted_rows = DeletedRows(std::vector<uint64_t>{1, 2})});
  const Bytes bytes = encode_inventory(inventory);
  EXPECT_EQ(bytes,
            R"({"files":[{"constants":[[0,null],[1,true],[2,{"integer":"-9223372036854775808"}],[3,{"float":"0.1"}],)"
            R"([4,"text"],[5,{"base64":"/w=="}]],"deleted_rows":"AQI=","row_count":3,"size_bytes":0,"uri":"/t/a",)"
            R"("version":"v"}],"format":6,"row_count":3,"selection":{"paths":["/t"]},"table":{"columns":[{"default":)"
            R"({"integer":"-1"},"field_id":7,"name":"day","stored_names":["old"],"type":"date"}],"format":"iceberg",)"
            R"("snapshot":{"id":"-5"}}})");
  const Inventory decoded = decode_inventory(bytes);
  EXPECT_EQ(decoded.files, inventory.files);
  EXPECT_EQ(decoded.table, inventory.table);
}

TEST(TableInventoryTest, RejectsDeletedRowsOutsideTheFileOrATable) {
  InputFile file{.uri = "/t/a", .version = "v", .row_count = 3, .deleted_rows = DeletedRows(std::vector<uint64_t>{3})};
  EXPECT_NO_THROW(create_table_inventory(file));
  EXPECT_THROW(assemble_inventory({file}, {.paths = {"/t"}}), Error);
  file.row_count = 2;
  EXPECT_THROW(create_table_inventory(file), Error);
}

}  // namespace
}  // namespace exactsplit
