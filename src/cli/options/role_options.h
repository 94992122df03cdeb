#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cli/command_line.h"

namespace exactsplit {

// Returns the parts of `text` before and after its last "=". Without one, throws kRefused, naming the `option` and its
// `expected_form`.
std::pair<std::string, std::string> split_assignment(std::string_view option, const std::string& text,
                                                     std::string_view expected_form);

// The options that name the outcome, costs, weights and propensities of rows.
struct RoleOptions {
  std::string outcome_column;
  std::string resolution;
  std::vector<std::string> costs;  // Each is TREATMENT=COST.
  std::string weight_column;
  std::string propensity_column;

  void add_options(CommandLine command);
  // Returns an object with those of "outcome", "costs", "weight_column" and "propensity_column" that are given. Throws
  // kRefused.
  [[nodiscard]] nlohmann::json build_parameters() const;
};

}  // namespace exactsplit
