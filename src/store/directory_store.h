#pragma once

#include <filesystem>
#include <memory>

#include "store/store.h"

namespace exactsplit {

// Returns a store with one file for each object under `root`. The file system must support hard links. Once the store
// has written to `root`, a missing root is an outage, such as a lost mount, and is not created again.
// See open_store for `marker_key`.
std::unique_ptr<Store> open_directory_store(const std::filesystem::path& root, const std::string& marker_key);

}  // namespace exactsplit
