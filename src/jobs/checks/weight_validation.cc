#include "jobs/checks/weight_validation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>
#include <variant>

#include "common/canonical_json.h"
#include "filter/filter_condition.h"
#include "input/dataset.h"
#include "jobs/checks/weight_counters.h"
#include "jobs/policy/row_chunks.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "model/policy.h"
#include "model/row_rounding.h"
#include "scoring/class_counts.h"
#include "scoring/sum_estimates.h"
#include "scoring/sums/propensity_calibration.h"
#include "shard/amount_reader.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

constexpr double kMaxFloat32Error = 0x1p-16;  // Of a percentage.

// The counters of one stratum and treatment: a row count, and the weight counters of w, of k and of w - k.
enum CellCounter : uint8_t {
  kCertainRowCount,
  kWeightCounters,
  kSamplingWeightCounters = kWeightCounters + kWeightCounterCount,
  kDifferenceCounters = kSamplingWeightCounters + kWeightCounterCount,
  kCellCounterCount = kDifferenceCounters + kWeightCounterCount,
};

// The first counters are row counts. With propensities, the cells and then the histograms follow: one for each
// treatment, and one of the logged rows that only the conditions on the treatment removed.
enum RowCounter : uint8_t { kImpreciseRowCount, kTwoDecimalRowCount, kLongerRowCount, kRowCounterCount };

struct CounterLayout {
  size_t stratum_count = 0;
  size_t treatment_count = 0;

  [[nodiscard]] size_t get_cell_index(size_t stratum, size_t treatment) const {
    return kRowCounterCount + (stratum * treatment_count + treatment) * kCellCounterCount;
  }
  [[nodiscard]] size_t get_bin_index(size_t treatment, size_t bin) const {
    return get_cell_index(stratum_count, 0) + (treatment * (kPropensityBinCount + 1) + bin) * kWeightCounterCount;
  }
};

size_t compute_bin(double propensity) { return static_cast<size_t>(std::ceil(propensity * kPropensityBinCount)); }

bool has_treatment_filter(const Settings& settings) {
  return std::ranges::count(settings.filter, settings.treatment.column, &FilterCondition::column) > 0;
}

struct WeightSummary {
  // The least imprecise weight, and its first row in the inventory's numbering.
  std::pair<double, uint64_t> least_weight = {HUGE_VAL, 0};
  Counters counters;

  [[nodiscard]] Bytes encode_summary() const {
    ByteWriter writer;
    writer.write_fixed(least_weight.first);
    writer.write_varint(least_weight.second);
    return writer.take_bytes() + encode_counters(counters);
  }
};

WeightSummary merge_summaries(std::span<const ByteView> partials) {
  WeightSummary summary;
  std::vector<ByteView> counters;
  for (ByteReader reader : std::vector<ByteReader>(partials.begin(), partials.end())) {
    summary.least_weight = std::min(summary.least_weight, {reader.read_fixed<double>(), reader.read_varint()});
    counters.push_back(reader.get_remaining());
  }
  summary.counters = sum_encoded_counters(counters);
  return summary;
}

class WeightStep final : public SummaryStep {
 public:
  WeightStep(const JobContext& context, std::vector<std::optional<std::string>> strata, double progress)
      : SummaryStep("validate", {progress, progress}),
        context_(context),
        settings_(context.job->settings),
        strata_(std::move(strata)),
        layout_{strata_.size(), settings_.get_treatment_count()} {}

  Bytes compute_partial(const TileTask& /*task*/, RowRange shard) override {
    const SumSettings& sums = *settings_.sums;
    std::vector<std::string> names;
    for (const auto& name : {sums.weight_column, sums.propensity_column, get_strata_column()}) {
      if (name) names.push_back(*name);
    }
    const auto classes = get_row_classes(context_, shard);
    WeightSummary summary;
    std::mutex mutex;
    const auto count_chunk = [&](RowRange rows, Counters& counters) {
      const auto chunk_classes = std::span(*classes).subspan(rows.begin - shard.begin, rows.size());
      const auto least_weight = count_weights(rows, chunk_classes, counters);
      if (sums.propensity_column && has_treatment_filter(settings_)) count_removed_rows(rows, chunk_classes, counters);
      const std::scoped_lock lock(mutex);
      summary.least_weight = std::min(summary.least_weight, least_weight);
    };
    const size_t counter_count =
        sums.propensity_column ? layout_.get_bin_index(layout_.treatment_count + 1, 0) : kRowCounterCount;
    summary.counters = sum_chunk_counters(context_, shard, names, counter_count, count_chunk);
    return summary.encode_summary();
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return merge_summaries(partials).encode_summary();
  }

 private:
  [[nodiscard]] std::optional<std::string> get_strata_column() const {
    return settings_.sums->propensity_column ? settings_.treatment.strata : std::nullopt;
  }

  // Returns each row's index in strata_, or its size for another stratum. Is empty if strata are not counted.
  [[nodiscard]] std::vector<uint32_t> read_strata(RowRange rows, std::span<const uint8_t> classes) const {
    const std::optional<std::string> name = get_strata_column();
    if (!name) return {};
    TextColumn column = context_.dataset->read_texts(*name, rows, ignore_filtered_rows(classes));
    std::vector<uint32_t> indices;
    indices.reserve(column.texts.size());
    for (const std::string& text : column.texts) indices.push_back(std::ranges::find(strata_, text) - strata_.begin());
    for (uint32_t& code : column.codes) code = indices[code];
    return std::move(column.codes);
  }

  // Returns WeightSummary::least_weight of the chunk.
  std::pair<double, uint64_t> count_weights(RowRange rows, std::span<const uint8_t> classes, Counters& counters) const {
    const SumSettings& sums = *settings_.sums;
    const OptionalNumberColumn weights(context_, sums.weight_column, rows, classes);
    const OptionalNumberColumn propensities(context_, sums.propensity_column, rows, classes);
    const std::vector<uint32_t> strata = read_strata(rows, classes);
    std::pair<double, uint64_t> least_weight = WeightSummary().least_weight;
    for (size_t offset = 0; offset < classes.size(); ++offset) {
      if (classes[offset] == kFilteredRowClass) continue;
      const double weight = weights.get_value(offset);
      const double propensity = propensities.get_value(offset);
      if (!is_weight_precise(weight, 1) || !is_weight_precise(weight, propensity)) {
        ++counters[kImpreciseRowCount];
        least_weight = std::min(least_weight, {weight, rows.begin + offset});
      }
      const size_t stratum = strata.empty() ? 0 : strata[offset];
      if (!sums.propensity_column || stratum == strata_.size()) continue;
      const uint32_t treatment = get_class_treatment(classes[offset]);
      const uint32_t sampling_weight = sums.weight_column ? round_weight(weight, 1).value_or(0) : kWeightScale;
      uint64_t* cell = &counters[layout_.get_cell_index(stratum, treatment)];
      cell[kCertainRowCount] += propensity == 1 ? 1 : 0;
      const uint32_t rounded_weight = round_weight(weight, propensity).value_or(sampling_weight);
      add_weight_counters(rounded_weight, cell + kWeightCounters);
      add_weight_counters(sampling_weight, cell + kSamplingWeightCounters);
      add_weight_counters(rounded_weight - sampling_weight, cell + kDifferenceCounters);
      const double percentage = 100 * propensity;
      ++counters[std::abs(percentage - std::round(percentage)) < kMaxFloat32Error ? kTwoDecimalRowCount
                                                                                  : kLongerRowCount];
      add_weight_counters(sampling_weight, &counters.at(layout_.get_bin_index(treatment, compute_bin(propensity))));
    }
    return least_weight;
  }

  // Reads the cells of filtered rows too, which are NaN if they are invalid. An absent column has ones.
  [[nodiscard]] std::vector<double> read_unfiltered_numbers(const std::optional<std::string>& name, RowRange rows,
                                                            std::span<const uint8_t> classes) const {
    std::vector<double> numbers(rows.size(), 1);
    const auto copy_batch = [&](uint64_t offset, NumericBatch batch) {
      std::visit([&](auto values) { std::ranges::copy(values, numbers.data() + offset); }, batch);
    };
    if (name)
      context_.dataset->read_numbers(*name, rows, copy_batch,
                                     FilteredRows{.classes = classes, .skips_row_groups = false});
    return numbers;
  }

  // A removed row without a valid weight and a propensity below 1 was not randomized, and is not counted.
  void count_removed_rows(RowRange rows, std::span<const uint8_t> classes, Counters& counters) const {
    if (std::ranges::count(classes, kFilteredRowClass) == 0) return;
    std::vector<uint8_t> other_classes(rows.size());
    for (const FilterCondition& condition : settings_.filter) {
      FilterPass pass(other_classes, /*is_final=*/false);
      if (condition.column != settings_.treatment.column) apply_condition(*context_.dataset, condition, rows, pass);
    }
    if (std::ranges::count(other_classes, kFilteredRowClass) == std::ranges::count(classes, kFilteredRowClass)) return;
    const std::vector<double> weights = read_unfiltered_numbers(settings_.sums->weight_column, rows, classes);
    const std::vector<double> propensities = read_unfiltered_numbers(settings_.sums->propensity_column, rows, classes);
    for (size_t offset = 0; offset < classes.size(); ++offset) {
      const double propensity = propensities[offset];
      if (classes[offset] != kFilteredRowClass || other_classes[offset] == kFilteredRowClass) continue;
      const std::optional<uint32_t> weight = round_weight(weights[offset], 1);
      if (weight && propensity > 0 && propensity < 1)
        add_weight_counters(*weight,
                            &counters.at(layout_.get_bin_index(layout_.treatment_count, compute_bin(propensity))));
    }
  }

  const JobContext& context_;
  const Settings& settings_;
  std::vector<std::optional<std::string>> strata_;
  CounterLayout layout_;
};

// The counters of the treatments that have rows in one stratum.
using StratumCells = std::vector<const uint64_t*>;

StratumCells list_cells(CountSpan stratum) {
  StratumCells cells;
  for (size_t index = 0; index < stratum.size(); index += kCellCounterCount) {
    if (stratum[index + kWeightCounters] > 0) cells.push_back(&stratum[index]);
  }
  return cells;
}

// Returns 1 if the treatment of `own_cell` stands for significantly more rows than `cells` and `removed` have, -1 if it
// stands for significantly fewer, and else 0.
int compare_total_weights(const StratumCells& cells, const uint64_t* own_cell, const TreatmentSums& removed,
                          const Rational& design_effect) {
  constexpr int kMinSquaredZScore = 16;
  Int128 excess = -removed.weight;
  Int128 variance = removed.squared_weight;
  for (const uint64_t* cell : cells) {
    const bool is_own = cell == own_cell;
    const TreatmentSums sums = read_weight_sums(cell + (is_own ? kDifferenceCounters : kSamplingWeightCounters));
    excess += is_own ? sums.weight : -sums.weight;
    variance += sums.squared_weight;
  }
  // Rounding changes it by less than 1 for each row.
  const Int128 distance = std::max(excess, -excess) - own_cell[kWeightCounters];
  if (distance <= 0 ||
      convert_to_integer(distance * distance) <= kMinSquaredZScore * design_effect * convert_to_integer(variance))
    return 0;
  return excess > 0 ? 1 : -1;
}

// Returns whether the treatment with the least A stands for more rows than there are, as after a logged treatment was
// removed. P(offer) in the control's rows has no such effect: if it inflates the control's W, the offer has that A.
bool lacks_logged_treatment(const StratumCells& cells, const TreatmentSums& removed, const Rational& design_effect) {
  if (cells.empty()) return false;
  const uint64_t* precise_cell = std::ranges::min(
      cells, {}, [](const uint64_t* cell) { return read_weight_sums(cell + kWeightCounters).squared_weight; });
  return compare_total_weights(cells, precise_cell, removed, design_effect) > 0;
}

CalibrationInput read_calibration_input(const CounterLayout& layout, const Counters& counters) {
  // By chance, a tenth of the cells with three decimals have two.
  CalibrationInput input{.histograms = std::vector<PropensityHistogram>(layout.treatment_count + 1),
                         .has_two_decimals = 3 * counters[kTwoDecimalRowCount] > counters[kLongerRowCount]};
  for (size_t treatment = 0; treatment < input.histograms.size(); ++treatment) {
    for (size_t bin = 0; bin <= kPropensityBinCount; ++bin)
      input.histograms[treatment].push_back(read_weight_sums(&counters.at(layout.get_bin_index(treatment, bin))));
  }
  input.removed = std::move(input.histograms.back());
  input.histograms.pop_back();
  return input;
}

// Returns the sums of input.removed. Clears it first if no treatment stands for so many rows, since those rows then
// were not part of the randomization.
TreatmentSums reconcile_removed_rows(const StratumCells& cells, const Rational& design_effect,
                                     CalibrationInput& input) {
  TreatmentSums removed;
  for (const TreatmentSums& bin : input.removed) removed += bin;
  const auto stands_for_fewer_rows = [&](const uint64_t* cell) {
    return compare_total_weights(cells, cell, removed, design_effect) < 0;
  };
  if (!std::ranges::all_of(cells, stands_for_fewer_rows)) return removed;
  std::ranges::fill(input.removed, TreatmentSums());
  return {};
}

// Returns the empty string unless the propensities contradict the treatments.
std::string describe_miscalibration(const Settings& settings, const CalibrationInput& input) {
  const std::optional<Miscalibration> finding = find_miscalibration(input, settings.treatment.design_effect);
  if (!finding) return "";
  return fmt::format(
      "the rows of treatment {} with a propensity above {:.3f} imply about {:.0f} rows of other treatments with one "
      "below {:.3f}, but there are {:.0f}; give the probability of the treatment that each row got, so 1 - P(offer) in "
      "the control's rows. If rows of a logged treatment were removed, divide each row's propensity and its weight, "
      "which is 1 by default, by its probability of the remaining treatments",
      quote_text(settings.treatment.values[finding->treatment]), finding->min_propensity,
      finding->implied_weight / kWeightScale, 1 - finding->min_propensity, finding->observed_weight / kWeightScale);
}

bool estimates_with_propensities(const nlohmann::json& parameters) {
  using Pointer = nlohmann::json::json_pointer;
  const auto has_string = [&](const char* path) {
    return parameters.contains(Pointer(path)) && parameters.at(Pointer(path)).is_string();
  };
  const bool estimates_value = !parameters.contains("old_policy") || parameters.value("value", false);
  return estimates_value && parameters.value("check_balance", true) &&
         std::ranges::any_of(std::array{"/propensity_column", "/policy/settings/treatment/propensity_column",
                                        "/old_policy/settings/treatment/propensity_column"},
                             has_string);
}

}  // namespace

std::vector<FilterCondition> list_pruning_conditions(const Job& job, const nlohmann::json& parameters,
                                                     const Settings* policy_settings) {
  const Settings& settings = policy_settings != nullptr ? *policy_settings : job.settings;
  const bool checks_propensities = policy_settings != nullptr ? estimates_with_propensities(parameters)
                                                              : settings.sums && settings.sums->propensity_column &&
                                                                    settings.treatment.check_balance;
  std::vector<FilterCondition> conditions = job.settings.filter;
  if (checks_propensities && !job.input.is_replay_before_release_07())
    std::erase_if(conditions, [&](const auto& condition) { return condition.column == settings.treatment.column; });
  return conditions;
}

std::unique_ptr<Step> WeightValidation::create_step(const JobContext& context, double progress) const {
  const Settings& settings = context.job->settings;
  if (is_complete || !settings.has_weights() || context.job->input.is_replay_before_release_07()) return nullptr;
  if (!settings.sums->weight_column && !checks_propensities) return nullptr;
  ByteWriter description;
  description.write_string("weights");
  description.write_string(compute_row_class_digest(context));
  if (settings.treatment.strata) {
    description.write_string(*settings.treatment.strata);
    description.write_string(context.dataset->encode_column_rules(*settings.treatment.strata, /*has_categories=*/true));
  }
  for (const std::optional<std::string>& stratum : strata) description.write_string(stratum.value_or(""));
  return create_cached_step(std::make_unique<WeightStep>(context, strata, progress), context, description.take_bytes());
}

void WeightValidation::apply_decision(const JobContext& context, const ResultEntries& decision) {
  is_complete = true;
  const Settings& settings = context.job->settings;
  const ByteView sum = SummaryStep::get_sum(decision);
  const auto [least_weight, counters] = merge_summaries({&sum, 1});
  if (counters.at(kImpreciseRowCount) > 0) {
    const RowLocation location = context.dataset->locate_row(least_weight.second);
    throw_invalid_input(
        "cannot validate the input: rounding to multiples of 1/{} would change the weight of {} rows by over 1%, such "
        "as in {} at row_index={}, where {} is {}; {}",
        kWeightScale, counters[kImpreciseRowCount], location.uri, location.row_index,
        quote_text(settings.sums->weight_column.value()), format_number(least_weight.first),
        describe_weight_scaling(settings));
  }
  if (!checks_propensities || !settings.sums->propensity_column) return;
  const std::string column = quote_text(*settings.sums->propensity_column);
  const auto throw_contradiction = [&](const std::string& finding) {
    throw_invalid_input(
        "cannot validate the input: the rows contradict the propensities in column {}: {} ({} skips this check)",
        column, finding, skip_option);
  };
  const CounterLayout layout{strata.size(), settings.get_treatment_count()};
  const Rational& design_effect = settings.treatment.design_effect;
  std::vector<StratumCells> stratum_cells;
  Counters pooled(layout.treatment_count * kCellCounterCount);
  for (size_t index = 0; index < strata.size(); ++index) {
    const CountSpan stratum = std::span(counters).subspan(layout.get_cell_index(index, 0), pooled.size());
    std::ranges::transform(stratum, pooled, pooled.begin(), std::plus());
    const StratumCells& cells = stratum_cells.emplace_back(list_cells(stratum));
    uint64_t certain_count = 0;
    for (const uint64_t* cell : cells) certain_count += cell[kCertainRowCount];
    if (cells.size() < 2 || certain_count == 0) continue;
    throw_contradiction(fmt::format(
        "it is 1 in {} rows{}, which could get no other treatment and so have no uplift. If those cells are rounded, "
        "write more digits. Otherwise filter the input to the rows in which {} is below 1",
        certain_count, format_stratum_suffix(strata[index]), column));
  }
  CalibrationInput input = read_calibration_input(layout, counters);
  const TreatmentSums removed = reconcile_removed_rows(list_cells(pooled), design_effect, input);
  std::vector<std::optional<std::string>> complete_strata;
  for (size_t index = 0; index < strata.size(); ++index) {
    if (!lacks_logged_treatment(stratum_cells[index], removed, design_effect)) {
      complete_strata.push_back(strata[index]);
    } else if (stratum_cells[index].size() > 1) {
      may_lack_treatment = true;  // A small stratum can lack the same one without showing it.
    }
  }
  if (complete_strata.size() < strata.size()) {
    uncalibrated_stratum_count += strata.size() - complete_strata.size();
    strata = std::move(complete_strata);
    is_complete = strata.empty();
    return;
  }
  if (lacks_logged_treatment(list_cells(pooled), removed, design_effect)) {
    uncalibrated_stratum_count += strata.size();
    return;
  }
  input.may_lack_treatment = may_lack_treatment;
  if (const std::string finding = describe_miscalibration(settings, input); !finding.empty())
    throw_contradiction(finding);
}

void WeightValidation::write_omissions(nlohmann::json& document) const {
  if (uncalibrated_stratum_count > 0) document["uncalibrated_stratum_count"] = uncalibrated_stratum_count;
}

}  // namespace exactsplit
