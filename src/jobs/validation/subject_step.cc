#include "jobs/validation/subject_step.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "jobs/policy/row_chunks.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

constexpr size_t kMissingCounterIndex = kSubjectCounterCount;
constexpr uint32_t kDesignEffectDenominator = 10;

// The hash is part of the specification: 64-bit FNV-1a, and then mix_bits.
uint32_t compute_counter_index(std::string_view subject) {
  if (subject.empty()) return kMissingCounterIndex;
  uint64_t hash = 0xCBF29CE484222325;
  for (const char byte : subject) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001B3;
  return mix_bits(hash) % kSubjectCounterCount;
}

Counters count_subjects(const JobContext& context, RowRange shard) {
  const std::string& column_name = context.job->settings.treatment.subject_column.value();
  const auto shard_classes = get_row_classes(context, shard);
  const auto count_chunk = [&](RowRange rows, Counters& counters) {
    const auto classes = std::span(*shard_classes).subspan(rows.begin - shard.begin, rows.size());
    const std::vector<uint32_t> counter_indices = list_subject_counters(context, rows, classes);
    for (size_t row = 0; row < classes.size(); ++row) {
      if (classes[row] != kFilteredRowClass) ++counters[counter_indices[row]];
    }
  };
  return sum_chunk_counters(context, shard, {&column_name, 1}, kMissingCounterIndex + 1, count_chunk);
}

}  // namespace

std::vector<uint32_t> list_subject_counters(const JobContext& context, RowRange rows,
                                            std::span<const uint8_t> classes) {
  const std::string& column_name = context.job->settings.treatment.subject_column.value();
  TextColumn column = context.dataset->read_texts(column_name, rows, ignore_filtered_rows(classes));
  std::vector<uint32_t> counter_indices(column.texts.size());
  std::ranges::transform(column.texts, counter_indices.begin(), compute_counter_index);
  for (uint32_t& code : column.codes) code = counter_indices[code];
  return std::move(column.codes);
}

Rational estimate_design_effect(std::span<const uint64_t> counters) {
  mpz_class row_count = 0;
  mpz_class square_sum = 0;
  for (size_t index = 0; index < counters.size(); index += 2) {
    const mpz_class difference = mpz_class(counters[index]) - counters[index + 1];
    square_sum += difference * difference;
    row_count += counters[index] + counters[index + 1];
  }
  if (row_count == 0) return 1;
  const mpz_class numerator = (2 * kDesignEffectDenominator * square_sum + row_count) / (2 * row_count);
  return std::max<Rational>(Rational(numerator) / kDesignEffectDenominator, 1);
}

std::unique_ptr<Step> create_subject_step(const JobContext& context, double progress) {
  const std::optional<std::string>& column_name = context.job->settings.treatment.subject_column;
  if (!column_name) return nullptr;
  // The job of an evaluation has no counting_digest, so the description also names the counted rows.
  const Bytes description =
      compute_row_class_digest(context) + context.dataset->encode_column_rules(*column_name, /*has_categories=*/true);
  return create_cached_step(std::make_unique<CounterStep>("subjects", ProgressRange{progress, progress},
                                                          std::bind_front(count_subjects, std::cref(context))),
                            context, description);
}

Rational read_subject_decision(const JobContext& context, const ResultEntries& decision) {
  const std::string column = quote_text(context.job->settings.treatment.subject_column.value());
  const Counters counters = CounterStep::read_decision(decision);
  if (counters.at(kMissingCounterIndex) > 0) {
    throw_invalid_input(
        "cannot validate the input: subject column {} is missing in {} rows; give each of them an identifier, or "
        "exclude them with a filter",
        column, counters[kMissingCounterIndex]);
  }
  Rational design_effect = estimate_design_effect(std::span(counters).first(kSubjectCounterCount));
  if (design_effect > kMaxDesignEffect) {
    throw_invalid_input(
        "cannot validate the input: subject column {} has about {:.0f} rows for each value, expected at most {}; name "
        "the column that identifies a customer or another unit",
        column, design_effect.get_d(), kMaxDesignEffect);
  }
  return design_effect;
}

}  // namespace exactsplit
