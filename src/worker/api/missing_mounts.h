#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <span>
#include <string>

#include "common/error.h"
#include "common/mount.h"
#include "input/inventory/absent_paths.h"
#include "input/inventory/input_file.h"
#include "worker/membership/worker_directory.h"

namespace exactsplit {

// A worker's listing lacks files that another worker has. A complete one is taken where all of `paths` are present.
struct MissingMountError : Error {
  MissingMountError(const std::string& message, PathSet required_paths)
      : Error(ErrorKind::kRefused, message), paths(std::move(required_paths)) {}

  PathSet paths;
};

using VolumesByPath = std::map<SelectedPath, Volume>;

// Returns those of `paths` that are present on this worker, and with an unknown volume those that give an I/O error.
VolumesByPath find_present_paths(const PathSet& paths);

// Throws MissingMountError if a peer has one of the `absent_paths` of the listing that gave `files`. `ask_peer` returns
// a peer's find_present_paths, and is called concurrently. Retries for `timeout` until most of the pool has answered,
// and nobody with an I/O error.
void check_absent_paths(const PathSet& absent_paths, std::span<const InputFile> files,
                        WorkerDirectory& worker_directory, std::chrono::milliseconds timeout,
                        const std::function<VolumesByPath(const WorkerIdentity&, const PathSet&)>& ask_peer);

}  // namespace exactsplit
