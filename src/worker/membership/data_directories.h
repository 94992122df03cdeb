#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "common/worker_identity.h"

// The store's records of each worker's --data-directory. They outlive the worker, so that clients can keep their
// outputs apart from its local:// files while it is stopped.
namespace exactsplit {

class Store;

// Returns the record of `data_directory`, or null if that is empty or not UTF-8. Reads the directory's status.
nlohmann::json describe_data_directory(const WorkerIdentity& worker, const std::filesystem::path& data_directory);

// Stores a result of describe_data_directory, unless it is null.
void record_data_directory(Store& store, const nlohmann::json& record);

// Returns an array of the intact records of all pools, each with `host`, `path` and an optional `device_and_inode`.
nlohmann::json list_data_directories(Store& store);

}  // namespace exactsplit
