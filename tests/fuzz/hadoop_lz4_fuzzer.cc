#include <vector>

#include "input/parquet/hadoop_lz4.h"

// The first byte is the size of the output.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto codec = *arrow::util::Codec::Create(arrow::Compression::LZ4);
  if (size == 0) return 0;
  std::vector<uint8_t> output(data[0]);
  exactsplit::try_decompress_hadoop_lz4(*codec, {data + 1, size - 1}, output);
  return 0;
}
