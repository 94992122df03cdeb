#include "cli/options/monitoring_options.h"

#include <nlohmann/json.hpp>

#include "render/monitoring_text.h"

namespace exactsplit {

void MonitoringOptions::add_options(CommandLine command) {
  command.add_option(
      "--max-psi", max_psi,
      "Fail if the population stability index of the leaves or of a selection exceeds this, such as 0.25");
  command.add_flag("--fail-on-violation", fails_on_violation,
                   "Fail if a selection violates a fraction or rate constraint");
}

nlohmann::json MonitoringOptions::build_parameters() const {
  nlohmann::json parameters = nlohmann::json::object();
  if (fails_on_violation) parameters["fail_on_violation"] = true;
  if (max_psi.empty()) return parameters;
  const nlohmann::json& limit = parameters["max_psi"] =
      nlohmann::json::parse(max_psi, nullptr, /*allow_exceptions=*/false);
  if (!limit.is_number() || limit < 0)
    throw_refused("invalid --max-psi {:?}: expected a number of at least 0, such as 0.25", max_psi);
  return parameters;
}

void warn_of_drift(const nlohmann::json& summary) {
  for (const nlohmann::json& entry : summary.at("stability")) {
    if (entry.at("has_drift")) fmt::println(stderr, "warning: {}", describe_stability(entry));
  }
}

}  // namespace exactsplit
