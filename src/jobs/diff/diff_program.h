#pragma once

#include "step/job_context.h"

// The job kind "diff": counts the rows whose decisions differ between two saved policies, and optionally estimates the
// difference of their values. See docs/analysis.md.
namespace exactsplit {

// Throws kRefused for invalid `parameters`.
void validate_diff_request(const nlohmann::json& parameters, const Job& job);

// See ProgramTraits::find_row_policy. Throws kRefused for invalid `parameters`.
const nlohmann::json* find_diff_row_policy(const nlohmann::json& parameters);

std::unique_ptr<JobProgram> create_diff_program(const JobContext& context);

}  // namespace exactsplit
