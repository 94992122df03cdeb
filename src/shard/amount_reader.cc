#include "shard/amount_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <variant>

#include "common/canonical_json.h"
#include "input/dataset.h"
#include "model/job.h"
#include "model/row_rounding.h"
#include "model/sums.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// An absent column has cells of 1.
struct RowCells {
  double amount = 1;
  double weight = 1;
  double propensity = 1;
};

// No remedy removes only the invalid rows, unless their weight is 0: the treatment may affect which rows they are.
std::string describe_remedy(const Settings& settings, RowCells cells) {
  const SumSettings& sums = *settings.sums;
  if (std::isnan(cells.amount)) {
    return "write 0 in the rows without an amount, such as those of a declined offer, because removing them would "
           "bias the uplift";
  }
  if (const bool is_probability = cells.propensity > 0 && cells.propensity <= 1; !is_probability)
    return "write the probability with which the row got its treatment, above 0 and at most 1";
  if (std::isnan(cells.weight)) return "write the weight 1 in the rows that were not sampled";
  if (cells.weight == 0) {
    return fmt::format(
        "a row with the weight 0 stands for no rows, so filter the input to those in which {} is above 0",
        quote_text(sums.weight_column.value()));
  }
  if (cells.weight < 0 || std::isinf(cells.weight)) return "write a positive, finite weight";
  if (settings.has_weights() && !round_weight(cells.weight, cells.propensity)) {
    if (sums.weight_column) return describe_weight_scaling(settings);
    return fmt::format(
        "expected a propensity above 1/{}; filter the input by features to the customers for whom no treatment was "
        "that "
        "rare",
        kWeightLimit / kWeightScale);
  }
  return fmt::format(
      "expected |amount|{} below {:.4g}; correct the amount, or raise outcome.resolution",
      settings.has_weights() ? " x weight / propensity" : "",
      sums.resolution.value().get_d() * kWeightedAmountLimit / (settings.has_weights() ? kWeightScale : 1));
}

std::string describe_invalid_row(const Settings& settings, RowCells cells) {
  std::vector<std::string> descriptions;
  const auto describe_cell = [&](const std::optional<std::string>& name, double value) {
    if (!name) return;
    descriptions.push_back(
        fmt::format("{} is {}", quote_text(*name), std::isnan(value) ? "missing" : format_number(value)));
  };
  if (settings.has_outcome()) describe_cell(settings.label.column, cells.amount);
  describe_cell(settings.sums->weight_column, cells.weight);
  describe_cell(settings.sums->propensity_column, cells.propensity);
  return fmt::format("{}; {}", fmt::join(descriptions, ", "), describe_remedy(settings, cells));
}

}  // namespace

OptionalNumberColumn::OptionalNumberColumn(const JobContext& context, const std::optional<std::string>& name,
                                           RowRange rows, std::span<const uint8_t> classes)
    : values_(name ? rows.size() : 0) {
  if (!name) return;
  const auto copy_batch = [&](uint64_t offset, NumericBatch batch) {
    std::visit([&](auto values) { std::ranges::copy(values, values_.data() + offset); }, batch);
  };
  context.dataset->read_numbers(*name, rows, copy_batch, ignore_filtered_rows(classes));
}

std::string describe_weight_scaling(const Settings& settings) {
  const bool has_propensities = settings.sums->propensity_column.has_value();
  return fmt::format(
      "multiply or divide all weights by one constant, so that the least is at least {} and the greatest{} is below "
      "{}. "
      "That changes no mean, but sizes and a max_cost scale with it",
      kMinPreciseWeight, has_propensities ? " weight / propensity" : "", kWeightLimit / kWeightScale);
}

ChunkAmounts read_chunk_amounts(const JobContext& context, RowRange rows, std::span<const uint8_t> classes,
                                bool omits_propensities) {
  const Settings& settings = context.job->settings;
  const SumSettings& sums = *settings.sums;
  const OptionalNumberColumn amounts(context, sums.resolution ? std::optional(settings.label.column) : std::nullopt,
                                     rows, classes);
  const OptionalNumberColumn weights(context, sums.weight_column, rows, classes);
  const OptionalNumberColumn propensities(context, omits_propensities ? std::nullopt : sums.propensity_column, rows,
                                          classes);
  const AmountRounder rounder(sums.resolution.value_or(1));
  ChunkAmounts chunk{std::vector<int64_t>(sums.resolution ? rows.size() : 0),
                     std::vector<uint32_t>(settings.has_weights() ? rows.size() : 0)};
  for (size_t offset = 0; offset < rows.size(); ++offset) {
    if (classes[offset] == kFilteredRowClass) continue;
    const std::optional<int64_t> amount = chunk.amounts.empty() ? 1 : rounder.round_amount(amounts.get_value(offset));
    const std::optional<uint32_t> weight =
        chunk.weights.empty() ? 1 : round_weight(weights.get_value(offset), propensities.get_value(offset));
    if (amount && weight && Int128{std::abs(*amount)} * *weight < kWeightedAmountLimit) {
      if (!chunk.amounts.empty()) chunk.amounts[offset] = *amount;
      if (!chunk.weights.empty()) chunk.weights[offset] = *weight;
      continue;
    }
    chunk.invalid_offsets.push_back(offset);
    if (chunk.invalid.row_count++ == 0) {
      chunk.invalid.first_row = rows.begin + offset;
      chunk.invalid.first_cells = describe_invalid_row(
          settings, {amounts.get_value(offset), weights.get_value(offset), propensities.get_value(offset)});
    }
  }
  return chunk;
}

void throw_invalid_amounts(const JobContext& context, const InvalidAmounts& invalid) {
  const RowLocation location = context.dataset->locate_row(invalid.first_row);
  throw_invalid_input(
      "cannot validate the input: invalid amount, weight or propensity in {} rows, first in {} at row_index={}, where "
      "{}",
      invalid.row_count, location.uri, location.row_index, invalid.first_cells);
}

}  // namespace exactsplit
