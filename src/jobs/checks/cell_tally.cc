#include "jobs/checks/cell_tally.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "model/text.h"

namespace exactsplit {
namespace {

// These bound the memory of one table to about 2 MiB.
constexpr size_t kMaxCounterCount = size_t{1} << 18;
constexpr size_t kMaxEntryCount = size_t{1} << 14;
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

uint32_t* CellTally::CountTable::add_entry() {
  row_counts.resize(std::max(row_counts.size(), stride) + stride);
  return &row_counts[row_counts.size() - stride];
}

void CellTally::CountTable::drain_entries(const auto& visit_entry) {
  std::vector<CodeCount> counts(stride);
  for (size_t entry = 1; entry * stride < row_counts.size(); ++entry) {
    size_t count = 0;
    for (size_t code = 0; code + 1 < stride; ++code) {
      counts[count] = {static_cast<uint16_t>(code), row_counts[entry * stride + code]};
      count += counts[count].row_count > 0;
    }
    if (count > 0) visit_entry(entry, std::span<const CodeCount>(counts).first(count));
  }
  row_counts.clear();
}

CellTally::CellTally(TallyConsumer& consumer, Options options)
    : consumer_(consumer),
      options_(options),
      max_entry_count_(std::min(kMaxEntryCount, kMaxCounterCount / (options.code_count + 1))),
      number_bits_({kAbsentNumberBits}),
      number_counts_{options.code_count + size_t{1}},
      text_counts_{options.code_count + size_t{1}} {
  options_.max_number_count = std::min(options.max_number_count, max_entry_count_);
}

std::span<const uint16_t> CellTally::take_codes(size_t row_count) {
  if (counted_row_count_ + row_count > UINT32_MAX) flush_counts();
  counted_row_count_ += row_count;
  return std::exchange(codes_, codes_.subspan(row_count)).first(row_count);
}

void CellTally::flush_counts() {
  flush_texts();
  number_counts_.drain_entries([this](size_t entry, std::span<const CodeCount> counts) {
    consumer_.add_number(std::bit_cast<double>(number_bits_[entry]), counts);
  });
  number_bits_.resize(1);
  number_slots_.clear();
  counted_row_count_ = 0;
}

void CellTally::append_timestamps(std::span<const std::optional<Timestamp>> values) {
  for (size_t row = 0; const uint16_t code : take_codes(values.size())) {
    const std::optional<Timestamp>& time = values[row++];
    if (code == options_.code_count) continue;
    if (time) {
      consumer_.add_time(*time, code);
    } else {
      consumer_.add_number(NAN, {{{code, 1}}});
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
void CellTally::count_numbers(std::span<const Number> numbers, std::span<const uint16_t> codes) {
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
      if (entry == 0) {
        rare_numbers[rare_count] = numbers[row];
        rare_codes[rare_count++] = codes[row];
        continue;
      }
    }
    ++number_counts_.row_counts[entry * stride + codes[row]];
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
      const std::span<const uint16_t> codes = take_codes(batch.size());
      if (counts_numbers_) {
        count_numbers(batch, codes);
      } else {
        consumer_.add_numbers(batch, codes, options_.code_count);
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

void CellTally::count_new_text(uint32_t index, uint16_t code) {
  if (code == options_.code_count) return;
  const std::string_view text = trim_text(dictionary_[index]);
  if (is_dictionary_new_ || text.size() > kMaxTextBytes)
    return consumer_.add_text(text, decimal_separator_, {{{code, 1}}});
  if (texts_.size() == max_entry_count_ || text_bytes_ + text.size() > kMaxTextBytes) flush_texts();
  texts_.emplace_back(index, text);
  text_bytes_ += text.size();
  text_entries_[index] = texts_.size();
  ++text_counts_.add_entry()[code];
}

void CellTally::append_indices(std::span<const uint32_t> indices) {
  const std::span<const uint16_t> codes = take_codes(indices.size());
  // Texts that are not stored in a dictionary arrive as one that serves a single call, with an entry for each row.
  is_dictionary_new_ = is_dictionary_new_ && dictionary_.size() >= indices.size();
  for (size_t row = 0; row < indices.size(); ++row) {
    if (const size_t entry = text_entries_[indices[row]]; entry != 0) {
      ++text_counts_.row_counts[entry * text_counts_.stride + codes[row]];
    } else {
      count_new_text(indices[row], codes[row]);
    }
  }
  is_dictionary_new_ = false;
}

}  // namespace exactsplit
