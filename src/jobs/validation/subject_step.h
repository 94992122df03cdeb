#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/rational.h"
#include "step/job_context.h"
#include "step/step.h"

// The design effect of treatment.subject_column (docs/subjects.md).
namespace exactsplit {

// Each two adjacent counters are one bucket of the sketch: its rows of either sign.
inline constexpr size_t kSubjectCounterCount = size_t{1} << 16;

// Returns each row's counter, or kSubjectCounterCount if it has no subject. `classes` are those of `rows`.
std::vector<uint32_t> list_subject_counters(const JobContext& context, RowRange rows, std::span<const uint8_t> classes);

// Returns the design effect of the rows in a sketch with any even number of counters.
Rational estimate_design_effect(std::span<const uint64_t> counters);

// Returns the step that sums a count sketch of the subjects, or null if the job has no subject column. It follows the
// validation step. `context` must outlive it.
std::unique_ptr<Step> create_subject_step(const JobContext& context, double progress);

// Returns the design effect in that step's decision. Throws kRefused if a counted row has no subject, or if the result
// exceeds kMaxDesignEffect.
Rational read_subject_decision(const JobContext& context, const ResultEntries& decision);

}  // namespace exactsplit
