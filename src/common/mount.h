#pragma once

#include <filesystem>
#include <string>

// What a process must know of volumes that can be unmounted, or that other machines change. Thread-safe.
namespace exactsplit {

// Returns the top directory of the file system that holds `directory`, or would hold it.
std::filesystem::path find_mount_point(const std::filesystem::path& directory);

// Makes a following "no such file" for `path` reliable. An NFS client caches that answer until it fetches the
// attributes of the parent directory again, which opening the directory forces (close-to-open consistency). Opens the
// ancestors that have at least `offset` characters.
void revalidate_ancestors(const std::string& path, size_t offset = 0);

}  // namespace exactsplit
