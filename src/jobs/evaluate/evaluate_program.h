#pragma once

#include "step/job_context.h"

// The job kind "evaluate": the counts and estimates of a saved policy on the job's rows. See docs/analysis.md.
namespace exactsplit {

// Throws kRefused for invalid `parameters`.
void validate_evaluate_request(const nlohmann::json& parameters, const Job& job);

std::unique_ptr<JobProgram> create_evaluate_program(const JobContext& context);

}  // namespace exactsplit
