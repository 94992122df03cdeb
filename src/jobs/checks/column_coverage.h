#pragma once

#include <memory>
#include <string>
#include <vector>

#include "step/job_context.h"
#include "step/summary_step.h"

namespace exactsplit {

// Returns a CounterStep with a counter for each of `column_names`. It is positive if a file with a counted row lacks
// the column, or if any file has it twice. `context` must outlive the step, which must follow the validation step.
std::unique_ptr<Step> create_column_coverage_step(const JobContext& context, std::vector<std::string> column_names,
                                                  ProgressRange progress);

}  // namespace exactsplit
