#include "input/parquet/thrift_reader.h"

#include <gtest/gtest.h>
#include <parquet/exception.h>

namespace exactsplit {
namespace {

using namespace std::string_literals;

Bytes encode_all_types() {
  return "\x15\x05"s                      // 1: the integer -3.
         + "\x11"                         // 2: true.
         + "\x13\xFF"                     // 3: a byte.
         + "\x17" + Bytes(8, 'd')         // 4: a double.
         + "\x1B\x01\x85\x01k\x02"        // 5: the map {"k": 1}.
         + "\x1A\xF1\x10" + Bytes(16, 1)  // 6: a set of 16 booleans.
         + "\x1C\x1D" + Bytes(17, 0)      // 7: a struct with a UUID.
         + "\x08\xD0\x0F\x02xy"           // 1000: "xy".
         + "\x06\x12\x80\x01\x00"s;       // 9: the integer 64.
}

TEST(ThriftReaderTest, ReadsSelectedFieldsAndSkipsEveryOtherType) {
  const Bytes bytes = encode_all_types() + "rest";
  ThriftReader reader(bytes);
  ByteView text;
  const ThriftIntegers fields = reader.read_struct([&](ThriftField field) {
    if (field == ThriftField{1000, ThriftType::kBinary}) text = reader.read_binary();
  });
  EXPECT_EQ(text, "xy");
  EXPECT_EQ(reader.get_remaining(), "rest");
  EXPECT_EQ(fields.get_field(1), -3);
  EXPECT_EQ(fields.get_field(2), 1);
  EXPECT_EQ(fields.get_size(9), 64);
  EXPECT_THROW(std::ignore = fields.get_size(1), parquet::ParquetException);
  EXPECT_THROW(std::ignore = fields.get_field(8), parquet::ParquetException);
}

TEST(ThriftReaderTest, ReportsEveryPrefixAsTruncated) {
  const Bytes bytes = encode_all_types();
  for (size_t size = 0; size < bytes.size(); ++size) {
    ThriftReader reader({bytes.data(), size});
    EXPECT_THROW(reader.read_struct(), parquet::ParquetException);
    EXPECT_TRUE(reader.is_truncated()) << size;
  }
}

TEST(ThriftReaderTest, RejectsDeepNestingUnknownTypesAndOverlongIntegers) {
  for (const Bytes& bytes :
       {Bytes(1'000'000, 0x1C), "\x1F\x00"s, "\x19\xF0\xFF\xFF\xFF\x7F"s, "\x15" + Bytes(20, '\xFF')}) {
    ThriftReader reader(bytes);
    EXPECT_THROW(reader.read_struct(), parquet::ParquetException);
    EXPECT_FALSE(reader.is_truncated());
  }
}

}  // namespace
}  // namespace exactsplit
