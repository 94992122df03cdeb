#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

// What a process must know of volumes that can be unmounted, or that other machines change. Thread-safe.
namespace exactsplit {

// Returns the resolved `path` if it exists, and otherwise its deepest existing ancestor. Follows dangling links.
std::filesystem::path find_existing_ancestor(const std::filesystem::path& path);

// Returns the top directory of the file system that holds `directory`, or would hold it.
std::filesystem::path find_mount_point(const std::filesystem::path& directory);

// Returns the inodes, in decimal, of find_existing_ancestor(directory) and its ancestors up to their mount point.
std::vector<std::string> list_ancestor_inodes(const std::filesystem::path& directory);

bool is_network_file_system(const std::filesystem::path& path);

// Returns a digest that is equal for two processes if the same file system holds `directory`, or would hold it. It
// tells apart the local disks of different machines, but not two network file systems.
std::string compute_file_system_id(const std::filesystem::path& directory);

// A mounted file system, as other machines that share it can recognize it.
struct Volume {
  std::string mount_point;    // Empty if it is unknown.
  uint64_t inode = 0;         // Of its top directory.
  bool is_read_only = false;  // By its mount options, or by the permissions of the directory in question.
};

void to_json(nlohmann::json& document, const Volume& volume);
void from_json(const nlohmann::json& document, Volume& volume);

// Returns the volume that holds `directory`, or would hold it.
Volume find_volume(const std::filesystem::path& directory);

// Returns whether the mount point of `volume` is a proper descendant of that of `other`.
bool is_mounted_below(const Volume& volume, const Volume& other);

// Returns whether `directory` is on `volume` for another machine, but here in its empty mount point. The machine that
// exports the volume has no such mount either, but has the same inode there.
bool is_volume_missing(const Volume& volume, const std::filesystem::path& directory);

// Makes a following "no such file" for `path` reliable. An NFS client caches that answer until it fetches the
// attributes of the parent directory again, which opening the directory forces (close-to-open consistency). Opens the
// ancestors that have at least `offset` characters.
void revalidate_ancestors(const std::string& path, size_t offset = 0);

}  // namespace exactsplit
