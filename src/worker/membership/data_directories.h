#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "common/worker_identity.h"

// The store's records of each worker's --data-directory. They outlive the worker, so that clients can keep their
// outputs apart from its local:// files while it is stopped.
namespace exactsplit {

class Store;

// Does nothing if `data_directory` is empty or not UTF-8.
void record_data_directory(Store& store, const WorkerIdentity& worker, const std::filesystem::path& data_directory);

// Returns an array of the intact records of all pools, each with `host` and `path`.
nlohmann::json list_data_directories(Store& store);

}  // namespace exactsplit
