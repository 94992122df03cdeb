#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "step/job_context.h"

namespace exactsplit {

// Throws kRefused unless `parameters` is an object whose only key, if any, is the boolean "spill_generated_bins".
void validate_train_request(const nlohmann::json& parameters, const Job& job);

// Returns the program whose result is the policy bytes. Its details are row_count, filtered_row_count, manifest (the
// digest of the stored manifest) and data_fingerprint.
std::unique_ptr<JobProgram> create_train_program(const JobContext& context);

}  // namespace exactsplit
