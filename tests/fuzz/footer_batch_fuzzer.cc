#include <cstdlib>

#include "input/parquet/footer_batch.h"
#include "unit/input/memory_file_reader.h"
#include "unit/input/parquet_encoding.h"

namespace exactsplit {
namespace {

Bytes create_valid_batch() {
  const Bytes file = encode_parquet(
      {{"a", parse_array(arrow::float32(), "[1, null]")}, {"b", parse_array(arrow::utf8(), R"(["1", "two"])")}});
  return encode_footers(std::vector(2, read_parquet_footer(MemoryFileReader("memory://a", file))));
}

void check_batch(ByteView bytes) {
  const auto footers = decode_footers(bytes);
  if (!footers) return;
  for (const ParquetFooter& footer : *footers) {
    for (size_t index = 0; index < footer.chunks.get_chunk_count(); ++index) {
      const Range range = footer.chunks.get_chunk(index).bytes;
      if (range.end < range.begin) std::abort();
    }
  }
  if (!decode_footers(encode_footers(*footers))) std::abort();
}

}  // namespace
}  // namespace exactsplit

// The input is also taken for a list of (position, byte) changes to a valid batch.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  exactsplit::check_batch({reinterpret_cast<const char*>(data), size});
  static const exactsplit::Bytes kValidBatch = exactsplit::create_valid_batch();
  exactsplit::Bytes batch = kValidBatch;
  for (size_t index = 0; index + 1 < size; index += 2)
    batch[data[index] % batch.size()] = static_cast<char>(data[index + 1]);
  exactsplit::check_batch(batch);
  return 0;
}
