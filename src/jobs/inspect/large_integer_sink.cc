#include "jobs/inspect/large_integer_sink.h"

#include <bit>

#include "common/hash.h"
#include "model/text.h"

namespace exactsplit {

void LargeIntegerSink::append_numbers(NumericBatch values) {
  const auto append_batch = [this](auto numbers) {
    for (const double number : numbers) {
      if (is_next_row_selected()) consume_(row_count_, mix_bits(std::bit_cast<uint64_t>(number)), true);
      ++row_count_;
    }
  };
  std::visit(append_batch, values);
}

void LargeIntegerSink::append_indices(std::span<const uint32_t> indices) {
  for (const uint32_t index : indices) {
    if (is_next_row_selected()) {
      const std::string_view text = trim_text(dictionary_[index]);
      consume_(row_count_, compute_checksum(text), text.find_first_not_of("-0123456789") != std::string_view::npos);
    }
    ++row_count_;
  }
}

}  // namespace exactsplit
