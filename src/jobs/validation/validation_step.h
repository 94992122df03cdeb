#pragma once

#include <cstdint>
#include <memory>

#include "model/policy.h"
#include "step/job_context.h"
#include "step/step.h"

namespace exactsplit {

// The rows of the whole input. row_count + filtered_row_count is the inventory's row count.
struct RowTotals {
  ClassCounts class_counts;
  uint64_t row_count = 0;  // The sum of class_counts.
  uint64_t filtered_row_count = 0;
};

// Returns the step that applies input.filter and counts the rows of each class. Its progress runs from 0 to
// `progress_end`. `context` must outlive it.
std::unique_ptr<Step> create_validation_step(const JobContext& context, double progress_end);

// Returns the totals in that step's decision. Throws kRefused for unknown labels or treatments, naming them, and if
// input.filter removes every row. Labels and treatments of filtered rows are not checked.
RowTotals read_validation_decision(const JobContext& context, const ResultEntries& decision);

// Throws kRefused if a declared treatment has fewer than min_treatment_rows rows.
void check_treatment_rows(const Settings& settings, const ClassCounts& class_counts);

}  // namespace exactsplit
