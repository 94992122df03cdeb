#include "jobs/inspect/column_profile.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/cells/formatted_number.h"
#include "input/cells/value_text.h"
#include "model/json_field.h"
#include "model/text.h"

namespace exactsplit {

inline void ColumnProfile::add_hash(uint64_t hash, uint64_t row_offset) {
  sample_.add_hash(hash, 1);
  repetition_sample_.add_row(hash, row_classes_.empty() ? 0 : row_classes_[row_offset]);
}

template <typename Number>
void ColumnProfile::add_numbers(std::span<const Number> numbers, bool are_timestamps) {
  for (size_t index = 0; index < numbers.size(); ++index) {
    const double number = numbers[index];
    if (std::isnan(number)) continue;
    ++number_count_;
    if (number < minimum_) [[unlikely]]
      minimum_ = number;
    if (number > maximum_) [[unlikely]]
      maximum_ = number;
    if (std::abs(number) <= kMaxJsonInteger) {
      // Without SSE4.1, std::trunc is a function call.
      fraction_count_ += static_cast<double>(static_cast<int64_t>(number)) != number;
    } else if (std::isfinite(number) && !are_timestamps) {
      is_large_integer_.resize(row_count_ + index);
      is_large_integer_.push_back(true);
      continue;
    }
    // Without the complement, 0 would have the hash 0 and be in every sample.
    add_hash(mix_bits(~std::bit_cast<uint64_t>(number)), row_count_ + index);
  }
}

template <typename Visitor>
void ColumnProfile::visit_sampled_rows(size_t batch_size, Visitor visit) {
  while (!sampled_rows_.empty() && sampled_rows_.front().offset < row_count_ + batch_size) {
    visit(sampled_rows_.front(), sampled_rows_.front().offset - row_count_);
    sampled_rows_ = sampled_rows_.subspan(1);
  }
  row_count_ += batch_size;
}

void ColumnProfile::append_numbers(NumericBatch values) { append_batch(values, /*are_timestamps=*/false); }

void ColumnProfile::append_batch(NumericBatch values, bool are_timestamps) {
  const auto add_batch = [this, are_timestamps](auto numbers) {
    add_numbers(numbers, are_timestamps);
    visit_sampled_rows(numbers.size(),
                       [&](SampledRow row, size_t index) { label_sample_.add_number(row, numbers[index]); });
  };
  std::visit(add_batch, values);
}

void ColumnProfile::append_timestamps(std::span<const std::optional<Timestamp>> values) {
  std::vector<double> numbers(values.size());
  std::ranges::transform(values, numbers.begin(),
                         [](const std::optional<Timestamp>& time) { return time ? static_cast<double>(*time) : NAN; });
  append_batch(std::span<const double>(numbers), /*are_timestamps=*/true);
}

void ColumnProfile::add_example(uint64_t hash, std::string_view text) {
  constexpr size_t kMaxExampleBytes = 80;
  if (text_examples_.size() == kMaxExampleCount && hash >= text_examples_.rbegin()->first) return;
  text = text.substr(0, kMaxExampleBytes);
  while (!is_valid_utf8(text)) text.remove_suffix(1);
  text_examples_.try_emplace(hash, text);
  if (text_examples_.size() > kMaxExampleCount) text_examples_.erase(std::prev(text_examples_.end()));
}

ColumnProfile::ParsedText ColumnProfile::parse_text(std::string_view text) {
  const ParsedText parsed{parse_number(text, decimal_separator_), compute_checksum(text), !is_valid_utf8(text)};
  zero_padded_count_ += is_zero_padded_integer(text);
  if (!parsed.number && !parsed.is_invalid_utf8) add_example(parsed.hash, text);
  return parsed;
}

void ColumnProfile::set_dictionary(std::span<const std::string_view> texts, char decimal_separator) {
  dictionary_ = texts;
  decimal_separator_ = decimal_separator;
  parsed_dictionary_.assign(texts.size(), std::nullopt);
}

void ColumnProfile::append_indices(std::span<const uint32_t> indices) {
  for (const uint32_t index : indices) {
    std::optional<ParsedText>& parsed = parsed_dictionary_[index];
    if (!parsed) parsed = parse_text(trim_text(dictionary_[index]));
    if (parsed->number) {
      add_numbers(std::span<const double>(&*parsed->number, 1));
    } else {
      ++text_count_;
      invalid_text_count_ += parsed->is_invalid_utf8;
      add_hash(parsed->hash, row_count_);
    }
    visit_sampled_rows(1, [&](SampledRow row, size_t /*index*/) {
      parsed->number ? label_sample_.add_number(row, *parsed->number) : label_sample_.add_text(row, parsed->hash);
    });
  }
}

std::optional<LargeIntegerSink> ColumnProfile::create_large_integer_sink() {
  if (is_large_integer_.empty()) return std::nullopt;
  return LargeIntegerSink(is_large_integer_, [this](uint64_t row_offset, uint64_t hash, bool may_be_rounded) {
    rounded_count_ += may_be_rounded;
    add_hash(hash, row_offset);
  });
}

Bytes ColumnProfile::encode_profile() const {
  ByteWriter writer;
  for (const uint64_t count :
       {number_count_, fraction_count_, text_count_, invalid_text_count_, zero_padded_count_, rounded_count_})
    writer.write_varint(count);
  writer.write_fixed(minimum_);
  writer.write_fixed(maximum_);
  label_sample_.encode_sample(writer);
  writer.write_varint(text_examples_.size());
  for (const auto& [hash, text] : text_examples_) {
    writer.write_fixed(hash);
    writer.write_string(text);
  }
  sample_.encode_sample(writer);
  repetition_sample_.encode_sample(writer);
  return writer.take_bytes();
}

void ColumnProfile::add_encoded_profile(ByteView encoded) {
  ByteReader reader(encoded);
  for (uint64_t* count :
       {&number_count_, &fraction_count_, &text_count_, &invalid_text_count_, &zero_padded_count_, &rounded_count_})
    *count += reader.read_varint();
  minimum_ = std::min(minimum_, reader.read_fixed<double>());
  maximum_ = std::max(maximum_, reader.read_fixed<double>());
  label_sample_.add_encoded_sample(reader);
  for (uint64_t remaining_count = reader.read_varint(); remaining_count > 0; --remaining_count) {
    const auto hash = reader.read_fixed<uint64_t>();
    add_example(hash, reader.read_string());
  }
  sample_.add_encoded_sample(reader);
  repetition_sample_.add_encoded_sample(reader);
}

nlohmann::json ColumnProfile::convert_to_json() const {
  const DistinctSample::Entries entries = sample_.list_entries();
  uint64_t distinct_count = entries.size();
  if (entries.size() == kDistinctSampleCapacity) {
    const double estimate = (entries.size() - 1) / std::ldexp(entries.back().first, -64);
    distinct_count = std::max<double>(entries.size(), std::min<double>(estimate, number_count_ + text_count_));
  }
  uint64_t sampled_row_count = 0;
  for (const auto& [hash, row_count] : entries) sampled_row_count += row_count;
  const auto examples = std::views::values(text_examples_);
  return {{"number_count", number_count_},
          {"fraction_count", fraction_count_},
          {"text_count", text_count_},
          {"invalid_text_count", invalid_text_count_},
          {"text_examples", std::multiset<std::string>(examples.begin(), examples.end())},
          {"has_leading_zeros", zero_padded_count_ > 0},
          {"may_be_rounded", rounded_count_ > 0},
          {"label_accuracy_percent", std::lround(100 * label_sample_.estimate_label_accuracy().value_or(0))},
          {"minimum", format_number(minimum_)},
          {"maximum", format_number(maximum_)},
          {"distinct_count", distinct_count},
          {"repetition", repetition_sample_.compute_statistics()},
          {"appears_unique", sampled_row_count == entries.size()},
          {"appears_nearly_unique", sampled_row_count <= kMaxRowsPerIdentifier * entries.size()}};
}

}  // namespace exactsplit
