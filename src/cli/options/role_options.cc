#include "cli/options/role_options.h"

#include <nlohmann/json.hpp>

#include "cli/files.h"
#include "cli/options/input_options.h"
#include "common/error.h"

namespace exactsplit {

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
    const size_t separator = cost.rfind('=');
    if (separator == std::string::npos ||
        !parameters["costs"].emplace(cost.substr(0, separator), cost.substr(separator + 1)).second)
      throw_refused("invalid --cost {:?}: expected TREATMENT=COST, once for each treatment", cost);
  }
  return parameters;
}

}  // namespace exactsplit
