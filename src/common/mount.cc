#include "common/mount.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "common/hash.h"

namespace exactsplit {

namespace fs = std::filesystem;

namespace {

// Returns the device and the mount of `path`, or nothing if it is absent. A bind mount can have its parent's device.
// The mount is empty if `path` cannot be opened.
std::optional<std::pair<dev_t, std::string>> identify_mount(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  const int descriptor = ::open(path.c_str(), O_PATH | O_CLOEXEC);
  std::ifstream stream("/proc/self/fdinfo/" + std::to_string(descriptor));
  std::string line;
  while (std::getline(stream, line) && !line.starts_with("mnt_id:")) line.clear();
  if (descriptor >= 0) ::close(descriptor);
  return std::pair(status.st_dev, line);
}

// Returns 0 if `path` is absent.
uint64_t find_inode(const fs::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

bool is_proper_descendant(const fs::path& path, const fs::path& ancestor) {
  const auto [name, ancestor_name] = std::ranges::mismatch(path, ancestor);
  return !ancestor.empty() && ancestor_name == ancestor.end() && name != path.end();
}

bool is_write_denied(const fs::path& directory) {
  if (::access(directory.c_str(), R_OK | W_OK | X_OK) == 0) return false;
  if (errno != ENOENT) return errno == EACCES;
  const fs::path ancestor = find_existing_ancestor(directory);
  return ::access(ancestor.c_str(), W_OK | X_OK) != 0 && errno == EACCES;
}

// Returns "" if `path` is unreadable.
std::string read_first_line(const char* path) {
  std::ifstream stream(path);
  std::string line;
  std::getline(stream, line);
  return line;
}

}  // namespace

fs::path find_existing_ancestor(const fs::path& path) {
  constexpr int kMaxLinkCount = 40;  // As in Linux.
  std::error_code error;
  fs::path ancestor = fs::weakly_canonical(path, error);
  for (int link_count = 0; ancestor.has_relative_path() && !fs::exists(ancestor, error);) {
    const fs::path target = fs::read_symlink(ancestor, error);
    ancestor = ancestor.parent_path();
    if (!target.empty() && ++link_count <= kMaxLinkCount) ancestor = fs::weakly_canonical(ancestor / target, error);
  }
  return ancestor;
}

fs::path find_mount_point(const fs::path& directory) {
  fs::path mount_point;
  std::optional<std::pair<dev_t, std::string>> mount;
  for (fs::path path = find_existing_ancestor(directory);; path = path.parent_path()) {
    if (const auto path_mount = identify_mount(path)) {
      const bool has_mount_ids = mount && !mount->second.empty() && !path_mount->second.empty();
      if (mount && (has_mount_ids ? path_mount != mount : path_mount->first != mount->first)) break;
      mount = path_mount;
      mount_point = path;
    }
    if (!path.has_relative_path()) break;
  }
  return mount_point;
}

std::vector<std::string> list_ancestor_inodes(const fs::path& directory) {
  const fs::path mount_point = find_mount_point(directory);
  std::vector<std::string> inodes;
  for (fs::path path = find_existing_ancestor(directory);; path = path.parent_path()) {
    inodes.push_back(std::to_string(find_inode(path)));
    if (path == mount_point || !path.has_relative_path()) return inodes;
  }
}

bool is_network_file_system(const fs::path& path) {
  // NFS, CIFS, SMB2, Ceph, Lustre and GPFS.
  constexpr std::array<uint32_t, 6> kTypes = {0x6969, 0xff534d42, 0xfe534d42, 0x00c36400, 0x0bd00bd0, 0x47504653};
  struct statfs status{};
  return ::statfs(path.c_str(), &status) == 0 && std::ranges::count(kTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

std::string compute_file_system_id(const fs::path& directory) {
  const fs::path mount_point = find_mount_point(directory);
  std::string id = std::to_string(find_inode(mount_point));
  if (const auto mount = identify_mount(mount_point); mount && !is_network_file_system(mount_point)) {
    id += fmt::format(" {} {} {}", mount->first, read_first_line("/etc/machine-id"),
                      read_first_line("/proc/sys/kernel/hostname"));
  }
  return compute_sha256(id);
}

void to_json(nlohmann::json& document, const Volume& volume) {
  document = {{"mount_point", volume.mount_point}, {"inode", std::to_string(volume.inode)}};
  if (volume.is_read_only) document["is_read_only"] = true;
}

void from_json(const nlohmann::json& document, Volume& volume) {
  document.at("mount_point").get_to(volume.mount_point);
  volume.inode = std::stoull(document.at("inode").get<std::string>());
  volume.is_read_only = document.value("is_read_only", false);
}

Volume find_volume(const fs::path& directory) {
  fs::path mount_point = find_mount_point(directory);
  // A path below an inaccessible directory cannot be resolved.
  for (fs::path path = directory; mount_point.empty() && path.has_relative_path();) {
    path = path.parent_path();
    mount_point = find_mount_point(path);
  }
  struct statvfs status{};
  const bool is_read_only = ::statvfs(mount_point.c_str(), &status) == 0 && (status.f_flag & ST_RDONLY) != 0;
  return {mount_point, find_inode(mount_point), is_read_only || is_write_denied(directory)};
}

bool is_mounted_below(const Volume& volume, const Volume& other) {
  return is_proper_descendant(volume.mount_point, other.mount_point);
}

bool is_volume_missing(const Volume& volume, const fs::path& directory) {
  if (!is_mounted_below(volume, find_volume(directory)) || find_inode(volume.mount_point) == volume.inode) return false;
  // Other machines may reach volume.mount_point through a link, so the exported directory can have another path.
  // Ancestors of volume.mount_point are excluded: their inodes can be equal by chance, as for the roots of two disks.
  for (fs::path path = find_existing_ancestor(directory);
       path.has_relative_path() && !is_proper_descendant(volume.mount_point, path); path = path.parent_path()) {
    if (find_inode(path) == volume.inode) return false;
  }
  return true;
}

void revalidate_ancestors(const std::string& path, size_t offset) {
  for (size_t end = path.find('/', offset); end != std::string::npos; end = path.find('/', end + 1)) {
    const int descriptor = ::open(end == 0 ? "/" : path.substr(0, end).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0 && errno == ENOENT) return;
    if (descriptor >= 0) ::close(descriptor);
  }
}

}  // namespace exactsplit
