#pragma once

#include "step/job_context.h"

// The job kind "describe": the columns of the input, and its label and treatment values. See docs/api.md.
namespace exactsplit {

// Throws kRefused for invalid `parameters`.
void validate_describe_request(const nlohmann::json& parameters, const Job& job);

std::unique_ptr<JobProgram> create_describe_program(const JobContext& context);

}  // namespace exactsplit
