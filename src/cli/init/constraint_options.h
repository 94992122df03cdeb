#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cli/command_line.h"

namespace exactsplit {

// The options of `init` that draft the key `constraints` (docs/budgets.md).
struct ConstraintOptions {
  std::vector<std::string> max_shares;  // Each is TREATMENT=SHARE.
  std::string max_cost;
  std::string max_rate;  // COLUMN=RATE.
  std::string score_column;

  void add_options(CommandLine command);
  // Returns the column of --max-rate, or the empty string. Throws kRefused.
  [[nodiscard]] std::string get_rate_column() const;
  // Returns null if no option is given. Throws kRefused. The job's parser validates the values.
  [[nodiscard]] nlohmann::json build_constraints() const;
};

}  // namespace exactsplit
