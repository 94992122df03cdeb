#pragma once

#include <memory>

#include "step/job_context.h"

// The kind prepare: stores the blocks of a job's columns at their holders and, with the parameter "output", in shared
// storage. It first freezes a manifest unless the job cites one. Its result is a JSON summary.
namespace exactsplit {

void validate_prepare_request(const nlohmann::json& parameters, const Job& job);
std::unique_ptr<JobProgram> create_prepare_program(const JobContext& context);

}  // namespace exactsplit
