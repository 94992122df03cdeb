#pragma once

#include <functional>
#include <set>
#include <string>

#include "common/error.h"
#include "worker/membership/worker_directory.h"

namespace exactsplit {

using PathSet = std::set<std::string>;

// A worker's listing is incomplete, because `paths` are absent on it and present on another worker.
struct MissingMountError : Error {
  MissingMountError(const WorkerIdentity& worker, PathSet missing_paths);

  PathSet paths;
};

// Throws MissingMountError if a reachable peer has one of this worker's `absent_paths`. `find_present_paths` asks one
// peer, and is called concurrently.
void check_absent_paths(const PathSet& absent_paths, WorkerDirectory& worker_directory,
                        const std::function<PathSet(const WorkerIdentity&)>& find_present_paths);

}  // namespace exactsplit
