#pragma once

#include <set>
#include <string>

#include "worker/retention/gc_run.h"

namespace exactsplit {

// Returns the characters of `key` that a job id after `prefix` would have.
std::string extract_job_id(const std::string& key, const std::string& prefix);

// Returns whether an entry below kUsePrefix precedes the run's cutoff.
bool is_old_use(const GcRun& run, const StoreEntry& entry);

// Returns those of `keys`, which are keys of manifests, inventories and listings, that nothing references. If the
// references of a job are unknown, returns none that it may reference, and adds a warning.
//
// Every writer stores its reference before it looks up the object's generation and its copies. So either this call
// finds the reference, or the writer finds each marker and each removal that preceded the call.
std::set<std::string> select_unreferenced_keys(GcRun& run, std::set<std::string> keys);

}  // namespace exactsplit
