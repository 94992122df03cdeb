#include "cli/local/cluster_registration.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/file.h"
#include "common/hash.h"
#include "store/s3_client.h"
#include "store/store.h"
#include "worker/job_store/store_check.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Returns the top directory of the file system that holds `directory`, or would hold it.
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

// An unmounted volume leaves its mount point behind. A store that the user deleted is absent from the same file system.
bool is_deleted(const fs::path& directory, const fs::path& previous_mount_point) {
  std::error_code error;
  return !fs::exists(fs::symlink_status(directory, error)) && find_mount_point(directory) == previous_mount_point;
}

// Returns what identifies a store in the history: its normalized directory, or its server and URI.
std::string get_store_location(const std::string& store_uri) {
  if (const auto path = parse_store_directory(store_uri)) {
    return (fs::absolute(*path) / "").lexically_normal().parent_path();
  }
  return get_configured_endpoint() + ' ' + store_uri.substr(0, store_uri.find_last_not_of('/') + 1);
}

}  // namespace

void register_credentials(const CredentialsOption& credentials, const std::string& store_uri, bool may_replace_store) {
  const std::unique_ptr<Store> store = open_store(store_uri);
  const std::string cluster_id = credentials.load_or_create_file().cluster_id;
  const bool is_directory = parse_store_directory(store_uri).has_value();

  // An empty volume looks like a new store, so a file beside the credentials records each store. Its content is a
  // directory's mount point.
  const std::string location = get_store_location(store_uri);
  const fs::path history_directory = credentials.get_path().string() + ".stores";
  const fs::path history_path = history_directory / compute_sha256(cluster_id + location);
  // Without the lock, a store that another process is creating again would look like an empty mount point.
  const std::unique_ptr<FILE, int (*)(FILE*)> lock_file(std::fopen(credentials.get_path().c_str(), "re"), std::fclose);
  if (lock_file && !is_cluster_registered(*store, cluster_id)) ::flock(fileno(lock_file.get()), LOCK_EX);
  const std::optional<Bytes> previous_mount_point = read_file(history_path);
  if (previous_mount_point && !may_replace_store && !(is_directory && is_deleted(location, *previous_mount_point)) &&
      !is_cluster_registered(*store, cluster_id)) {
    throw_refused(
        "cannot use store {0:?}: it no longer has cluster_id={1}; mount its volume, or start a new store there with "
        "`exactsplit cluster credentials --store {0:?} --output {2:?}`",
        is_directory ? location : store_uri, cluster_id, credentials.get_path().string());
  }
  register_cluster(*store, cluster_id);
  const std::string mount_point = is_directory ? find_mount_point(location).string() : "";
  std::error_code error;
  fs::create_directory(history_directory, error);
  // Credentials may lie in a read-only directory.
  if (mount_point != previous_mount_point && ::access(history_directory.c_str(), W_OK) == 0) {
    replace_file(history_path, mount_point);
  }
}

}  // namespace exactsplit
