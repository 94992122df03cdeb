#pragma once

#include <set>
#include <string>

#include "worker/retention/gc_run.h"

namespace exactsplit {

// Returns the characters of `key` that a job id after `prefix` would have.
std::string extract_job_id(const std::string& key, const std::string& prefix);

// Returns the time of a key below kUsePrefix.
int64_t parse_use_time(const std::string& key);

// While a run removes the duplicate at KEY, an empty object at this prefix, followed by "KEY,RUN_ID", keeps other runs
// from removing the retained copy.
inline const std::string kClaimPrefix = "gc/claims/";

// Returns those of `keys`, which are keys of manifests, inventories and listings, that nothing references. If the
// references of a job are unknown, returns none that it may reference, and adds a warning.
//
// Every writer stores its reference before it checks that the object exists. So if an object was absent when this call
// began, either the call finds the reference, or the writer finds the object absent.
std::set<std::string> select_unreferenced_keys(GcRun& run, std::set<std::string> keys);

}  // namespace exactsplit
