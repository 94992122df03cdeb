#include "common/mount.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <optional>

namespace exactsplit {

namespace fs = std::filesystem;

namespace {

// Returns the device and the mount of `path`, or nothing if it is absent. A bind mount can have its parent's device.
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

}  // namespace

fs::path find_mount_point(const fs::path& directory) {
  std::error_code error;
  fs::path mount_point;
  std::optional<std::pair<dev_t, std::string>> mount;
  for (fs::path path = fs::weakly_canonical(directory, error);; path = path.parent_path()) {
    if (const auto path_mount = identify_mount(path)) {
      if (mount && path_mount != mount) break;
      mount = path_mount;
      mount_point = path;
    }
    if (!path.has_relative_path()) break;
  }
  return mount_point;
}

void revalidate_ancestors(const std::string& path, size_t offset) {
  for (size_t end = path.find('/', offset); end != std::string::npos; end = path.find('/', end + 1)) {
    const int descriptor = ::open(end == 0 ? "/" : path.substr(0, end).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0 && errno == ENOENT) return;
    if (descriptor >= 0) ::close(descriptor);
  }
}

}  // namespace exactsplit
