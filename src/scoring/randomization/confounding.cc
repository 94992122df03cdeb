#include "scoring/randomization/confounding.h"

#include <algorithm>
#include <functional>
#include <string>

#include "common/canonical_json.h"
#include "common/error.h"
#include "scoring/randomization/balance.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

constexpr size_t kMinGroupedEdgeCount = 256;
constexpr size_t kQuantileGroupCount = 16;

template <typename Count>
std::vector<ClassCounts> sum_groups(ColumnKind kind, HistogramView<const Count> histogram) {
  std::vector<ClassCounts> groups;
  ClassCounts counts(histogram.shape.class_count);
  size_t begin = 0;
  for (const size_t end : list_group_ends(kind, histogram.shape.bin_count)) {
    for (uint32_t class_index = 0; class_index < counts.size(); ++class_index) {
      const Count* cells = histogram.get_class_counts(class_index).data();
      counts[class_index] = std::accumulate(cells + begin, cells + end, uint64_t{0});
    }
    if (count_rows(counts) > 0) groups.push_back(counts);
    begin = end;
  }
  return groups;
}

// Sums in pairs, because the denominator grows with each term. `groups` is not empty.
template <typename Group>
Rational sum_terms(std::span<const Group> groups, const auto& compute_term) {
  std::vector<Rational> sums(groups.size());
  std::ranges::transform(groups, sums.begin(), compute_term);
  for (size_t distance = 1; distance < sums.size(); distance *= 2) {
    for (size_t index = 0; index + distance < sums.size(); index += 2 * distance) sums[index] += sums[index + distance];
  }
  return sums.front();
}

// Returns an upper bound on the sum of compute_imbalance over `groups` (docs/scoring-filter.md).
double bound_imbalance(CountSpan totals, std::span<const CountSpan> groups) {
  const auto row_count = static_cast<double>(count_rows(totals));
  double imbalance = 0;
  for (const CountSpan counts : groups) {
    const double fraction = static_cast<double>(count_rows(counts)) / row_count;
    for (uint32_t treatment = 0; treatment < count_treatments(totals); ++treatment) {
      const auto observed = static_cast<double>(count_treatment_rows(counts, treatment));
      const double expected = fraction * static_cast<double>(count_treatment_rows(totals, treatment));
      if (expected > 0) imbalance += (observed - expected) * (observed - expected) / std::max(observed, expected);
    }
  }
  return imbalance * (1 + 0x1p-20) + row_count * 0x1p-48;
}

TreatmentSums pool_treatments(SumSpan sums) {
  TreatmentSums pooled;
  for (const TreatmentSums& treatment_sums : sums) pooled += treatment_sums;
  return pooled;
}

Rational compute_mean(Int128 sum, Int128 weight) {
  return Rational(convert_to_integer(sum)) / convert_to_integer(weight);
}

Rational compute_variance(const TreatmentSums& sums) {
  const Rational mean = compute_mean(sums.amount, sums.weight);
  return compute_mean(sums.squared_amount, sums.squared_weight) -
         2 * mean * compute_mean(sums.cross_product, sums.squared_weight) + mean * mean;
}

struct ConfoundingEntry {
  std::string_view column_name;
  Rational excess;
  RangeAdvice advice;
};

ConfoundingEntry decode_entry(ByteView bytes) {
  ByteReader reader(bytes);
  ConfoundingEntry entry{.column_name = reader.read_string()};
  if (entry.excess.set_str(std::string(reader.read_string()), 16) != 0 || entry.excess.get_den() <= 0) {
    throw_internal("cannot decode confounding entry: the excess is not a fraction");
  }
  entry.advice = {reader.read_varint() != 0, std::string(reader.read_string())};
  return entry;
}

}  // namespace

std::vector<uint32_t> list_group_ends(ColumnKind kind, uint32_t bin_count) {
  const size_t edge_count = bin_count - 2;
  const bool is_grouped = kind == ColumnKind::kNumeric && edge_count >= kMinGroupedEdgeCount;
  std::vector<uint32_t> ends;
  for (size_t group = 0; ends.empty() || ends.back() < bin_count; ++group)
    ends.push_back(std::min<size_t>(bin_count, 1 + (is_grouped ? group * edge_count / kQuantileGroupCount : group)));
  return ends;
}

std::vector<ClassCounts> group_bins(ColumnKind kind, HistogramView<const uint32_t> histogram) {
  return sum_groups(kind, histogram);
}

std::vector<ClassCounts> group_bins(ColumnKind kind, HistogramView<const uint64_t> histogram) {
  return sum_groups(kind, histogram);
}

bool has_biased_uplift(std::span<const Totals> groups, const Rational& design_effect, bool has_amounts) {
  Totals totals = groups.front();
  for (const Totals& group : groups.subspan(1)) totals = add_totals(totals, group);
  Rational variance = compute_variance(pool_treatments(totals.sums));
  if (has_amounts) {
    std::vector<Rational> variances;
    variances.reserve(groups.size());
    for (const Totals& group : groups) variances.push_back(compute_variance(pool_treatments(group.sums)));
    const auto median = variances.begin() + (std::ssize(variances) - 1) / 2;
    std::nth_element(variances.begin(), median, variances.end());
    variance = std::min(variance, *median);
  }
  variance *= design_effect;
  const auto compute_mean_variance = [&](uint32_t treatment) -> Rational {
    const TreatmentSums& sums = totals.sums[treatment];
    return variance * compute_mean(sums.squared_weight, sums.weight) / convert_to_integer(sums.weight);
  };
  // Returns the mean that `treatment` would have if each group's mean were the same for all treatments.
  const auto predict_mean = [&](uint32_t treatment) -> Rational {
    const auto predict_sum = [&](const Totals& group) -> Rational {
      const TreatmentSums sums = pool_treatments(group.sums);
      return compute_mean(sums.amount, sums.weight) * convert_to_integer(group.sums[treatment].weight);
    };
    return sum_terms(groups, predict_sum) / convert_to_integer(totals.sums[treatment].weight);
  };
  const Rational control_mean = predict_mean(0);
  for (uint32_t treatment = 1; treatment < count_treatments(totals.counts); ++treatment) {
    if (totals.sums[treatment].weight == 0) continue;
    const Rational bias = predict_mean(treatment) - control_mean;
    if (bias * bias > compute_mean_variance(treatment) + compute_mean_variance(0)) return true;
  }
  return false;
}

std::optional<Rational> compute_confounding_excess(std::span<const ClassCounts> groups, const Rational& design_effect,
                                                   const OutcomeLevels& levels) {
  const bool has_class_counts = levels.get_level_count() == kLabelCount;
  std::vector<ClassCounts> converted_groups(has_class_counts ? 0 : groups.size());
  for (size_t index = 0; index < converted_groups.size(); ++index)
    converted_groups[index] = levels.convert_to_classes(groups[index]);
  std::vector<CountSpan> nonempty_groups;
  ClassCounts totals;
  for (const ClassCounts& counts : has_class_counts ? groups : converted_groups) {
    if (count_rows(counts) == 0) continue;
    nonempty_groups.emplace_back(counts);
    totals.resize(counts.size());
    std::ranges::transform(totals, counts, totals.begin(), std::plus());
  }
  if (totals.empty() || count_treatment_rows(totals, 0) == 0) return std::nullopt;
  uint64_t limit = 60;
  for (uint32_t treatment = 1; treatment < count_treatments(totals); ++treatment) {
    if (count_treatment_rows(totals, treatment) > 0) limit += 2 * (nonempty_groups.size() - 1);
  }
  const Rational widened_limit = design_effect * limit;
  if (bound_imbalance(totals, nonempty_groups) <= widened_limit.get_d()) return std::nullopt;
  std::vector<Totals> summed_groups;
  for (const ClassCounts& counts : groups) {
    if (count_rows(counts) > 0) summed_groups.push_back(levels.convert_to_totals(counts));
  }
  if (!has_biased_uplift(summed_groups, design_effect)) return std::nullopt;
  Rational excess =
      sum_terms<CountSpan>(nonempty_groups, std::bind_front(compute_imbalance, CountSpan(totals))) - widened_limit;
  if (excess <= 0) return std::nullopt;
  return excess;
}

std::optional<Bytes> create_confounding_entry(std::string_view column_name, std::span<const ClassCounts> groups,
                                              const Rational& design_effect) {
  const std::optional<Rational> excess = compute_confounding_excess(groups, design_effect);
  return excess ? std::optional(encode_confounding_entry(column_name, *excess)) : std::nullopt;
}

std::string_view get_confounding_column(ByteView entry) { return decode_entry(entry).column_name; }

Bytes encode_confounding_entry(std::string_view column_name, const Rational& excess, const RangeAdvice& advice) {
  ByteWriter writer;
  writer.write_string(column_name);
  writer.write_string(excess.get_str(16));
  writer.write_varint(advice.has_times ? 1 : 0);
  writer.write_string(advice.range);
  return writer.take_bytes();
}

void merge_confounding_entry(ByteView entry, Bytes& merged) {
  const ConfoundingEntry candidate = decode_entry(entry);
  const ConfoundingEntry incumbent = decode_entry(merged);
  const int order = cmp(candidate.excess, incumbent.excess);
  if (order > 0 || (order == 0 && candidate.column_name < incumbent.column_name)) merged = entry;
}

void throw_confounding_error(ByteView entry, std::string_view option, const std::optional<std::string>& stratum) {
  const ConfoundingEntry decoded = decode_entry(entry);
  throw_invalid_input(
      "cannot estimate uplift{}: treatment assignment depends on column {}, which also predicts the label, so it "
      "confounds the treatment; {} ({} skips this check)",
      format_stratum_suffix(stratum), quote_text(decoded.column_name),
      format_randomization_advice(stratum.has_value(), decoded.advice), option);
}

}  // namespace exactsplit
