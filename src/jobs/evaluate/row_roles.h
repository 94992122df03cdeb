#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "model/json_field.h"
#include "model/settings.h"

// The columns from which a value is estimated. They may differ from those of a policy's training. Thread-safe.
namespace exactsplit {

// Returns `settings` with the "outcome", "costs", "weight_column", "propensity_column" and "subject_column" of a job's
// `parameters`. A role that those lack comes from the first of `defaults` that has it, and then from `settings`. Throws
// kRefused.
Settings assign_row_roles(Settings settings, const JsonField& parameters,
                          const std::vector<const Settings*>& defaults = {});

// Throws kRefused if the "costs" of `parameters` name a treatment that `settings` lack.
void check_cost_treatments(const Settings& settings, const JsonField& parameters);

// Returns the member "roles" of a result. Requires settings.sums.
nlohmann::json describe_row_roles(const Settings& settings);

}  // namespace exactsplit
