#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/error.h"
#include "counting/summed_rows.h"
#include "encoding/sum_encoding.h"

namespace exactsplit {
namespace {

constexpr uint32_t kBinCount = 5;
constexpr uint32_t kTreatmentCount = 3;

template <typename Cell>
void decode_and_encode(ByteView chunks, std::span<const uint16_t> kept_bins) {
  std::vector<Cell> tables(kTreatmentCount * (kept_bins.empty() ? kBinCount : kept_bins.size()));
  add_chunks<Cell>(chunks, kBinCount, kept_bins, tables);
  Bytes output;
  append_table_chunk<Cell>(0, tables, output);
}

void run_decoder(ByteReader reader) {
  static constexpr std::array<uint16_t, 3> kKeptBins = {1, 3, 4};
  const auto selector = reader.read_fixed<uint8_t>();
  const std::span<const uint16_t> kept_bins = std::span(kKeptBins).first(selector / 3 % 2 * kKeptBins.size());
  if (selector % 3 == 0) return decode_and_encode<TreatmentSums>(reader.get_remaining(), kept_bins);
  if (selector % 3 == 1) return decode_and_encode<AmountSums>(reader.get_remaining(), kept_bins);
  const RowAmounts amounts = decode_row_amounts(std::make_shared<const Bytes>(reader.get_remaining()), selector);
  volatile int64_t sink = 0;
  amounts.visit_rows(0, selector, [&](size_t /*row*/, int64_t weight, int64_t amount) { sink = weight ^ amount; });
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
