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

// The cells of one column, or a constant if the job lacks it.
class NumberColumn {
 public:
  NumberColumn(const JobContext& context, const std::optional<std::string>& name, RowRange rows,
               std::span<const uint8_t> classes)
      : name_(name), values_(name ? rows.size() : 0) {
    if (!name) return;
    const auto copy_batch = [&](uint64_t offset, NumericBatch batch) {
      std::visit([&](auto values) { std::ranges::copy(values, values_.data() + offset); }, batch);
    };
    context.dataset->read_numbers(*name, rows, copy_batch, ignore_filtered_rows(classes));
  }

  [[nodiscard]] double get_value(size_t offset) const { return values_.empty() ? 1 : values_[offset]; }

  void describe_cell(size_t offset, std::vector<std::string>& descriptions) const {
    if (!name_) return;
    descriptions.push_back(fmt::format("{} is {}", quote_text(*name_),
                                       std::isnan(values_[offset]) ? "missing" : format_number(values_[offset])));
  }

 private:
  std::optional<std::string> name_;
  std::vector<double> values_;
};

}  // namespace

ChunkAmounts read_chunk_amounts(const JobContext& context, RowRange rows, std::span<const uint8_t> classes) {
  const Settings& settings = context.job->settings;
  const SumSettings& sums = *settings.sums;
  const NumberColumn amounts(context, sums.resolution ? std::optional(settings.label.column) : std::nullopt, rows,
                             classes);
  const NumberColumn weights(context, sums.weight_column, rows, classes);
  const NumberColumn propensities(context, sums.propensity_column, rows, classes);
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
    } else if (chunk.invalid.row_count++ == 0) {
      std::vector<std::string> descriptions;
      for (const NumberColumn* column : {&amounts, &weights, &propensities})
        column->describe_cell(offset, descriptions);
      chunk.invalid.first_row = rows.begin + offset;
      chunk.invalid.first_cells = fmt::to_string(fmt::join(descriptions, ", "));
    }
  }
  return chunk;
}

void throw_invalid_amounts(const JobContext& context, const InvalidAmounts& invalid) {
  const Settings& settings = context.job->settings;
  std::vector<std::string> limits = {"no missing cell"};
  if (settings.sums->propensity_column) limits.emplace_back("a propensity above 0 and at most 1");
  if (settings.has_weights()) limits.emplace_back("weight / propensity between 1/512 and 65536");
  if (settings.has_outcome()) {
    limits.push_back(fmt::format(
        "|amount|{} below {:.4g}, which grows with outcome.resolution",
        settings.has_weights() ? " x weight / propensity" : "",
        settings.sums->resolution->get_d() * kWeightedAmountLimit / (settings.has_weights() ? kWeightScale : 1)));
  }
  const RowLocation location = context.dataset->locate_row(invalid.first_row);
  throw_invalid_input(
      "cannot validate the input: invalid amount, weight or propensity in {} rows, first in {} at row_index={}, where "
      "{}; expected {}; correct the rows, or exclude them with input.filter",
      invalid.row_count, location.uri, location.row_index, invalid.first_cells, fmt::join(limits, ", "));
}

}  // namespace exactsplit
