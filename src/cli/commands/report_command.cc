#include "cli/client/output_check.h"
#include "cli/commands/commands.h"
#include "cli/commands/evaluation_options.h"
#include "cli/files.h"
#include "render/html/report_page.h"

namespace exactsplit {
namespace {

struct ReportOptions : EvaluationOptions {
  std::filesystem::path output_path;
};

void write_report(const ReportOptions& options) {
  PolicyJob job = options.load_job();
  if (!job.policy.settings.sums && options.roles.build_parameters().empty()) job.request.parameters["curves"] = true;
  const PolicyJobOptions& inputs = options.policy_job;
  check_output_path(options.output_path, list_input_paths(inputs.cluster, {inputs.policy_path, inputs.input.job_path},
                                                          job.request.job.at("input")));
  write_output(options.output_path, render_report_page({job.policy, options.compute_evaluation(job), job.filter},
                                                       job.request.job.at("input").at("paths")));
}

}  // namespace

void add_report_command(CommandLine parent) {
  const auto options = std::make_shared<ReportOptions>();
  CommandLine command =
      parent.add_command("report", "Write an HTML page with a policy's tree, uplift and cutoff curves",
                         "report policy.json loans/data --output report.html");
  options->add_options(command);
  command.add_option("--output", options->output_path, "Write the page to this file instead of standard output");
  command.set_action(write_report, options);
}

}  // namespace exactsplit
