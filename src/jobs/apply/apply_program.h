#pragma once

#include "step/job_context.h"

// The job kind "apply": writes a saved policy's decisions for each row as Parquet. See docs/analysis.md.
namespace exactsplit {

class JsonField;

// Throws kRefused unless `field` is an absolute path or an s3:// URI.
std::string parse_output(const JsonField& field);

// Returns the output of the job whose file _SUCCESS holds `summary`.
JobOutput create_apply_output(const Bytes& summary);

// Throws kRefused for invalid `parameters`.
void validate_apply_request(const nlohmann::json& parameters, const Job& job);

std::unique_ptr<JobProgram> create_apply_program(const JobContext& context);

}  // namespace exactsplit
