#pragma once

#include <functional>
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

using TotalsVisitor = std::function<void(TotalsView)>;

// Returns by how much the terms of the groups exceed their limit, if they do. `visit_groups` passes each group that has
// rows, and may be called twice. Every treatment must have rows in `root`. Throws kInternal unless the groups sum to
// it.
std::optional<Rational> compute_propensity_excess(const Settings& settings, TotalsView root,
                                                  const std::function<void(const TotalsVisitor&)>& visit_groups);

// Returns an entry if the treatments' weights depend on the column. `settings` are those of a Stratum, and `histogram`
// has all bins of its `root`. Throws kInternal unless they sum to it.
std::optional<Bytes> create_propensity_entry(const Settings& settings, TotalsView root, std::string_view column_name,
                                             ColumnKind kind, const SumHistogram& histogram);

// Throws kRefused, naming the column of `entry`.
[[noreturn]] void throw_propensity_error(const Settings& settings, ByteView entry,
                                         const std::optional<std::string>& stratum);

}  // namespace exactsplit
