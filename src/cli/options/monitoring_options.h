#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/command_line.h"

namespace exactsplit {

// The options --max-psi and --fail-on-violation.
struct MonitoringOptions {
  std::string max_psi;
  bool fails_on_violation = false;

  void add_options(CommandLine command);
  // Returns the argument of parse_decision_limits. Throws kRefused.
  [[nodiscard]] nlohmann::json build_parameters() const;
};

// Prints a warning to standard error for each element of the member "stability" that has drift.
void warn_of_drift(const nlohmann::json& summary);

}  // namespace exactsplit
