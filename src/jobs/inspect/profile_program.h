#pragma once

#include "shard/row_classes.h"
#include "step/job_context.h"
#include "step/summary_step.h"

// The job kind "profile": statistics of the values of each of the job's columns. See docs/api.md.
namespace exactsplit {

// Returns the classes by which a shard's rows enter a RepetitionSample. Thread-safe.
using RowClassSource = std::function<std::shared_ptr<const RowClasses>(RowRange)>;

// Returns the step that profiles the columns, or null if there is none. `context` must outlive it.
std::unique_ptr<Step> create_profile_step(const JobContext& context, std::vector<std::string> column_names,
                                          ProgressRange progress, RowClassSource get_classes);
// Returns the statistics of each column, as in the result of a "profile" job.
std::vector<nlohmann::json> read_profile_decision(const ResultEntries& decision);

// Throws kRefused for invalid `parameters`.
void validate_profile_request(const nlohmann::json& parameters, const Job& job);

std::unique_ptr<JobProgram> create_profile_program(const JobContext& context);

}  // namespace exactsplit
