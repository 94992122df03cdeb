#include "jobs/checks/column_scan_step.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cache/cache.h"
#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "jobs/checks/byte_groupings.h"
#include "jobs/checks/column_summary.h"
#include "jobs/checks/constant_allocation.h"
#include "jobs/checks/joint_scorer.h"
#include "jobs/inspect/repeated_rows.h"
#include "jobs/policy/row_chunks.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "scoring/randomization/allocation_check.h"
#include "scoring/randomization/confounding.h"
#include "shard/amount_reader.h"
#include "shard/row_classes.h"
#include "step/known_results.h"

namespace exactsplit {
namespace {

// Plus a column index: the key of its findings.
constexpr uint64_t kFirstFindingsKey = uint64_t{1} << 32;

// Each level needs its own counters. Six explain about 90% of the variance of normal and of lognormal amounts.
constexpr size_t kMaxLevelCount = 6;

// Beyond this many distinct numbers, counting by value is no faster than scan_numbers.
constexpr size_t kMaxTalliedNumberCount = 1024;

constexpr size_t kMaxFractionCounterCount = size_t{1} << 15;
constexpr size_t kMinFractionBinCount = 4;
constexpr size_t kMaxFractionBinCount = 128;

constexpr double kPropensityScale = 1 << 20;

ResultEntries create_entries(uint32_t column_index, ColumnResults results) {
  return {{column_index, std::move(results.effects)}, {kFirstFindingsKey + column_index, std::move(results.findings)}};
}

CacheKey get_results_key(const std::string& column_digest) { return {"passed-column/" + column_digest}; }

RowCodeLayout get_code_layout(const ColumnScan& scan, bool has_training_rows) {
  return {static_cast<uint16_t>(scan.get_level_totals().get_stratum_size()), static_cast<uint16_t>(scan.totals.size()),
          has_training_rows};
}

// Returns the index of each row's treatment and level, or kFilteredRowClass.
std::shared_ptr<const RowClasses> get_level_classes(const JobContext& context, const ColumnScan& scan, RowRange shard) {
  auto classes = get_valid_row_classes(context, shard);
  if (!scan.amount_ranges) return classes;
  auto level_classes = std::make_shared<RowClasses>(scan.amount_ranges->list_row_ranges(context, shard, *classes));
  const size_t level_count = scan.check.levels.get_level_count();
  std::ranges::transform(*classes, *level_classes, level_classes->begin(), [=](uint8_t row_class, uint8_t level) {
    return row_class == kFilteredRowClass ? row_class : get_class_treatment(row_class) * level_count + level;
  });
  return level_classes;
}

// Returns a digest of what decides the rows' codes, other than the rows and their classes.
std::string describe_codes(const JobContext& context, const ColumnScan& scan) {
  ByteWriter writer;
  writer.write_string(context.job->settings.treatment.strata.value_or(""));
  writer.write_varint(scan.check.strata.size());
  for (const auto& stratum : scan.check.strata) writer.write_string(stratum.value_or(""));
  for (const CellKey edge : scan.amount_ranges.value_or(AmountRanges()).edges) writer.write_fixed(edge);
  return compute_sha256(writer.take_bytes());
}

ColumnSummary create_summary(const JobContext& context, const ColumnScan& scan) {
  ColumnSummary summary{scan.check.create_histogram(context)};
  if (!scan.is_training) {
    summary.fraction_histogram.emplace(scan.totals.size(), std::clamp(kMaxFractionCounterCount / scan.totals.size(),
                                                                      kMinFractionBinCount, kMaxFractionBinCount));
  }
  return summary;
}

// Returns the rows, and the sum of their propensities in units of 1 / kPropensityScale.
Counters sum_propensities(const JobContext& context, RowRange shard) {
  const auto classes = get_row_classes(context, shard);
  const std::optional<std::string>& name = context.job->settings.sums->propensity_column;
  return sum_chunk_counters(context, shard, {&name.value(), 1}, 2, [&](RowRange rows, Counters& counters) {
    const auto chunk_classes = std::span(*classes).subspan(rows.begin - shard.begin, rows.size());
    const OptionalNumberColumn propensities(context, name, rows, chunk_classes);
    for (size_t row = 0; row < rows.size(); ++row) {
      if (chunk_classes[row] == kFilteredRowClass) continue;
      ++counters[0];
      counters[1] += static_cast<uint64_t>(std::ceil(kPropensityScale * propensities.get_value(row)));
    }
  });
}

bool needs_mean_propensity(const JobContext& context, const ColumnScan& scan) {
  const Settings& settings = context.job->settings;
  return settings.sums && settings.sums->propensity_column && scan.mean_propensity == 0;
}

// Sums one column over all shards of a task, so that its samples fill only once.
class SummaryBuilder final : public PartialBuilder {
 public:
  SummaryBuilder(const JobContext& context, const ColumnScan& scan, uint32_t column_index)
      : context_(context), scan_(scan), column_index_(column_index) {}

  std::optional<Bytes> add_shard(RowRange shard, RowRange next_shard) override {
    const std::string& name = scan_.check.column_names[column_index_];
    try {
      read_shard(name, shard);
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kRefused || column_index_ < scan_.required_count) throw;
      throw Error(
          error.get_kind(),
          fmt::format("{}; only the checks read column {}, which --exclude skips", error.what(), quote_text(name)),
          error.get_cause());
    }
    return next_shard.empty() ? flush() : std::nullopt;
  }

  std::optional<Bytes> flush() override {
    return summary_ ? std::optional(std::exchange(summary_, std::nullopt)->encode_summary()) : std::nullopt;
  }

 private:
  void read_shard(const std::string& name, RowRange shard) {
    if (!summary_) summary_ = create_summary(context_, scan_);
    const RowCodeLayout layout = get_code_layout(scan_, scan_.training_context.has_value());
    const auto codes = scan_.get_row_codes(context_, shard, layout.has_training_rows);
    using enum ColumnSummarizer::Cells;
    for (const ColumnSummarizer::Cells cells : {kAll, kLargeNumbers}) {
      if (cells == kLargeNumbers && !summary_->forms.has_large_numbers()) return;
      ColumnSummarizer summarizer(*summary_, layout, cells,
                                  context_.dataset->get_cell_rules(name).type.kind == TypeKind::kText);
      CellTally tally(summarizer, {layout.get_skipped_code(), kMaxTalliedNumberCount, cells == kLargeNumbers});
      tally.set_rows(*codes);
      tally_shard(context_, name, shard, tally);
    }
  }

  const JobContext& context_;
  const ColumnScan& scan_;
  uint32_t column_index_;
  std::optional<ColumnSummary> summary_;
};

// Returns whether one of `bins` merges more rows of distinct numbers than a checked range should have. If each large
// bin had one value, the k-th largest would have at most the rows of the k-th largest hash bucket.
bool has_crowded_bin(std::span<const KeyBin> bins, const ColumnSummary& summary) {
  auto bucket_counts = summary.bucket_row_counts;
  std::vector<uint64_t> bin_counts(bucket_counts.size());
  for (const KeyBin& bin : bins) {
    if (get_cell_kind(bin.first_key) == CellKind::kNumber) bin_counts.push_back(count_rows(bin.counters));
  }
  std::ranges::sort(bucket_counts, std::greater());
  std::ranges::sort(bin_counts, std::greater());
  const uint64_t range_row_count = count_rows(bucket_counts) / kCheckedRangeCount;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    if (bin_counts[index] > bucket_counts[index] + range_row_count) return true;
  }
  return false;
}

// Returns the byte positions that may reveal more than the value bins of a column do. `sampled_value_count` is a lower
// bound on its distinct values.
uint32_t count_checked_bytes(std::span<const KeyBin> bins, const ColumnSummary& summary, uint64_t sampled_value_count) {
  const CellForms& forms = summary.forms;
  const auto count_bins = [&](CellKind kind) -> size_t {
    return std::ranges::count(bins, kind, [](const KeyBin& bin) { return get_cell_kind(bin.first_key); });
  };
  const bool has_times = count_bins(CellKind::kTime) > 0;
  const bool has_merged_values = summary.histogram.has_merged_keys() || forms.has_large_numbers() ||
                                 sampled_value_count > bins.size() - count_bins(CellKind::kMissing);
  const bool needs_bytes =
      has_times || forms.max_text_bytes > 0
          ? has_merged_values || bins.size() > kCheckedRangeCount
          : has_merged_values && (forms.integer_count > forms.fraction_count || has_crowded_bin(bins, summary));
  if (!needs_bytes) return 0;
  const uint64_t number_bytes = forms.has_large_numbers() || forms.fraction_count > 0
                                    ? kMaxCheckedByteCount
                                    : fmt::formatted_size("-{:.0f}", forms.max_magnitude);
  return std::min<uint64_t>(kMaxCheckedByteCount,
                            std::max({forms.max_text_bytes, number_bytes, has_times ? kMaxSpelledTimeBytes : 0}));
}

Bytes encode_findings(const ColumnFindings& findings) {
  ByteWriter writer;
  writer.write_string(nlohmann::json(findings).dump());
  for (const std::string& edge : findings.text_edges) writer.write_string(edge);
  return writer.take_bytes();
}

// One tile for each column.
class ColumnScanStep final : public Step {
 public:
  ColumnScanStep(const JobContext& context, const ColumnScan& scan, ProgressRange progress)
      : context_(context),
        scan_(scan),
        progress_(progress),
        column_indices_(context.dataset->sort_by_storage_order(scan.check.column_names)),
        stratum_agreement_(compute_stratum_agreement(scan.check.levels.convert_to_classes(scan.totals),
                                                     context.job->settings.get_class_count())),
        cache_prefix_("summaries/" + compute_class_rules_digest(context) + describe_codes(context, scan)) {}

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{.phase = "confounding", .progress_begin = progress_.begin, .progress_end = progress_.end};
    const ColumnSummary summary = create_summary(context_, scan_);
    const uint64_t partial_bytes =
        summary.histogram.estimate_encoded_bytes() +
        (summary.fraction_histogram ? summary.fraction_histogram->estimate_encoded_bytes() : 0) +
        (scan_.training_context ? 2 : 1) * RepetitionSample::kCapacity * DistinctSample::kTypicalEntryBytes;
    for (uint32_t index = 0; index < column_indices_.size(); ++index)
      layout.tiles.push_back({.group_index = index, .partial_bytes = partial_bytes});
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return *context_.cache->find_or_create_object<const Bytes>(get_cache_key(task.tile_index, shard), [&] {
      const auto partial = std::make_shared<const Bytes>(
          SummaryBuilder(context_, scan_, column_indices_[task.tile_index]).add_shard(shard, {}).value());
      return SizedObject<const Bytes>{partial, partial->capacity()};
    });
  }

  // Training checks few columns, and keeps each shard's summary for a later job with further files.
  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) override {
    if (scan_.is_training) return Step::create_builder(task);
    return std::make_unique<SummaryBuilder>(context_, scan_, column_indices_[task.tile_index]);
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    if (scan_.is_training && context_.cache->find_object<const Bytes>(get_cache_key(tile_index, shard))) return {};
    return {{get_column_name(tile_index), shard}};
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return sum_partials(partials).encode_summary();
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    ColumnSummary summary = sum_partials(partials);
    const std::vector<KeyBin> bins = summary.histogram.list_bins();
    const RepetitionStatistics statistics = summary.evaluated_sample.compute_statistics(scan_.check.levels);
    ColumnFindings findings = check_repetition(summary, statistics);
    check_bins(get_column_name(task.tile_index), bins, findings);
    if (!findings.is_confounded() || context_.job->settings.has_weights()) {
      findings.checked_byte_count = count_checked_bytes(bins, summary, statistics.value_count);
      check_fractions(bins, summary, findings);
      findings.text_edges = summary.text_sample.list_edges(kCheckedRangeCount);
    }
    return {.entries =
                create_entries(column_indices_[task.tile_index],
                               {encode_findings(findings), summarize_column_effects(scan_.get_level_totals(), bins)})};
  }

  [[nodiscard]] std::optional<ResultEntries> find_known_result(uint32_t tile_index) const {
    const auto results = scan_.find_passed_column(context_, column_indices_[tile_index]);
    return results ? std::optional(create_entries(column_indices_[tile_index], *results)) : std::nullopt;
  }

 private:
  [[nodiscard]] const std::string& get_column_name(uint32_t tile_index) const {
    return scan_.check.column_names[column_indices_[tile_index]];
  }

  [[nodiscard]] CacheKey get_cache_key(uint32_t tile_index, RowRange shard) const {
    return {fmt::format("{}/{}/{}", cache_prefix_, context_.dataset->identify_rows(shard)->digest,
                        context_.dataset->encode_column_rules(get_column_name(tile_index), /*has_categories=*/true))};
  }

  [[nodiscard]] ColumnSummary sum_partials(std::span<const ByteView> partials) const {
    ColumnSummary summary = create_summary(context_, scan_);
    for (const ByteView partial : partials) summary.add_encoded_summary(partial);
    return summary;
  }

  [[nodiscard]] ColumnFindings check_repetition(const ColumnSummary& summary,
                                                const RepetitionStatistics& statistics) const {
    const bool has_units = has_correlated_units(statistics, stratum_agreement_, scan_.mean_propensity);
    const TreatmentSettings& treatment = context_.job->settings.treatment;
    // The attributes of a subject repeat with it, so only a coarser unit is a finding.
    const bool is_covered =
        treatment.subject_column && !exceeds_design_effect(statistics, treatment.design_effect.get_d());
    return {.rows_per_unit = has_units && !is_covered ? statistics.get_rows_per_value() : 0,
            .is_randomization_unit = has_units && has_shared_treatments(statistics, stratum_agreement_.mean),
            // SubjectOverlap looks for declared subjects.
            .has_training_units = !treatment.subject_column &&
                                  has_correlated_units(summary.holdout_sample.compute_statistics(scan_.check.levels),
                                                       stratum_agreement_, scan_.mean_propensity),
            .has_fractions = summary.forms.fraction_count > 0,
            .has_large_numbers = summary.forms.has_large_numbers()};
  }

  // Returns the excess of the first confounded grouping of the `bins` of one stratum, or 0. Few ranges reveal a gradual
  // imbalance, and single bins one in a few values.
  [[nodiscard]] double compute_excess(const std::vector<KeyBin>& bins, bool is_randomization_unit) const {
    const Rational& design_effect = context_.job->settings.treatment.design_effect;
    const OutcomeLevels& levels = scan_.check.levels;
    for (const bool has_ranges : {true, false}) {
      std::vector<ClassCounts> groups;
      for (const KeyBin& bin : has_ranges ? merge_into_ranges(bins, kCheckedRangeCount) : bins)
        groups.push_back(bin.counters);
      double excess = 0;
      if (scan_.is_training) {
        excess = compute_confounding_excess(groups, design_effect, levels).value_or(0).get_d();
      } else if (!is_randomization_unit || groups.size() <= kMaxCoarseGroupCount) {
        excess = compute_allocation_excess(groups, design_effect, levels, has_ranges);
      }
      if (excess > 0) return excess;
    }
    return 0;
  }

  void check_bins(const std::string& column_name, const std::vector<KeyBin>& bins, ColumnFindings& findings) const {
    for (uint32_t stratum_index = 0; stratum_index < scan_.check.strata.size(); ++stratum_index) {
      std::vector<KeyBin> stratum_bins = scan_.check.select_stratum_bins(bins, stratum_index);
      findings.excess = compute_excess(stratum_bins, findings.is_randomization_unit);
      if (!findings.is_confounded()) continue;
      for (KeyBin& bin : stratum_bins) bin.counters = scan_.check.levels.convert_to_classes(bin.counters);
      const RangeAdvice advice = find_constant_allocation(column_name, stratum_bins);
      findings.stratum_index = stratum_index;
      findings.has_times = advice.has_times;
      findings.range = advice.range;
      return;
    }
  }

  // Value bins merge the digits after the decimal point, which may be a serial number or a time of day.
  void check_fractions(std::span<const KeyBin> bins, ColumnSummary& summary, ColumnFindings& findings) const {
    if (!summary.fraction_histogram || !summary.histogram.has_merged_keys()) return;
    std::vector<KeyBin> fraction_bins = summary.fraction_histogram->list_bins();
    if (fraction_bins.empty()) return;
    KeyBin other_rows{.counters = Counters(scan_.totals.size())};
    for (const KeyBin& bin : bins) other_rows.counters = add_counts(std::move(other_rows.counters), bin.counters);
    for (const KeyBin& bin : fraction_bins)
      std::ranges::transform(other_rows.counters, bin.counters, other_rows.counters.begin(), std::minus());
    fraction_bins.insert(fraction_bins.begin(), std::move(other_rows));
    for (uint32_t stratum_index = 0; stratum_index < scan_.check.strata.size(); ++stratum_index) {
      const double excess =
          compute_excess(scan_.check.select_stratum_bins(fraction_bins, stratum_index), findings.is_randomization_unit);
      if (excess == 0) continue;
      // Weights may balance these rows, which the byte check decides.
      if (context_.job->settings.has_weights()) {
        findings.checked_byte_count = kMaxCheckedByteCount;
      } else {
        findings.excess = excess;
        findings.stratum_index = stratum_index;
        findings.checked_byte_count = 0;
      }
      return;
    }
  }

  const JobContext& context_;
  const ColumnScan& scan_;
  ProgressRange progress_;
  std::vector<uint32_t> column_indices_;  // By tile.
  StratumAgreement stratum_agreement_;
  std::string cache_prefix_;
};

}  // namespace

bool ColumnScan::needs_level_step(const JobContext& context) const {
  return needs_mean_propensity(context, *this) || (context.job->settings.has_outcome() && !has_level_totals);
}

std::unique_ptr<Step> ColumnScan::create_level_step(const JobContext& context, double progress) const {
  if (!needs_level_step(context)) return nullptr;
  if (needs_mean_propensity(context, *this)) {
    return create_cached_step(std::make_unique<CounterStep>("confounding", ProgressRange{progress, progress},
                                                            std::bind_front(sum_propensities, std::cref(context))),
                              context, "mean propensity" + compute_row_class_digest(context));
  }
  if (!amount_ranges) return AmountDistribution::create_step(context, progress);
  const auto count_shard = [this, &context](RowRange shard) {
    Counters counters(totals.size());
    const auto codes = get_row_codes(context, shard, /*has_training_rows=*/false);
    for (const uint16_t code : *codes) {
      if (code < counters.size()) ++counters[code];
    }
    return counters;
  };
  return create_cached_step(std::make_unique<CounterStep>("amounts", ProgressRange{progress, progress}, count_shard),
                            context, compute_row_class_digest(context) + describe_codes(context, *this));
}

void ColumnScan::apply_level_decision(const JobContext& context, const ResultEntries& decision) {
  if (needs_mean_propensity(context, *this)) {
    const Counters sums = CounterStep::read_decision(decision);
    mean_propensity = static_cast<double>(sums[1]) / kPropensityScale / static_cast<double>(sums[0]);
    return;
  }
  if (amount_ranges) {
    totals = CounterStep::read_decision(decision);
    has_level_totals = true;
    return;
  }
  const size_t treatment_count = context.job->settings.get_treatment_count();
  const AmountDistribution distribution(decision);
  amount_ranges = distribution.select_ranges(std::min(kMaxLevelCount, kMaxClassCount / treatment_count));
  check.levels = distribution.compute_levels(*amount_ranges);
  totals.assign(check.strata.size() * treatment_count * check.levels.get_level_count(), 0);
}

void ColumnScan::identify_rows(const JobContext& context) {
  ByteWriter writer;
  writer.write_string(compute_row_class_digest(context));
  writer.write_string(training_context ? compute_row_class_digest(*training_context) : "");
  writer.write_fixed(is_training);
  writer.write_string(context.job->settings.treatment.subject_column.value_or(""));
  writer.write_string(format_rational(context.job->settings.treatment.design_effect));
  writer.write_string(describe_codes(context, *this));
  rows_digest = compute_sha256(writer.take_bytes());
}

std::string ColumnScan::identify_column(const JobContext& context, size_t column_index) const {
  return compute_sha256(
      rows_digest + context.dataset->encode_column_rules(check.column_names[column_index], /*has_categories=*/true));
}

std::shared_ptr<const std::vector<uint16_t>> ColumnScan::get_row_codes(const JobContext& context, RowRange shard,
                                                                       bool has_training_rows) const {
  using Codes = const std::vector<uint16_t>;
  const CacheKey key{fmt::format("row-codes/{}/{}-{}", has_training_rows, shard.begin, shard.end), CacheScope::kJob};
  return context.cache->find_or_create_object<Codes>(key, [&] {
    const RowCodeLayout layout = get_code_layout(*this, has_training_rows);
    const auto classes = get_level_classes(context, *this, shard);
    const auto training_classes =
        has_training_rows ? get_level_classes(training_context.value(), *this, shard) : nullptr;
    const std::vector<uint8_t> stratum_indices = check.list_stratum_indices(context, shard);
    const auto codes = std::make_shared<std::vector<uint16_t>>(shard.size(), layout.get_skipped_code());
    for (size_t row = 0; row < codes->size(); ++row) {
      if ((*classes)[row] != kFilteredRowClass) {
        (*codes)[row] = (stratum_indices.empty() ? 0 : stratum_indices[row] * layout.class_count) + (*classes)[row];
      } else if (training_classes && (*training_classes)[row] != kFilteredRowClass) {
        (*codes)[row] = layout.evaluated_code_count + (*training_classes)[row];
      }
    }
    return SizedObject<Codes>{codes, std::span(*codes).size_bytes()};
  });
}

std::shared_ptr<const std::vector<uint32_t>> ColumnScan::get_row_weights(const JobContext& context, RowRange shard) {
  using Weights = const std::vector<uint32_t>;
  const CacheKey key{fmt::format("row-weights/{}/{}-{}", compute_row_class_digest(context), shard.begin, shard.end)};
  return context.cache->find_or_create_object<Weights>(key, [&] {
    const auto weights = std::make_shared<std::vector<uint32_t>>(shard.size());
    visit_classified_chunks(context, shard, context.job->settings.list_summed_columns(),
                            [&](RowRange rows, std::span<const uint8_t> classes) {
                              std::ranges::copy(read_chunk_amounts(context, rows, classes).weights,
                                                weights->data() + (rows.begin - shard.begin));
                            });
    return SizedObject<Weights>{weights, std::span(*weights).size_bytes()};
  });
}

void ColumnScan::keep_passed_column(const JobContext& context, size_t column_index, ColumnResults results) const {
  context.cache->find_or_create_object<const ColumnResults>(
      get_results_key(identify_column(context, column_index)), [&] {
        const uint64_t size_bytes = sizeof(results) + results.findings.size() + results.effects.size();
        return SizedObject<const ColumnResults>{std::make_shared<ColumnResults>(std::move(results)), size_bytes};
      });
}

std::shared_ptr<const ColumnResults> ColumnScan::find_passed_column(const JobContext& context,
                                                                    size_t column_index) const {
  return context.cache->find_object<const ColumnResults>(get_results_key(identify_column(context, column_index)));
}

void tally_shard(const JobContext& context, const std::string& column_name, RowRange shard, CellTally& tally) {
  context.dataset->read_cells(column_name, shard, tally, ignore_filtered_rows(context, shard, shard));
  tally.flush_counts();
}

std::unique_ptr<Step> create_column_scan_step(const JobContext& context, const ColumnScan& scan,
                                              ProgressRange progress) {
  if (scan.check.column_names.empty()) return nullptr;
  auto step = std::make_unique<ColumnScanStep>(context, scan, progress);
  if (scan.is_training) {
    Bytes description;
    for (size_t index = 0; index < scan.check.column_names.size(); ++index)
      description += scan.identify_column(context, index);
    return create_cached_step(std::move(step), context, description);
  }
  KnownResultLookup find_result = std::bind_front(&ColumnScanStep::find_known_result, step.get());
  return skip_known_tiles(std::move(step), std::move(find_result));
}

std::vector<ColumnResults> read_column_scan_decision(const ResultEntries& decision) {
  std::vector<ColumnResults> results;
  for (const auto& [key, entry] : std::ranges::subrange(decision.lower_bound(kFirstFindingsKey), decision.end()))
    results.push_back({entry, decision.at(key - kFirstFindingsKey)});
  return results;
}

ColumnFindings decode_findings(ByteView bytes) {
  ByteReader reader(bytes);
  ColumnFindings findings = nlohmann::json::parse(reader.read_string());
  while (!reader.is_at_end()) findings.text_edges.emplace_back(reader.read_string());
  return findings;
}

}  // namespace exactsplit
