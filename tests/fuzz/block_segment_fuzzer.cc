#include <cstdlib>

#include "blocks/segment_format.h"

// Valid checksums lead past the parser's first check.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  constexpr uint64_t kFileSize = uint64_t{1} << 31;
  const Bytes bytes(reinterpret_cast<const char*>(data), size);
  std::ignore = parse_segment_table(bytes, size);
  Bytes segment = encode_segment_header(create_input_label({bytes, bytes}));
  for (ByteReader reader(bytes); reader.get_remaining().size() >= 2 * sizeof(uint32_t);)
    segment += encode_table_entry({.offset = reader.read_fixed<uint32_t>(), .size = reader.read_fixed<uint32_t>()});
  const std::optional<SegmentTable> table = parse_segment_table(segment + bytes, kFileSize);
  if (!table) std::abort();
  for (const TableEntry& entry : table->entries) {
    if (entry.offset < kSegmentDataOffset || uint64_t{entry.offset} + entry.size > kFileSize) std::abort();
  }
  return 0;
}
