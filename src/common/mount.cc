#include "common/mount.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <optional>

namespace exactsplit {

namespace fs = std::filesystem;

fs::path find_mount_point(const fs::path& directory) {
  std::error_code error;
  fs::path mount_point;
  std::optional<dev_t> device;
  for (fs::path path = fs::weakly_canonical(directory, error);; path = path.parent_path()) {
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0) {
      if (device && status.st_dev != *device) break;
      device = status.st_dev;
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
