#pragma once

#include <string>

#include "model/policy.h"

namespace exactsplit {

// Returns the text of `show`: a summary, the tree and the cutoffs. Its only control characters are the line ends.
// Thread-safe.
std::string render_policy_text(const Policy& policy);

}  // namespace exactsplit
