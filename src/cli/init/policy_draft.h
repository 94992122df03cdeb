#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cli/client/cluster_client.h"
#include "cli/options/input_options.h"

namespace exactsplit {

// The arguments of `init --from`.
struct PolicyDraftOptions {
  std::filesystem::path source_path;  // A policy or a bundle.
  std::vector<std::string> regrown_nodes;
};

// Returns the job that trained the policy, with its manifest cited and its tree fixed except for the regrown subtrees.
// `input` replaces parts of the job's. A bundle's manifest is copied to the store. Throws kRefused.
nlohmann::json draft_job_from_policy(const PolicyDraftOptions& options, const InputOptions& input,
                                     const ClusterOptions& cluster);

}  // namespace exactsplit
