#pragma once

#include <memory>

#include "jobs/train/level.h"
#include "step/summary_step.h"

namespace exactsplit {

// Returns the step that checks `columns` for confounding at the root, or null if there are none. Its decision has at
// most the kConfounding entry. `context`, `counter` and the columns must outlive the step.
std::unique_ptr<Step> create_confounding_step(const JobContext& context, const NodeCounter& counter, ColumnSpan columns,
                                              uint64_t row_count, ProgressRange progress);

}  // namespace exactsplit
