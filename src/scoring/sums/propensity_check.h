#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "model/column.h"
#include "model/settings.h"
#include "model/sums.h"
#include "scoring/sums/sum_histogram.h"

// The propensity check of docs/amounts.md, which replaces the confounding check in a job with sums. Its entries are
// confounding entries, so merge_confounding_entry keeps the worst. All functions are thread-safe.
namespace exactsplit {

// Returns an entry if the treatments' weights depend on the column. `settings` are those of a Stratum, and `histogram`
// has all bins of its `root`. Throws kInternal unless they sum to it.
std::optional<Bytes> create_propensity_entry(const Settings& settings, TotalsView root, std::string_view column_name,
                                             ColumnKind kind, const SumHistogram& histogram);

// Throws kRefused, naming the column of `entry`.
[[noreturn]] void throw_propensity_error(const Settings& settings, ByteView entry,
                                         const std::optional<std::string>& stratum);

}  // namespace exactsplit
