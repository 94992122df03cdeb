#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/error.h"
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

// Returns this worker's response to a request of check_absent_paths.
nlohmann::json answer_mount_request(const nlohmann::json& request);

// Returns the paths that answer_mount_request examines.
std::vector<std::string> list_requested_paths(const nlohmann::json& request);

// Compares the listing that gave `absent_paths` and `files` with the peers' views. `ask_peer` returns a peer's
// answer_mount_request, and is called concurrently. Retries for `timeout` until most of the pool has answered, and
// nobody with an I/O error. If the listing has a directory without data or a broken link, it waits as long for every
// peer that has a lease. If a peer has data that the listing lacked, throws one of:
//   kUnavailable: this worker now has it too.
//   kRefused: the peer has another version of a listed file, so either view may be a stale copy.
//   MissingMountError: otherwise.
void check_absent_paths(const AbsentPaths& absent_paths, std::span<const InputFile> files,
                        WorkerDirectory& worker_directory, std::chrono::milliseconds timeout,
                        const std::function<nlohmann::json(const WorkerIdentity&, nlohmann::json request)>& ask_peer);

}  // namespace exactsplit
