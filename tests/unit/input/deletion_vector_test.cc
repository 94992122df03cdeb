#include "input/tables/deletion_vector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string_view>

namespace exactsplit {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

// The positions 3, 4 and 7 in an array container, and 2^32 to 2^32 + 99 in a run container.
constexpr ByteView kVector =
    "\xD1\xD3\x39\x64\x02\0\0\0\0\0\0\0"
    "\0\0\0\0\x3A\x30\0\0\x01\0\0\0\0\0\x02\0\x10\0\0\0\x03\0\x04\0\x07\0"
    "\x01\0\0\0\x3B\x30\0\0\x01\0\0\x63\0\x01\0\0\0\x63\0"sv;

DeletedRows decode_vector(ByteView vector, uint64_t expected_count) {
  FileListMemory list_memory;
  TableMemory memory(list_memory, 0, 0);
  return decode_deletion_vector(vector, expected_count, "a.bin", memory);
}

TEST(DeletionVectorTest, DecodesArrayAndRunContainers) {
  RangeSet expected;
  for (const Range run : {Range{3, 5}, Range{7, 8}, Range{4294967296, 4294967396}}) expected.insert(run);
  EXPECT_EQ(decode_vector(kVector, 103).encode(), DeletedRows(expected).encode());
}

TEST(DeletionVectorTest, RefusesUnexpectedCardinality) {
  EXPECT_THAT([] { decode_vector(kVector, 3); },
              ThrowsMessage<Error>(HasSubstr("\"a.bin\": cardinality=103, expected 3")));
}

TEST(DeletionVectorTest, RefusesEveryTruncation) {
  for (size_t size = 0; size < kVector.size(); ++size) {
    EXPECT_THROW(decode_vector(kVector.substr(0, size), 103), Error) << size;
  }
}

TEST(DeletionVectorTest, RefusesUnsortedPositions) {
  Bytes vector(kVector);
  vector[vector.find('\x07')] = 1;
  EXPECT_THAT([&] { decode_vector(vector, 103); }, ThrowsMessage<Error>(HasSubstr("not a valid Roaring bitmap")));
}

TEST(DeletionVectorTest, RefusesFrameWithAnyChangedByte) {
  const Bytes frame("\0\0\0\011123456789\xCB\xF4\x39\x26"sv);
  EXPECT_EQ(unframe_deletion_vector(frame, "a.bin"), "123456789");
  for (size_t index = 0; index < frame.size(); ++index) {
    Bytes changed_frame = frame;
    changed_frame[index] ^= 1;
    EXPECT_THROW(unframe_deletion_vector(changed_frame, "a.bin"), Error) << index;
  }
}

}  // namespace
}  // namespace exactsplit
