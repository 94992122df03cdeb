#include "jobs/checks/column_summary.h"

#include <algorithm>
#include <cmath>

#include "common/hash.h"
#include "input/cells/value_text.h"

namespace exactsplit {
namespace {

// Returns 0 for a whole number, and NaN for a missing or infinite one.
double get_fraction(double number) { return std::abs(number - std::trunc(number)); }

}  // namespace

Bytes ColumnSummary::encode_summary() {
  ByteWriter writer;
  writer.write_string(histogram.encode_histogram());
  for (const uint64_t count : {forms.integer_count, forms.fraction_count, forms.max_text_bytes})
    writer.write_varint(count);
  writer.write_fixed(forms.max_magnitude);
  for (const uint64_t row_count : bucket_row_counts) writer.write_varint(row_count);
  evaluated_sample.encode_sample(writer);
  holdout_sample.encode_sample(writer);
  text_sample.encode_sample(writer);
  if (fraction_histogram) writer.write_string(fraction_histogram->encode_histogram());
  return writer.take_bytes();
}

void ColumnSummary::add_encoded_summary(ByteView encoded) {
  ByteReader reader(encoded);
  histogram.add_encoded_histogram(reader.read_string());
  forms.integer_count += reader.read_varint();
  forms.fraction_count += reader.read_varint();
  forms.max_text_bytes = std::max(forms.max_text_bytes, reader.read_varint());
  forms.max_magnitude = std::max(forms.max_magnitude, reader.read_fixed<double>());
  for (uint64_t& row_count : bucket_row_counts) row_count += reader.read_varint();
  evaluated_sample.add_encoded_sample(reader);
  holdout_sample.add_encoded_sample(reader);
  text_sample.add_encoded_sample(reader);
  if (fraction_histogram) fraction_histogram->add_encoded_histogram(reader.read_string());
}

uint64_t ColumnSummarizer::count_key(CellKeyHistogram& histogram, CellKey key,
                                     std::span<const CodeCount> counts) const {
  uint64_t evaluated_row_count = 0;
  for (const auto [code, row_count] : counts) {
    if (code >= layout_.evaluated_code_count) continue;
    histogram.get_counters(key)[code] += row_count;
    evaluated_row_count += row_count;
  }
  return evaluated_row_count;
}

uint64_t ColumnSummarizer::get_max_value_hash() const {
  return std::max(summary_.evaluated_sample.get_max_value_hash(),
                  layout_.has_training_rows ? summary_.holdout_sample.get_max_value_hash() : 0);
}

void ColumnSummarizer::sample_value(uint64_t hash, std::span<const CodeCount> counts) {
  if (RepetitionSample::shift_hash(hash) > get_max_value_hash()) return;
  for (const auto [code, row_count] : counts) {
    const uint8_t row_class = code % layout_.class_count;
    if (code >= layout_.evaluated_code_count) {
      summary_.holdout_sample.add_rows(hash, row_class + RepetitionSample::kLinkedRowOffset, row_count);
      continue;
    }
    summary_.evaluated_sample.add_rows(hash, row_class, row_count);
    if (layout_.has_training_rows) summary_.holdout_sample.add_rows(hash, row_class, row_count);
  }
}

void ColumnSummarizer::describe_number(double number, uint64_t evaluated_row_count, std::span<const CodeCount> counts) {
  if (std::isnan(number)) return;
  CellForms& forms = summary_.forms;
  if (number != 0) (number == std::floor(number) ? forms.integer_count : forms.fraction_count) += evaluated_row_count;
  forms.max_magnitude = std::max(forms.max_magnitude, std::abs(number));
  if (const double fraction = get_fraction(number); fraction > 0 && summary_.fraction_histogram)
    count_key(*summary_.fraction_histogram, get_number_key(fraction), counts);
  const uint64_t hash = hash_number(number);
  summary_.bucket_row_counts[hash >> (64 - ScannedNumbers::kBucketBitCount)] += evaluated_row_count;
  if (std::abs(number) < kMinRoundedInteger) sample_value(hash, counts);
}

void ColumnSummarizer::add_number(double number, std::span<const CodeCount> counts) {
  if (cells_ == Cells::kAll)
    return describe_number(number, count_key(summary_.histogram, get_number_key(number), counts), counts);
  if (std::abs(number) >= kMinRoundedInteger) sample_value(hash_number(number), counts);
}

void ColumnSummarizer::add_text(std::string_view text, char decimal_separator, std::span<const CodeCount> counts) {
  const std::optional<double> number = parse_number(text, decimal_separator);
  const bool is_number = number && (!is_declared_text_ || text.empty());
  if (cells_ == Cells::kLargeNumbers) {
    if (is_number && std::abs(*number) >= kMinRoundedInteger) sample_value(compute_checksum(text), counts);
    return;
  }
  const uint64_t evaluated_row_count =
      count_key(summary_.histogram, number ? get_number_key(*number) : get_text_key(text), counts);
  if (is_number) return describe_number(*number, evaluated_row_count, counts);
  const uint64_t hash = compute_checksum(text);
  sample_value(hash, counts);
  if (evaluated_row_count == 0) return;
  summary_.forms.max_text_bytes = std::max<uint64_t>(summary_.forms.max_text_bytes, text.size());
  summary_.text_sample.add_text(hash, text);
}

void ColumnSummarizer::add_time(Timestamp time, std::span<const CodeCount> counts) {
  if (cells_ == Cells::kLargeNumbers) return;
  count_key(summary_.histogram, get_time_key(time), counts);
  sample_value(mix_bits(~static_cast<uint64_t>(time)), counts);
}

void ColumnSummarizer::add_numbers(NumericBatch numbers, std::span<const uint16_t> codes, uint16_t skipped_code) {
  if (cells_ == Cells::kLargeNumbers) return TallyConsumer::add_numbers(numbers, codes, skipped_code);
  if (!scanned_) scanned_ = std::make_unique_for_overwrite<ScannedNumbers>();
  ScannedNumbers& scanned = *scanned_;
  scan_numbers(numbers, codes, {layout_.evaluated_code_count, skipped_code, get_max_value_hash()}, scanned);
  summary_.forms.integer_count += scanned.integer_count;
  summary_.forms.fraction_count += scanned.fraction_count;
  summary_.forms.max_magnitude = std::max(summary_.forms.max_magnitude, scanned.max_magnitude);
  std::array<uint32_t, ScannedNumbers::kMissingBucket + 1> bucket_counts{};
  summary_.histogram.visit_counters({scanned.keys.data(), scanned.evaluated_count},
                                    [&](size_t row, uint64_t* counters) {
                                      ++counters[scanned.codes[row]];
                                      ++bucket_counts[scanned.buckets[row]];
                                    });
  std::ranges::transform(summary_.bucket_row_counts, bucket_counts, summary_.bucket_row_counts.begin(), std::plus());
  for (const uint16_t row : std::span(scanned.sampled_rows).first(scanned.sampled_count)) {
    const double number = std::visit([row](auto values) -> double { return values[row]; }, numbers);
    sample_value(hash_number(number), {{{codes[row], 1}}});
  }
  if (!summary_.fraction_histogram) return;
  summary_.fraction_histogram->visit_counters(
      {scanned.fraction_keys.data(), scanned.fraction_count},
      [&](size_t row, uint64_t* counters) { ++counters[scanned.fraction_codes[row]]; });
}

}  // namespace exactsplit
