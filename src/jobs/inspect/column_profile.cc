#include "jobs/inspect/column_profile.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/value_text.h"
#include "model/text.h"

namespace exactsplit {

DistinctSample::Entries DistinctSample::list_entries() const {
  Entries entries(row_counts_.begin(), row_counts_.end());
  std::ranges::sort(entries);
  entries.resize(std::min(entries.size(), kCapacity));
  return entries;
}

void DistinctSample::remove_excess_entries() {
  max_hash_ = list_entries().back().first;
  std::erase_if(row_counts_, [this](const auto& entry) { return entry.first > max_hash_; });
}

template <typename Number>
void ColumnProfile::add_numbers(std::span<const Number> numbers) {
  for (const double number : numbers) {
    if (std::isnan(number)) continue;
    ++number_count_;
    fraction_count_ += number != std::trunc(number);
    minimum_ = std::min(minimum_, number);
    maximum_ = std::max(maximum_, number);
    // Without the complement, 0 would have the hash 0 and be in every sample.
    sample_.add_hash(mix_bits(~std::bit_cast<uint64_t>(number)), 1);
  }
}

void ColumnProfile::append_numbers(NumericBatch values) {
  std::visit([this](auto numbers) { add_numbers(numbers); }, values);
}

void ColumnProfile::set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) {
  dictionary_ = texts;
  parsed_dictionary_.assign(texts.size(), std::nullopt);
}

void ColumnProfile::append_indices(std::span<const uint32_t> indices) {
  for (const uint32_t index : indices) {
    std::optional<ParsedText>& parsed = parsed_dictionary_[index];
    if (!parsed) {
      const std::string_view text = trim_text(dictionary_[index]);
      // Either separator is numeric here: a job then names the option, where categories would pass unnoticed.
      const char separator = text.find(',') == std::string_view::npos ? '.' : ',';
      parsed = ParsedText{parse_number(text, separator), compute_checksum(text), !is_valid_utf8(text)};
    }
    if (parsed->number) {
      add_numbers(std::span<const double>(&*parsed->number, 1));
    } else {
      ++text_count_;
      invalid_text_count_ += parsed->is_invalid_utf8;
      sample_.add_hash(parsed->hash, 1);
    }
  }
}

Bytes ColumnProfile::encode_profile() const {
  ByteWriter writer;
  for (const uint64_t count : {number_count_, fraction_count_, text_count_, invalid_text_count_})
    writer.write_varint(count);
  writer.write_fixed(minimum_);
  writer.write_fixed(maximum_);
  for (const auto& [hash, row_count] : sample_.list_entries()) {
    writer.write_fixed(hash);
    writer.write_varint(row_count);
  }
  return writer.take_bytes();
}

void ColumnProfile::add_encoded_profile(ByteView encoded) {
  ByteReader reader(encoded);
  for (uint64_t* count : {&number_count_, &fraction_count_, &text_count_, &invalid_text_count_})
    *count += reader.read_varint();
  minimum_ = std::min(minimum_, reader.read_fixed<double>());
  maximum_ = std::max(maximum_, reader.read_fixed<double>());
  while (!reader.is_at_end()) {
    const auto hash = reader.read_fixed<uint64_t>();
    sample_.add_hash(hash, reader.read_varint());
  }
}

nlohmann::json ColumnProfile::convert_to_json() const {
  const DistinctSample::Entries entries = sample_.list_entries();
  uint64_t distinct_count = entries.size();
  if (entries.size() == DistinctSample::kCapacity) {
    const double estimate = (entries.size() - 1) / std::ldexp(entries.back().first, -64);
    distinct_count = std::max<double>(entries.size(), std::min<double>(estimate, number_count_ + text_count_));
  }
  return {{"number_count", number_count_},
          {"fraction_count", fraction_count_},
          {"text_count", text_count_},
          {"invalid_text_count", invalid_text_count_},
          {"minimum", format_number(minimum_)},
          {"maximum", format_number(maximum_)},
          {"distinct_count", distinct_count},
          {"appears_unique", std::ranges::all_of(entries, [](const auto& entry) { return entry.second == 1; })}};
}

}  // namespace exactsplit
