#pragma once

#include <cstdint>
#include <filesystem>

// The room for this process's cache files. Thread-safe.
namespace exactsplit {

// Makes the cache stop growing when its file system has only `size_bytes` available, whichever process filled it.
void set_disk_reserve(uint64_t size_bytes);

// Returns how many bytes files in `directory`, which need not exist yet, may take while leaving the reserve, and at
// least some headroom, for the file system's other users, such as the store.
uint64_t measure_available_bytes(std::filesystem::path directory);

}  // namespace exactsplit
