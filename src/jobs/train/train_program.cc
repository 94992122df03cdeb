#include "jobs/train/train_program.h"

#include "common/hash.h"
#include "input/dataset.h"
#include "jobs/checks/weight_validation.h"
#include "jobs/freeze/freeze_program.h"
#include "jobs/memory/memory_demand.h"
#include "jobs/policy/policy_index.h"
#include "jobs/reuse/result_cache.h"
#include "jobs/train/allocation_step.h"
#include "jobs/train/budget_builder.h"
#include "jobs/train/cutoff_builder.h"
#include "jobs/train/fingerprint_builder.h"
#include "jobs/train/leaf_sums.h"
#include "jobs/train/policy_nodes.h"
#include "jobs/train/tree_builder.h"
#include "model/job.h"
#include "model/json_field.h"
#include "model/reader_rules.h"
#include "scoring/randomization/confounding.h"
#include "step/placement_parameters.h"
#include "store/concurrent_calls.h"

namespace exactsplit {
namespace {

constexpr double kCitedManifestProgress = 0.01;
constexpr double kFrozenManifestProgress = 0.5;
constexpr double kTreeEndProgress = 0.99;

// The parameter `speculation` overrides the choice by input size. `true` also guesses where noise decides the splits,
// which wastes time, so it serves only tests and comparisons. See journal/speculation.md.
Speculation parse_speculation(const nlohmann::json& parameters) {
  if (parameters.is_null()) return Speculation::kAutomatic;
  const JsonField field(parameters, "parameters");
  field.check_keys({"speculation", "row_group_width", "team_size", "reuse_histograms"});
  const std::optional<JsonField> member = field.find_member("speculation");
  if (!member) return Speculation::kAutomatic;
  return member->get_boolean() ? Speculation::kAlways : Speculation::kNever;
}

double get_manifest_progress(const JobContext& context) {
  return context.job->manifest ? kCitedManifestProgress : kFrozenManifestProgress;
}

class TrainProgram final : public StagedProgram {
 public:
  explicit TrainProgram(const JobContext& context)
      : freezing_(context, get_manifest_progress(context),
                  [this](RowRange shard, const ManifestColumn& column, NumericValueSpan values) {
                    source_.insert_column(shard, column, values);
                  }),
        context_(freezing_.get_context()),
        source_(context_) {
    add_repeated_stage([this] { return freezing_.create_step(); },
                       [this](const ResultEntries& decision) { freezing_.apply_decision(decision); });
    add_repeated_stage([this] { return create_weight_step(); },
                       [this](const ResultEntries& decision) { weights_->apply_decision(context_, decision); });
    add_stage([this] { return create_sum_step(); },
              [this](const ResultEntries& decision) {
                stratum_sums_ =
                    read_node_sums(CounterStep::read_decision(decision), context_.job->settings.get_treatment_count());
              });
    add_stage([this] { return create_fixed_tree_step(); },
              [this](const ResultEntries& decision) { fixed_tree_->apply_decision(decision); });
    add_repeated_stage([this] { return create_tree_step(); },
                       [this](const ResultEntries& decision) {
                         fingerprint_->apply_decision(decision);
                         tree_->apply_decision(decision);
                       });
    add_stage([this] { return fingerprint_->create_step(kTreeEndProgress); },
              [this](const ResultEntries& decision) { fingerprint_->apply_decision(decision); });
    for (const SearchScope scope : {SearchScope::kAllRows, SearchScope::kRoot, SearchScope::kLeaf}) {
      add_stage([this, scope] { return create_fraction_step(scope); },
                [this](const ResultEntries& decision) { cutoffs_->apply_fraction_decision(decision); });
      add_stage([this, scope] { return cutoffs_->create_step(scope, kTreeEndProgress); },
                [this](const ResultEntries& decision) { cutoffs_->apply_decision(decision); });
    }
    if (!context_.job->settings.constraints) return;
    add_stage(
        [this] {
          return budget_.emplace(source_, freezing_.get_manifest(), strata_, tree_->get_tree())
              .create_selection_step(kTreeEndProgress);
        },
        [this](const ResultEntries& decision) { budget_->apply_selection_decision(decision); });
    add_stage([this] { return budget_->create_event_step(kTreeEndProgress); },
              [this](const ResultEntries& decision) { budget_->apply_event_decision(decision); });
    add_stage(
        [this] {
          return create_allocation_step([this] { return budget_->build_allocation(build_nodes()); }, kTreeEndProgress);
        },
        [this](const ResultEntries& decision) { allocation_ = read_allocation(decision); });
  }

  JobOutput build_output() override {
    const Job& job = *context_.job;
    Policy policy{.manifest = freezing_.get_manifest().compute_digest(job.columns),
                  .row_count = freezing_.get_totals().row_count,
                  .filtered_row_count = freezing_.get_totals().filtered_row_count,
                  .settings = job.settings,
                  .nodes = build_nodes(),
                  .cutoffs = cutoffs_->list_cutoffs()};
    policy.allocation = allocation_;
    Bytes result = encode_policy(policy);
    const PolicyEntry entry{compute_sha256(result), context_.job_id};
    // A job's own manifest has each of its texts.
    if (!job.manifest || reader_rules::kIntervalSpellings.applies_to(context_.dataset->get_reader_version()))
      mark_intervals_matched(*context_.store, policy, entry);
    const std::string counts_digest = compute_counts_digest(std::move(policy));
    JobOutput output;
    run_concurrently([&] { output = freezing_.build_output(); },
                     [&] {
                       put_policy_entry(*context_.store, counts_digest, entry,
                                        TrainingFiles(context_.dataset->get_inventory(), job.input.is_replay));
                     });
    output.result = std::move(result);
    fingerprint_->write_details(output.details);
    weights_->write_omissions(output.details);
    output.statistics = {{"passes", tree_->get_statistics().pass_count},
                         {"recounted_rows", tree_->get_statistics().recounted_row_count}};
    return output;
  }

 private:
  [[nodiscard]] std::vector<PolicyNode> build_nodes() const {
    return build_policy_nodes(context_.job->settings, strata_, *tree_->get_tree(), tree_->get_runner_ups());
  }

  std::unique_ptr<Step> create_weight_step() {
    if (!weights_) {
      weights_ = WeightValidation{.checks_propensities = context_.job->settings.treatment.check_balance,
                                  .skip_option = kBalanceCheckOption};
      for (const auto& [stratum, counts] : freezing_.get_stratum_counts()) weights_->strata.push_back(stratum);
    }
    return weights_->create_step(context_, get_manifest_progress(context_));
  }

  std::unique_ptr<Step> create_sum_step() {
    strata_ = create_strata(context_.job->settings, freezing_.get_stratum_counts());
    std::vector<std::string> texts;
    for (const Stratum& stratum : strata_) {
      if (stratum.text) texts.push_back(*stratum.text);
    }
    source_.set_stratum_texts(std::move(texts));
    stratum_sums_.resize(strata_.size());
    if (!context_.job->settings.sums) return nullptr;
    return create_root_sum_step(source_, freezing_.get_totals().row_count, get_manifest_progress(context_));
  }

  // Completes the strata, and returns the tree of their roots.
  TreePointer create_roots() {
    std::vector<ClassCounts> root_counts;
    std::vector<SumVector> root_sums;
    for (Stratum& stratum : strata_) {
      const TotalsView totals(freezing_.get_stratum_counts().at(stratum.text), stratum_sums_.at(root_counts.size()));
      stratum.set_variance_prior(totals);
      root_counts.push_back(stratum.compact_counts(totals.counts));
      root_sums.push_back(stratum.compact_sums(totals.sums));
    }
    return std::make_shared<const Tree>(std::move(root_counts), std::move(root_sums));
  }

  std::unique_ptr<Step> create_fixed_tree_step() {
    TreePointer roots = create_roots();
    reserve_tree_memory(context_, freezing_.get_manifest(),
                        roots->size() + 2 * context_.job->settings.fixed_nodes.size(), strata_);
    fixed_tree_.emplace(source_, freezing_.get_manifest(), strata_, std::move(roots));
    return fixed_tree_->create_step(get_manifest_progress(context_));
  }

  std::unique_ptr<Step> create_tree_step() {
    const Manifest& manifest = freezing_.get_manifest();
    if (!tree_) {
      tree_.emplace(source_, manifest, strata_, *fixed_tree_, parse_speculation(context_.parameters),
                    ProgressRange{get_manifest_progress(context_), kTreeEndProgress});
      std::vector<ClassCounts> stratum_counts;
      stratum_counts.reserve(strata_.size());
      for (const Stratum& stratum : strata_) stratum_counts.push_back(freezing_.get_stratum_counts().at(stratum.text));
      fingerprint_.emplace(source_, manifest, stratum_counts, stratum_sums_);
    }
    reserve_tree_memory(context_, manifest, tree_->get_guess()->size(), strata_);
    if (std::unique_ptr<Step> step = tree_->create_preparation_step()) return step;
    return fingerprint_->extend_pass(tree_->create_pass(fingerprint_->get_column_sums()));
  }

  std::unique_ptr<Step> create_fraction_step(SearchScope scope) {
    if (!cutoffs_) {
      reserve_policy_memory(context_, freezing_.get_manifest(), tree_->get_tree()->size(), strata_);
      cutoffs_.emplace(source_, freezing_.get_manifest(), strata_, tree_->get_tree());
    }
    return cutoffs_->create_fraction_step(scope, kTreeEndProgress);
  }

  FreezeProgram freezing_;
  const JobContext& context_;
  BinSource source_;
  std::vector<Stratum> strata_;
  std::vector<SumVector> stratum_sums_;  // Over the declared treatments.
  std::optional<FingerprintBuilder> fingerprint_;
  std::optional<FixedTree> fixed_tree_;
  std::optional<TreeBuilder> tree_;
  std::optional<CutoffBuilder> cutoffs_;
  std::optional<WeightValidation> weights_;
  std::optional<BudgetBuilder> budget_;
  std::optional<Allocation> allocation_;
};

}  // namespace

void validate_train_request(const nlohmann::json& parameters, const Job& /*job*/) {
  parse_speculation(parameters);
  parse_row_group_width(parameters);
  parse_histogram_reuse(parameters);
}

std::unique_ptr<JobProgram> create_train_program(const JobContext& context) {
  return std::make_unique<TrainProgram>(context);
}

}  // namespace exactsplit
