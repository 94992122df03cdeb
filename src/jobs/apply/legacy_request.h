#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>

namespace exactsplit {

struct Settings;

// Returns each "request_digest" that a release from 0.2.0 to 0.4.1 may have written to the _JOB of this apply job. It
// covers everything that determines the output. `job_settings` are parsed with the job's reader version.
std::set<std::string> compute_legacy_request_digests(const std::string& inventory_digest, const Settings& job_settings,
                                                     const nlohmann::json& parameters);

}  // namespace exactsplit
