#include "jobs/evaluate/evaluate_program.h"

#include <set>

#include "common/hash.h"
#include "jobs/evaluate/evaluation.h"
#include "jobs/evaluate/interval_estimate.h"
#include "jobs/freeze/freezer.h"
#include "jobs/validation/validation_step.h"
#include "model/job.h"
#include "model/json_field.h"
#include "step/staged_program.h"

namespace exactsplit {
namespace {

constexpr uint32_t kCurveBinCount = 100;
// Bound a task's memory, and the size of the result.
constexpr uint64_t kMaxCounterCount = uint64_t{1} << 22;
constexpr size_t kMaxCurveCount = 2048;
constexpr double kValidationProgress = 0.1;
constexpr double kFreezeProgress = 0.3;

struct EvaluateParameters {
  Policy policy;
  bool has_curves = false;
};

EvaluateParameters parse_parameters(const nlohmann::json& parameters) {
  const JsonField field(parameters, "parameters");
  field.check_keys({"policy", "curves"});
  const std::optional<JsonField> curves = field.find_member("curves");
  return {parse_policy(field.get_member("policy").get_json().dump()), curves && curves->get_boolean()};
}

// Returns `context` with a job that has the policy's label and treatment, and the scores of the curves as its columns.
JobContext adopt_policy_settings(JobContext context, const EvaluateParameters& parameters) {
  Job job{.input = context.job->input, .settings = parameters.policy.settings, .max_bins = kCurveBinCount};
  job.settings.filter = context.job->settings.filter;
  if (parameters.has_curves) {
    std::set<std::string> scores;
    for (const CutoffSettings& cutoff : job.settings.cutoffs) scores.insert(cutoff.score);
    for (const std::string& score : scores) job.columns.push_back({.name = score});
  }
  context.job = std::make_shared<const Job>(std::move(job));
  return context;
}

class EvaluateProgram final : public StagedProgram {
 public:
  explicit EvaluateProgram(const JobContext& context)
      : parameters_(parse_parameters(context.parameters)),
        context_(adopt_policy_settings(context, parameters_)),
        freezer_(context_, {}) {
    add_stage([this] { return create_validation_step(context_, kValidationProgress); },
              [this](const ResultEntries& decision) { totals_ = read_validation_decision(context_, decision); });
    add_repeated_stage([this] { return freezer_.create_step(kValidationProgress, kFreezeProgress); },
                       [this](const ResultEntries& decision) { freezer_.apply_decision(decision); });
    add_stage([this] { return create_counting_step(); },
              [this](const ResultEntries& decision) { counters_ = CounterStep::read_decision(decision); });
  }

  JobOutput build_output() override {
    const Policy& policy = parameters_.policy;
    const nlohmann::json details = {{"row_count", totals_.row_count},
                                    {"filtered_row_count", totals_.filtered_row_count},
                                    {"policy", compute_sha256(encode_policy(policy))}};
    nlohmann::json result =
        build_evaluation(policy, *counter_, counters_, totals_.class_counts, parameters_.has_curves);
    result.update(details);
    result.update(
        {{"format", 1}, {"confidence_level", kConfidenceLevel}, {"treatments", policy.settings.treatment.values}});
    return {result.dump() + "\n", details};
  }

 private:
  std::unique_ptr<Step> create_counting_step() {
    counter_.emplace(parameters_.policy, freezer_.take_manifest());
    return std::make_unique<CounterStep>("evaluate", ProgressRange{kFreezeProgress, 1},
                                         [this](RowRange shard) { return counter_->count_shard(context_, shard); });
  }

  EvaluateParameters parameters_;
  JobContext context_;
  Freezer freezer_;
  RowTotals totals_;
  std::optional<PolicyCounter> counter_;
  Counters counters_;
};

}  // namespace

void validate_evaluate_request(const nlohmann::json& parameters, const Job& /*job*/) {
  const auto [policy, has_curves] = parse_parameters(parameters);
  const uint64_t counter_count = PolicyCounter::compute_max_counter_count(policy, has_curves ? kCurveBinCount : 1);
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
