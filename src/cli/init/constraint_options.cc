#include "cli/init/constraint_options.h"

#include <nlohmann/json.hpp>

#include "cli/files.h"
#include "cli/options/input_options.h"
#include "cli/options/role_options.h"

namespace exactsplit {

void ConstraintOptions::add_options(CommandLine command) {
  command.add_repeated_option("--max-share", max_shares,
                              "TREATMENT=SHARE: the share of all rows that may get it, such as 0.1. Repeatable");
  command.add_option("--max-cost", max_cost, "Limit on the sum of --cost over the training rows");
  command.add_option("--max-rate", max_rate, "COLUMN=RATE: limit on the share of rows in which this 0/1 column is 1");
  command.add_option("--score", score_column, "Column whose highest values get a leaf's treatment under these limits");
}

std::string ConstraintOptions::get_rate_column() const {
  return max_rate.empty() ? "" : split_assignment("--max-rate", max_rate, "COLUMN=RATE").first;
}

nlohmann::json ConstraintOptions::build_constraints() const {
  check_utf8_values("--max-share", max_shares);
  check_utf8_values("--max-cost, --max-rate or --score", std::vector{max_cost, max_rate, score_column});
  nlohmann::json constraints;
  for (const std::string& text : max_shares) {
    const auto [treatment, share] = split_assignment("--max-share", text, "TREATMENT=SHARE");
    constraints["limits"].push_back({{"treatments", nlohmann::json::array({treatment})}, {"max_share", share}});
  }
  if (!max_cost.empty()) constraints["limits"].push_back({{"max_cost", max_cost}});
  if (!max_rate.empty()) {
    const auto [column, rate] = split_assignment("--max-rate", max_rate, "COLUMN=RATE");
    constraints["limits"].push_back({{"column", column}, {"max_rate", rate}});
  }
  if (score_column.empty()) return constraints;
  if (constraints.is_null()) throw_refused("--score requires --max-share, --max-cost or --max-rate");
  constraints.update({{"score", score_column}, {"select", "above"}});
  return constraints;
}

}  // namespace exactsplit
