#include <array>
#include <cstdint>
#include <vector>

#include "counting/bin_column.h"
#include "encoding/histogram_encoding.h"
#include "encoding/sparse_histogram.h"
#include "unit/counting/random_shard.h"

namespace exactsplit {
namespace {

template <typename Count>
void decode_and_subtract(HistogramShape shape, ByteView encoded) {
  std::vector<Count> counts(shape.get_cell_count());
  const HistogramView<Count> view{shape, counts.data()};
  if (SparseHistogram sparse; sparse.try_decode(shape, std::array{encoded})) {
    subtract_rows(sparse.get_encoded_rows(), view);
    sparse.compact_bins(counts.data());
  }
  decode_histograms(std::array{encoded}, view);
  Bytes output;
  encode_histogram(view, output);
  subtract_histogram(encoded, view, view);
}

void unpack_column(uint32_t bin_count, ByteReader& reader) {
  const uint32_t row_count = reader.read_fixed<uint16_t>();
  const ByteView remaining = reader.get_remaining();
  const std::span<const std::byte> bytes = std::as_bytes(std::span(remaining));
  const std::vector<std::byte> aligned_bytes(bytes.begin(), bytes.end());
  const BinColumnView column(aligned_bytes, row_count, bin_count);
  alignas(64) BinChunk bins;
  for (uint32_t row = 0; row < row_count; row += kChunkRowCount) column.read_chunk(row, bins);
  if (row_count > 0) column.gather_bins(std::array{0U, row_count - 1}, bins.data());
}

void run_decoder(ByteReader reader) {
  const auto selector = reader.read_fixed<uint8_t>();
  const HistogramShape shape{1U + selector / 4 % 2, 2U + reader.read_fixed<uint16_t>() % 65535};
  Bytes output;
  switch (selector % 4) {
    case 0:
      return decode_and_subtract<uint32_t>(shape, reader.get_remaining());
    case 1:
      return decode_and_subtract<uint64_t>(shape, reader.get_remaining());
    case 2:
      return merge_histograms(shape, std::array{reader.read_string(), reader.get_remaining()}, output);
    default:
      return unpack_column(shape.bin_count, reader);
  }
}

}  // namespace
}  // namespace exactsplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    exactsplit::run_decoder(exactsplit::ByteReader({reinterpret_cast<const char*>(data), size}));
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
