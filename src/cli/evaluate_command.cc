#include "cli/commands.h"
#include "cli/evaluation_options.h"
#include "cli/files.h"
#include "render/evaluation_text.h"

namespace exactsplit {
namespace {

struct EvaluateOptions : EvaluationOptions {
  bool prints_json = false;
};

void evaluate_policy(const EvaluateOptions& options) {
  const PolicyJob job = options.load_job();
  const nlohmann::json evaluation = options.compute_evaluation(job);
  if (options.prints_json) return print_json(evaluation);
  write_output({}, render_evaluation_text({job.policy, evaluation, job.filter}));
}

}  // namespace

void add_evaluate_command(CommandLine parent) {
  const auto options = std::make_shared<EvaluateOptions>();
  CommandLine command = parent.add_command("evaluate", "Count a saved policy on other rows and estimate its value",
                                           "evaluate policy.json loans/data --filter 'holdout == 1'");
  options->add_options(command);
  command.add_flag("--json", options->prints_json, "Print JSON, with all counts and every treatment's uplift");
  command.set_action(evaluate_policy, options);
}

}  // namespace exactsplit
