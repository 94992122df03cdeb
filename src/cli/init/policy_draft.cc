#include "cli/init/policy_draft.h"

#include <algorithm>
#include <set>

#include "audit/bundle.h"
#include "cli/client/job_client.h"
#include "cli/client/training_job.h"
#include "cli/files.h"
#include "model/job.h"
#include "model/settings_json.h"
#include "model/split_rules.h"
#include "render/rule_text.h"
#include "scoring/policy/policy_check.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

// Accepts the ids that `show` prints, and those with an unquoted stratum.
const PolicyNode& find_named_node(const Policy& policy, const std::string& name) {
  const auto node = std::ranges::find_if(policy.nodes, [&](const PolicyNode& candidate) {
    return name == format_node_id(candidate) ||
           (candidate.stratum && name == fmt::format("{}/{}", *candidate.stratum, candidate.id));
  });
  if (node == policy.nodes.end()) {
    throw_refused("invalid --regrow {:?}: the policy has no such node; expected an id such as {}", name,
                  format_node_id(policy.nodes.back()));
  }
  return *node;
}

Json list_fixed_nodes(const Policy& policy, const std::vector<std::string>& regrown_nodes) {
  std::set<const PolicyNode*> free_nodes;
  for (const std::string& name : regrown_nodes) free_nodes.insert(&find_named_node(policy, name));
  Json entries = Json::array();
  for (const PolicyNode& node : policy.nodes) {
    if (free_nodes.contains(find_parent(policy, node))) free_nodes.insert(&node);
    if (!free_nodes.contains(&node)) entries.push_back(convert_fixed_node_to_json({node.stratum, node.id, node.split}));
  }
  return entries;
}

}  // namespace

Json draft_job_from_policy(const PolicyDraftOptions& options, const InputOptions& input,
                           const ClusterOptions& cluster) {
  const Bytes source = read_user_file(options.source_path);
  const auto bundle = has_bundle_signature(source) ? std::optional(decode_bundle(source)) : std::nullopt;
  const Policy policy = parse_policy(bundle ? bundle->policy : source);
  check_policy_counts(policy);
  if (!policy.settings.tree) throw_refused("cannot draft a job from {}: it has no tree", options.source_path.string());
  Json fixed_nodes = list_fixed_nodes(policy, options.regrown_nodes);

  ClusterClient client(cluster);
  if (bundle) client.send_long_request({.method = "POST", .path = "/v1/manifests/encoded", .body = bundle->manifest});
  const OutcomeSummary outcome =
      parse_outcome_summary(bundle ? bundle->outcome : fetch_job_outcome(client, get_job_of_policy(client, policy)));
  Json job = outcome.job_document;
  job["input"] = input.build_input(job.at("input"));
  // The filter may exclude a holdout, so only another filter replaces it.
  if (const Json& old_input = outcome.job_document.at("input");
      old_input.contains("filter") && !job["input"].contains("filter")) {
    job["input"]["filter"] = old_input.at("filter");
    fmt::println(stderr, "note: --job has no input.filter, so the job keeps the policy's");
  }
  if (const Json types = input.build_types(); !types.empty()) job["types"].update(types);
  std::ignore = parse_job(job);
  job.erase("max_bins");
  job["manifest"] = outcome.manifest_digest;
  job["format"] = kLatestResultFormat;
  if (policy.settings.format < 2) {
    fmt::println(stderr, "warning: fixed splits need format 2, whose treatments and cutoffs need more evidence");
    job["tree"] = convert_settings_to_json(policy.settings).at("tree");  // Format 2 has other defaults.
  }
  fmt::println(stderr, "fixed {} of the policy's {} nodes", fixed_nodes.size(), policy.nodes.size());
  if (policy.settings.tree->runner_up_count > 0 && !fixed_nodes.empty()) {
    fmt::println(stderr, "their runner-ups need a search of all rows; set tree.runner_up_count to 0 for a faster job");
  }
  job["tree"]["fixed_splits"] = std::move(fixed_nodes);
  return job;
}

}  // namespace exactsplit
