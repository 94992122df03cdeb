#include "input/cells/bin_sink.h"

#include <array>
#include <utility>

namespace exactsplit {

BinSink::BinSink(const NumericBinner& binner, const BinBatchConsumer& consume, CellRules rules, RowPredicate is_ignored)
    : binner_(binner),
      consume_(consume),
      consume_numbers_([this](uint64_t offset, NumericBatch values) { consume_numbers(offset, values); }),
      numbers_(consume_numbers_, std::move(rules), std::move(is_ignored)) {}

void BinSink::bin_values(NumericBatch values, uint16_t* bins) const {
  numbers_.mask_batches(values, 0, [this, bins](uint64_t offset, NumericBatch batch) {
    std::visit([&](auto numbers) { binner_.bin_values(numbers, {bins + offset, numbers.size()}); }, batch);
  });
}

void BinSink::append_bins(std::span<const uint16_t> bins) {
  if (!bins.empty()) consume_(numbers_.skip_rows(bins.size()), bins);
}

void BinSink::consume_numbers(uint64_t offset, NumericBatch values) const {
  alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
  std::visit([&](auto numbers) { binner_.bin_values(numbers, bins); }, values);
  consume_(offset, {bins.data(), std::visit(std::ranges::size, values)});
}

}  // namespace exactsplit
