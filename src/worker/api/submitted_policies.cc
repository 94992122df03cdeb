#include "worker/api/submitted_policies.h"

#include <nlohmann/json.hpp>

#include "scoring/policy_check.h"
#include "worker/api/handler.h"
#include "worker/api/request_memory.h"

namespace exactsplit {
namespace {

// A policy is usable without its manifest: if that is absent, corrupt or too large for this worker.
std::shared_ptr<const Manifest> find_manifest(ApiContext& context, const std::string& digest) {
  try {
    return load_manifest_for_request(context, digest);
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    return nullptr;
  }
}

}  // namespace

void check_submitted_policies(ApiContext& context, const nlohmann::json& parameters) {
  for (const char* key : {"old_policy", "policy"}) {
    if (!parameters.contains(key)) continue;
    const Policy policy = parse_policy(parameters.at(key).dump());
    check_policy_counts(policy);
    if (const auto manifest = find_manifest(context, policy.manifest)) check_policy_edges(policy, *manifest);
  }
}

}  // namespace exactsplit
