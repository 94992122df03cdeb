#include "jobs/checks/cell_tally.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "model/text.h"

namespace exactsplit {
namespace {

// These bound the memory of one table to about 2 MiB.
constexpr size_t kMaxCellCounterCount = size_t{1} << 17;
constexpr size_t kMaxEntryCount = size_t{1} << 14;
// A flush visits every counter, so a table with room for fewer texts is slower than none.
constexpr size_t kMinTextEntryCount = 64;
constexpr size_t kMaxTextBytes = size_t{1} << 19;

constexpr size_t kSlotsPerNumber = 8;
// Those of -0, which no batch has, so that the entry number 0 matches no number.
constexpr uint64_t kAbsentNumberBits = uint64_t{1} << 63;

// Fibonacci hashing. The low bits of an integer's float64 are 0.
size_t get_first_slot(uint64_t bits, size_t slot_mask) {
  return (bits ^ bits >> 32) * 0x9E3779B97F4A7C15 >> 44 & slot_mask;
}

}  // namespace

void TallyConsumer::add_numbers(NumericBatch numbers, std::span<const uint16_t> codes, uint16_t skipped_code) {
  const auto add_batch = [&](auto values) {
    for (size_t row = 0; row < values.size(); ++row) {
      if (codes[row] != skipped_code) add_number(values[row], {{{codes[row], 1}}});
    }
  };
  std::visit(add_batch, numbers);
}

uint64_t* CellTally::CountTable::add_entry() {
  row_counts.resize(std::max(row_counts.size(), stride) + stride);
  return &row_counts[row_counts.size() - stride];
}

void CellTally::CountTable::drain_entries(const auto& visit_entry) {
  std::vector<CodeCount> counts(stride);
  for (size_t entry = 1; entry * stride < row_counts.size(); ++entry) {
    size_t count = 0;
    for (size_t code = 0; code + skipped_count < stride; ++code) {
      counts[count] = {static_cast<uint32_t>(code), row_counts[entry * stride + code]};
      count += counts[count].row_count > 0;
    }
    if (count > 0) visit_entry(entry, std::span<const CodeCount>(counts).first(count));
  }
  row_counts.clear();
}

CellTally::CellTally(TallyConsumer& consumer, Options options)
    : consumer_(consumer),
      options_(options),
      code_width_(options.has_weights ? kWeightCounterCount : 1),
      max_entry_count_(std::min(kMaxEntryCount, kMaxCellCounterCount / (code_width_ * (options.code_count + 1)))),
      number_bits_({kAbsentNumberBits}),
      number_counts_{code_width_ * (options.code_count + 1), code_width_},
      text_counts_{code_width_ * (options.code_count + 1), code_width_} {
  options_.max_number_count = std::min(options.max_number_count, max_entry_count_);
}

inline void CellTally::count_row(size_t row, uint64_t* counters) const {
  if (options_.has_weights) {
    add_weight_counters(weights_[row], counters + codes_[row] * kWeightCounterCount);
  } else {
    ++counters[codes_[row]];
  }
}

std::span<const CodeCount> CellTally::list_row_counts(size_t row) {
  const auto counters = get_weight_counters(options_.has_weights ? weights_[row] : 1);
  for (size_t index = 0; index < code_width_; ++index)
    row_counts_[index] = {static_cast<uint32_t>(codes_[row] * code_width_ + index), counters[index]};
  return std::span(row_counts_).first(code_width_);
}

void CellTally::flush_counts() {
  flush_texts();
  number_counts_.drain_entries([this](size_t entry, std::span<const CodeCount> counts) {
    consumer_.add_number(std::bit_cast<double>(number_bits_[entry]), counts);
  });
  number_bits_.resize(1);
  number_slots_.clear();
}

void CellTally::append_timestamps(std::span<const std::optional<Timestamp>> values) {
  for (const std::optional<Timestamp>& time : values) {
    const size_t row = row_index_++;
    if (codes_[row] == options_.code_count) continue;
    if (time) {
      consumer_.add_time(*time, list_row_counts(row));
    } else {
      consumer_.add_number(NAN, list_row_counts(row));
    }
  }
}

uint16_t CellTally::find_or_add_number(uint64_t bits) {
  const size_t slot_mask = number_slots_.size() - 1;
  size_t slot = get_first_slot(bits, slot_mask);
  while (number_slots_[slot] != 0 && number_bits_[number_slots_[slot]] != bits) slot = (slot + 1) & slot_mask;
  if (number_slots_[slot] == 0 && number_bits_.size() <= options_.max_number_count) {
    number_slots_[slot] = number_bits_.size();
    number_bits_.push_back(bits);
    number_counts_.add_entry();
  }
  return number_slots_[slot];
}

template <typename Number>
void CellTally::count_numbers(std::span<const Number> numbers, size_t first_row) {
  const std::span<const uint16_t> codes = codes_.subspan(first_row);
  number_slots_.resize(std::bit_ceil(kSlotsPerNumber * options_.max_number_count));
  const uint16_t* const slots = number_slots_.data();
  const size_t slot_mask = number_slots_.size() - 1;
  const size_t stride = number_counts_.stride;
  std::array<Number, kMaxBatchRows> rare_numbers;
  std::array<uint16_t, kMaxBatchRows> rare_codes;
  size_t rare_count = 0;
  for (size_t row = 0; row < numbers.size(); ++row) {
    const auto bits = std::bit_cast<uint64_t>(double{numbers[row]});
    size_t entry = slots[get_first_slot(bits, slot_mask)];
    if (number_bits_[entry] != bits) [[unlikely]] {
      entry = find_or_add_number(bits);
      if (entry == 0 && options_.has_weights) {
        if (codes[row] != options_.code_count) consumer_.add_number(numbers[row], list_row_counts(first_row + row));
        continue;
      }
      if (entry == 0) {
        rare_numbers[rare_count] = numbers[row];
        rare_codes[rare_count++] = codes[row];
        continue;
      }
    }
    count_row(first_row + row, &number_counts_.row_counts[entry * stride]);
  }
  if (rare_count == 0) return;
  consumer_.add_numbers(std::span<const Number>(rare_numbers.data(), rare_count), {rare_codes.data(), rare_count},
                        options_.code_count);
  counts_numbers_ = 2 * rare_count <= numbers.size();
}

void CellTally::append_numbers(NumericBatch values) {
  const auto append_batch = [this](auto numbers) {
    for (size_t offset = 0; offset < numbers.size(); offset += kMaxBatchRows) {
      const auto batch = numbers.subspan(offset, std::min(kMaxBatchRows, numbers.size() - offset));
      const size_t first_row = std::exchange(row_index_, row_index_ + batch.size());
      if (counts_numbers_) {
        count_numbers(batch, first_row);
      } else {
        consumer_.add_numbers(batch, codes_.subspan(first_row, batch.size()), options_.code_count);
      }
    }
  };
  std::visit(append_batch, values);
}

void CellTally::flush_texts() {
  text_counts_.drain_entries([this](size_t entry, std::span<const CodeCount> counts) {
    consumer_.add_text(texts_[entry - 1].second, decimal_separator_, counts);
  });
  for (const auto& [index, text] : texts_) text_entries_[index] = 0;
  texts_.clear();
  text_bytes_ = 0;
}

void CellTally::set_dictionary(std::span<const std::string_view> texts, char decimal_separator) {
  flush_texts();
  dictionary_ = texts;
  decimal_separator_ = decimal_separator;
  is_dictionary_new_ = true;
  text_entries_.resize(texts.size());
}

void CellTally::count_new_text(uint32_t index, size_t row) {
  if (codes_[row] == options_.code_count) return;
  const std::string_view text = trim_text(dictionary_[index]);
  if (is_dictionary_new_ || max_entry_count_ < kMinTextEntryCount || text.size() > kMaxTextBytes)
    return consumer_.add_text(text, decimal_separator_, list_row_counts(row));
  if (texts_.size() == max_entry_count_ || text_bytes_ + text.size() > kMaxTextBytes) flush_texts();
  texts_.emplace_back(index, text);
  text_bytes_ += text.size();
  text_entries_[index] = texts_.size();
  count_row(row, text_counts_.add_entry());
}

void CellTally::append_indices(std::span<const uint32_t> indices) {
  const size_t first_row = std::exchange(row_index_, row_index_ + indices.size());
  // Texts that are not stored in a dictionary arrive as one that serves a single call, with an entry for each row.
  is_dictionary_new_ = is_dictionary_new_ && dictionary_.size() >= indices.size();
  for (size_t row = 0; row < indices.size(); ++row) {
    if (const size_t entry = text_entries_[indices[row]]; entry != 0) {
      count_row(first_row + row, &text_counts_.row_counts[entry * text_counts_.stride]);
    } else {
      count_new_text(indices[row], first_row + row);
    }
  }
  is_dictionary_new_ = false;
}

}  // namespace exactsplit
