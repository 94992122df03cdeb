#include "jobs/evaluate/evaluate_program.h"

#include <set>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "jobs/evaluate/budget_evaluation.h"
#include "jobs/evaluate/evaluation.h"
#include "jobs/evaluate/group_counter.h"
#include "jobs/evaluate/labeled_program.h"
#include "jobs/evaluate/moment_evaluation.h"
#include "jobs/evaluate/qini_curves.h"
#include "jobs/evaluate/row_roles.h"
#include "jobs/evaluate/text_sample_step.h"
#include "jobs/freeze/freezer.h"
#include "model/constraint_settings.h"
#include "model/job.h"
#include "model/json_field.h"
#include "model/settings_fields.h"

namespace exactsplit {
namespace {

constexpr uint32_t kPercentileCount = 100;
// Bound a task's memory, and the size of the result.
constexpr uint64_t kMaxCounterCount = uint64_t{1} << 22;
constexpr size_t kMaxCurveCount = 2048;
constexpr double kCountingProgress = 0.95;

struct EvaluateParameters {
  Policy policy;
  Settings settings;  // The policy's, with the roles of the evaluated rows.
  bool has_curves = false;
  BalanceOptions balance;
  SpellingVariants spelling_variants;
  std::vector<std::string> group_columns;
};

EvaluateParameters parse_parameters(const nlohmann::json& parameters) {
  const JsonField field(parameters, "parameters");
  field.check_keys({"policy", "curves", "check_balance", "independent_rows", "excluded_columns", "distinct_spellings",
                    "groups", "outcome", "costs", "weight_column", "propensity_column", "subject_column"});
  const std::optional<JsonField> groups = field.find_member("groups");
  const std::optional<JsonField> curves = field.find_member("curves");
  Policy policy = parse_policy(field.get_member("policy").get_json().dump());
  Settings settings = assign_row_roles(policy.settings, field);
  check_cost_treatments(settings, field);
  return {std::move(policy),
          std::move(settings),
          curves && curves->get_boolean(),
          parse_balance_options(field),
          parse_spelling_variants(field),
          groups ? parse_distinct_strings(*groups, 0) : std::vector<std::string>()};
}

// Refuses the figures that sums do not define.
void check_summed_evaluation(const EvaluateParameters& parameters) {
  const Settings& settings = parameters.settings;
  if (parameters.has_curves)
    throw_refused("cannot evaluate the policy: curves exclude an outcome, weights and propensities");
  if (settings.sums->weight_column && !parameters.group_columns.empty())
    throw_refused("cannot evaluate the policy: --group counts every row once, so it excludes a weight column");
  for (const CutoffSettings& cutoff : settings.cutoffs) {
    if (!settings.has_outcome() || (cutoff.min_positive_rate == 0 && cutoff.max_positive_rate == 1)) continue;
    throw_refused(
        "cannot evaluate the policy: cutoff {} bounds a positive rate, which an outcome lacks; omit --outcome",
        quote_text(cutoff.name));
  }
}

// All scopes share the edges of a score, and one leaf may cover few of them. So use as many as a task counts cheaply.
uint32_t select_curve_bin_count(const Policy& policy) {
  constexpr uint64_t kPreferredCounterCount = uint64_t{1} << 20;
  constexpr uint64_t kMaxCurveBinCount = 4096;
  const uint64_t counters_per_bin = std::max<size_t>(1, policy.cutoffs.size()) * policy.settings.get_class_count();
  return std::clamp<uint64_t>(kPreferredCounterCount / counters_per_bin, kPercentileCount, kMaxCurveBinCount);
}

class EvaluateProgram final : public LabeledProgram {
 public:
  explicit EvaluateProgram(const JobContext& context)
      : LabeledProgram(context), parameters_(parse_parameters(context.parameters)) {
    add_validation_stages(parameters_.policy, parameters_.settings);
    add_stage([this] { return create_sampling_step(); },
              [this](const ResultEntries& decision) { text_samples_ = read_text_sample_decision(decision); });
    add_freezing_stage(list_curve_scores(), select_curve_bin_count(parameters_.policy), kValidationProgress,
                       [this](Manifest manifest) { curve_edges_ = std::move(manifest); });
    if (needs_balance_check()) add_balance_stages(parameters_.spelling_variants, {&parameters_.policy});
    add_stage([this] { return create_counting_step(); },
              [this](const ResultEntries& decision) {
                counters_ = CounterStep::read_decision(decision);
                const DecisionCounts counts = counter_->get_decision_counts(counters_);
                if (parameters_.settings.sums) {
                  check_leaf_support(parameters_.policy, parameters_.settings, counts);
                } else if (needs_balance_check()) {
                  check_decision_balance(parameters_.policy, counts, parameters_.settings.treatment.design_effect);
                }
              });
    add_stage([this] { return create_moment_step(); },
              [this](const ResultEntries& decision) {
                moments_ =
                    decode_moments(CounterStep::read_decision(decision), parameters_.settings.get_treatment_count());
                if (needs_balance_check())
                  check_decision_weights(parameters_.policy, parameters_.settings, counter_->get_router(), moments_);
              });
    if (parameters_.settings.treatment.subject_column) add_subject_stage();
    if (parameters_.policy.allocation) add_budget_stage();
    if (parameters_.settings.get_treatment_count() > 1) add_qini_stages();
    for (const std::string& name : parameters_.group_columns) {
      add_stage([this, &name] { return create_group_step(name); },
                [this](const ResultEntries& decision) {
                  groups_.push_back(group_counter_->describe_groups(CounterStep::read_decision(decision)));
                });
    }
  }

  JobOutput build_output() override {
    const Policy& policy = parameters_.policy;
    const DecisionCounts counts = counter_->get_decision_counts(counters_);
    const char* training_overlap = check_training_overlap(policy, counts, moments_);
    const nlohmann::json details = {{"row_count", totals_.row_count},
                                    {"filtered_row_count", totals_.filtered_row_count},
                                    {"policy", compute_sha256(encode_policy(policy))}};
    nlohmann::json result = parameters_.settings.sums
                                ? build_moment_evaluation(policy, parameters_.settings, counter_->get_router(), counts,
                                                          moments_, variance_factors_)
                                : build_evaluation(policy, parameters_.settings, *counter_, counters_,
                                                   variance_factors_, parameters_.has_curves);
    if (budget_) budget_->extend_evaluation(result);
    result.update(details);
    result.update(describe_checks(parameters_.balance.checks_balance));
    result.update({{"format", 1},
                   {"treatments", policy.settings.treatment.values},
                   {"groups", groups_},
                   {"qini", qini_curves_},
                   {"training_overlap", training_overlap}});
    return {result.dump() + "\n", details};
  }

 private:
  static constexpr ProgressRange kSamplingProgress = {kValidationProgress, kValidationProgress};

  [[nodiscard]] bool needs_balance_check() const {
    return parameters_.balance.checks_balance && parameters_.policy.settings.treatment.column;
  }

  std::unique_ptr<Step> create_sampling_step() {
    const std::vector<std::string>& names = parameters_.group_columns;
    return create_text_sample_step(context_, {names.begin(), names.end()}, kSamplingProgress);
  }

  [[nodiscard]] std::set<std::string> list_curve_scores() const {
    std::set<std::string> names;
    for (const CutoffSettings& cutoff : parameters_.policy.settings.cutoffs) {
      if (parameters_.has_curves) names.insert(cutoff.score);
    }
    return names;
  }

  // The stage computes the exact quantiles of the columns with these `names`.
  void add_freezing_stage(std::set<std::string> names, uint32_t bin_count, double progress,
                          std::function<void(Manifest)> set_edges) {
    if (names.empty()) return;
    const auto create_step = [=, this, names = std::move(names), set_edges = std::move(set_edges)] {
      if (!freezer_) {
        adopt_policy_settings(parameters_.settings, names, bin_count);
        freezer_.emplace(context_, nullptr);
      }
      std::unique_ptr<Step> step = freezer_->create_step(progress, progress);
      if (!step) {
        set_edges(freezer_->take_manifest());
        freezer_.reset();
      }
      return step;
    };
    add_repeated_stage(create_step, [this](const ResultEntries& decision) { freezer_->apply_decision(decision); });
  }

  // `count_shard` takes the context, the router and a shard.
  void add_counting_stage(const char* phase, auto count_shard, std::function<void(const Counters&)> apply_counters) {
    add_stage(
        [=, this] {
          return std::make_unique<CounterStep>(
              phase, ProgressRange{kCountingProgress, kCountingProgress},
              std::bind_front(count_shard, std::cref(context_), std::cref(counter_->get_router())));
        },
        [apply_counters = std::move(apply_counters)](const ResultEntries& decision) {
          apply_counters(CounterStep::read_decision(decision));
        });
  }

  void add_subject_stage() {
    add_counting_stage("subjects", std::bind_front(count_group_subjects, std::cref(parameters_.policy)),
                       [this](const Counters& counters) {
                         variance_factors_ = compute_variance_factors(parameters_.policy, counters,
                                                                      parameters_.settings.treatment.design_effect);
                       });
  }

  void add_budget_stage() {
    const std::optional<std::string> rate_column = get_rate_column(parameters_.settings);
    BudgetEvaluation* budget =
        &budget_.emplace(parameters_.policy, parameters_.settings,
                         rate_column && !parameters_.balance.excluded_columns.contains(*rate_column));
    add_counting_stage("constraints", std::bind_front(&BudgetEvaluation::count_shard, budget),
                       [this, budget](const Counters& counters) {
                         budget->set_counters(counters, variance_factors_);
                         if (needs_balance_check()) budget->check_balance();
                       });
  }

  void add_qini_stages() {
    QiniCurves* qini = &qini_.emplace(parameters_.policy, parameters_.settings);
    add_freezing_stage(qini->list_score_names(), qini->get_bin_count(), kCountingProgress,
                       std::bind_front(&QiniCurves::set_edges, qini));
    add_counting_stage("qini", std::bind_front(&QiniCurves::count_shard, qini),
                       [this, qini](const Counters& counters) { qini_curves_ = qini->describe_curves(counters); });
  }

  std::unique_ptr<Step> create_counting_step() {
    counter_.emplace(parameters_.policy, parameters_.spelling_variants, *context_.store, curve_edges_);
    return std::make_unique<CounterStep>("evaluate", ProgressRange{kBalanceProgress, kCountingProgress},
                                         [this](RowRange shard) { return counter_->count_shard(context_, shard); });
  }

  std::unique_ptr<Step> create_moment_step() {
    if (!parameters_.settings.sums) return nullptr;
    return std::make_unique<CounterStep>(
        "evaluate", ProgressRange{kCountingProgress, kCountingProgress}, [this](RowRange shard) {
          return count_policy_moments(context_, parameters_.policy, counter_->get_router(), shard);
        });
  }

  std::unique_ptr<Step> create_group_step(const std::string& name) {
    group_counter_.emplace(parameters_.policy, counter_->get_router(), name, text_samples_.at(name));
    return std::make_unique<CounterStep>("groups", ProgressRange{kCountingProgress, 1}, [this](RowRange shard) {
      return group_counter_->count_shard(context_, shard);
    });
  }

  EvaluateParameters parameters_;
  TextSamples text_samples_;
  std::optional<Freezer> freezer_;
  Manifest curve_edges_;
  std::optional<PolicyCounter> counter_;
  Counters counters_;
  std::vector<GroupMoments> moments_;
  VarianceFactors variance_factors_ = VarianceFactors(count_subject_groups(parameters_.policy), 1);
  std::optional<BudgetEvaluation> budget_;
  std::optional<QiniCurves> qini_;
  nlohmann::json qini_curves_ = nlohmann::json::array();
  std::optional<GroupCounter> group_counter_;
  nlohmann::json groups_ = nlohmann::json::array();
};

}  // namespace

void validate_evaluate_request(const nlohmann::json& parameters, const Job& /*job*/) {
  const EvaluateParameters parsed = parse_parameters(parameters);
  const Policy& policy = parsed.policy;
  const bool has_curves = parsed.has_curves;
  if (parsed.settings.sums) check_summed_evaluation(parsed);
  const uint64_t counter_count =
      parsed.settings.sums ? count_policy_moment_counters(policy)
                           : PolicyCounter::compute_max_counter_count(policy, has_curves ? kPercentileCount : 1);
  const size_t curve_count = has_curves ? policy.cutoffs.size() : 0;
  if (counter_count > kMaxCounterCount || curve_count > kMaxCurveCount) {
    throw_refused(
        "cannot evaluate the policy: it needs {} counters and {} curves, expected at most {} and {}; omit the curves "
        "or use a smaller tree",
        counter_count, curve_count, kMaxCounterCount, kMaxCurveCount);
  }
}

std::unique_ptr<JobProgram> create_evaluate_program(const JobContext& context) {
  return std::make_unique<EvaluateProgram>(context);
}

}  // namespace exactsplit
