#pragma once

#include "model/json_field.h"
#include "model/policy.h"

namespace exactsplit {

// Rewrites two policies so that their values are comparable. Both get the treatments of `old_policy` followed by the
// others of `new_policy`, and the payoffs of `new_policy` where it has them. Throws kRefused if they lack treatments,
// or if their labels, controls or strata columns differ.
// Returns the settings of the compared rows, which have the roles of the job's `parameters`, else of the new policy,
// else of the old one. They have the strata of `new_policy`, unless only `old_policy` has strata.
Settings align_policies(Policy& old_policy, Policy& new_policy, const JsonField& parameters);

}  // namespace exactsplit
