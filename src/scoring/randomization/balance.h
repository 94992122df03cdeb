#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/settings.h"
#include "scoring/class_counts.h"

namespace exactsplit {

// Returns the sum of (O - E)^2 / max(O, E) over the treatments of `side_counts`, a subset of `node_counts`.
Rational compute_imbalance(CountSpan node_counts, CountSpan side_counts);

// Throws kRefused if the treatment shares differ between `side_counts` and the rest of `node_counts`, unless
// treatment.check_balance is false. The side is the left child of a winning split, or the selection of a winning uplift
// cutoff, on the column `column_name`. Thread-safe.
void check_balance(const Settings& settings, std::string_view column_name, uint32_t node_id, CountSpan node_counts,
                   CountSpan side_counts, const std::optional<std::string>& stratum = std::nullopt);

}  // namespace exactsplit
