#include "cli/options/role_options.h"

#include <nlohmann/json.hpp>

#include "cli/files.h"
#include "cli/options/input_options.h"
#include "common/error.h"

namespace exactsplit {

std::pair<std::string, std::string> split_assignment(std::string_view option, const std::string& text,
                                                     std::string_view expected_form) {
  const size_t separator = text.rfind('=');
  if (separator == std::string::npos) throw_refused("invalid {} {:?}: expected {}", option, text, expected_form);
  return {text.substr(0, separator), text.substr(separator + 1)};
}

void RoleOptions::add_options(CommandLine command) {
  command.add_option("--outcome", outcome_column, "Column with an amount, such as a profit, that replaces the label");
  command.add_option("--resolution", resolution, "The unit to which that amount is rounded, such as 0.01");
  command.add_repeated_option("--cost", costs, "TREATMENT=COST for one row, subtracted from the amount. Repeatable");
  command.add_option("--propensity", propensity_column, "Column with the probability of each row's treatment");
  command.add_option("--weight", weight_column, "Column with each row's sampling weight");
}

nlohmann::json RoleOptions::build_parameters() const {
  check_utf8_values("--outcome, --resolution, --propensity or --weight",
                    std::vector{outcome_column, resolution, propensity_column, weight_column});
  check_utf8_values("--cost", costs);
  if (outcome_column.empty() != resolution.empty())
    throw_refused("--outcome and --resolution require each other, as in --outcome profit --resolution 0.01");
  nlohmann::json parameters = nlohmann::json::object();
  if (!outcome_column.empty()) parameters["outcome"] = {{"column", outcome_column}, {"resolution", resolution}};
  if (!weight_column.empty()) parameters["weight_column"] = weight_column;
  if (!propensity_column.empty()) parameters["propensity_column"] = propensity_column;
  for (const std::string& cost : costs) {
    const auto [treatment, value] = split_assignment("--cost", cost, "TREATMENT=COST");
    if (!parameters["costs"].emplace(treatment, value).second)
      throw_refused("invalid --cost {:?}: expected TREATMENT=COST, once for each treatment", cost);
  }
  return parameters;
}

}  // namespace exactsplit
