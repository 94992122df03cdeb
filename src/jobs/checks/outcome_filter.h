#pragma once

#include <string_view>

#include "model/settings.h"

namespace exactsplit {

// Throws kRefused if the filter of `settings` selects rows by their outcome, which the treatment may have changed. A
// condition on a label may remove unknown labels, but not a declared one. `counts` are the class counts of the selected
// rows in any number of strata, and `option` skips the check. Thread-safe.
void check_outcome_filter(const Settings& settings, CountSpan counts, std::string_view option);

}  // namespace exactsplit
