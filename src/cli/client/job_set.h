#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/client/job_client.h"

namespace exactsplit {

// Runs the jobs at `job_paths` at the same time, each as `request` with its own document. A job's name is its path
// below the deepest directory that holds all of them, without the extension. Writes NAME.policy.json and
// NAME.report.json of each succeeded job to `output_directory`, and prints one line for each job. A request id gets the
// suffix "/NAME". An error of one job does not stop the others: the function then throws one with the first one's kind.
void run_job_set(const ClusterOptions& cluster, const JobRequest& request,
                 const std::vector<std::filesystem::path>& job_paths, const std::filesystem::path& output_directory);

}  // namespace exactsplit
