#include "cli/local/cluster_registration.h"

#include <unistd.h>

#include "cli/files.h"
#include "cli/local/file_lock.h"
#include "common/file.h"
#include "common/hash.h"
#include "common/mount.h"
#include "store/s3_client.h"
#include "store/store.h"
#include "worker/job_store/store_check.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// In the history of credentials that were created elsewhere, which may have stores that it does not record.
constexpr const char* kIncompleteHistoryName = "incomplete";

// An unmounted volume leaves its mount point behind. A store that the user deleted is absent from the same file system.
bool is_deleted(const fs::path& directory, const fs::path& previous_mount_point) {
  std::error_code error;
  return !fs::exists(fs::symlink_status(directory, error)) && find_mount_point(directory) == previous_mount_point;
}

// Returns whether `directory` is, or would be created in, an empty directory, such as an unmounted volume leaves.
bool may_be_unmounted(fs::path directory) {
  std::error_code error;
  while (directory.has_relative_path() && !fs::exists(directory, error)) directory = directory.parent_path();
  return fs::is_empty(directory, error) && !error;
}

// Returns what identifies a store in the history: its normalized directory, or its server and URI.
std::string get_store_location(const std::string& store_uri) {
  if (const auto path = parse_store_directory(store_uri)) {
    return (fs::absolute(*path) / "").lexically_normal().parent_path();
  }
  return get_configured_endpoint() + ' ' + store_uri.substr(0, store_uri.find_last_not_of('/') + 1);
}

}  // namespace

std::string register_credentials(const CredentialsOption& credentials, const std::string& store_uri,
                                 StoreCreation creation) {
  const std::unique_ptr<Store> store = open_store(store_uri);
  const auto check_no_unfinished_job = [&] {
    if (creation != StoreCreation::kNever || store->list("active/").empty()) return;
    throw_refused(
        "cannot resume the unfinished jobs in store {0:?}: {1:?} is not the credentials file that accepted them; "
        "restore "
        "that file, or abandon the jobs with `exactsplit cluster credentials --store {0:?} --output {1:?}`",
        store_uri, credentials.get_path().string());
  };
  if (std::error_code error; !fs::exists(credentials.get_path(), error)) check_no_unfinished_job();
  const std::string cluster_id = credentials.load_or_create_file().cluster_id;
  const bool is_directory = parse_store_directory(store_uri).has_value();

  // An empty volume looks like a new store, so a file beside the credentials records each store. Its content is a
  // directory's mount point.
  const std::string location = get_store_location(store_uri);
  const fs::path history_directory = credentials.get_history_directory();
  const fs::path history_path = history_directory / compute_sha256(cluster_id + location);
  // Without the lock, a store that another process is creating again would look like an empty mount point.
  const std::unique_ptr<FILE, int (*)(FILE*)> lock_file(std::fopen(credentials.get_path().c_str(), "re"), std::fclose);
  if (lock_file && !is_cluster_registered(*store, cluster_id))
    acquire_file_lock(lock_file.get(), credentials.get_path(), std::chrono::seconds(30));
  const std::optional<Bytes> previous_mount_point = read_file(history_path);
  std::error_code error;
  const bool has_history = fs::exists(history_directory, error);
  if (creation != StoreCreation::kAlways && !is_cluster_registered(*store, cluster_id)) {
    const auto refuse_store = [&](std::string_view reason) {
      throw_refused(
          "cannot use store {0:?}: {1}; mount its volume, or start a new store there with "
          "`exactsplit cluster credentials --store {0:?} --output {2:?}`",
          is_directory ? location : store_uri, reason, credentials.get_path().string());
    };
    if (creation == StoreCreation::kNever && store->list("clusters/").empty()) {
      refuse_store("the cluster has used it before, but it is now absent or empty");
    }
    check_no_unfinished_job();
    if (previous_mount_point) {
      if (!is_directory || !is_deleted(location, *previous_mount_point)) {
        refuse_store("it no longer has cluster_id=" + cluster_id);
      }
      fmt::println(stderr, "warning: store {:?} no longer exists, so this command starts an empty one", location);
    } else if (is_directory && (!has_history || fs::exists(history_directory / kIncompleteHistoryName, error)) &&
               location != get_store_location(get_default_store()) && may_be_unmounted(location)) {
      refuse_store("its directory is empty, and these credentials were created elsewhere");
    }
  }
  register_cluster(*store, cluster_id);
  const std::string mount_point = is_directory ? find_mount_point(location).string() : "";
  if (fs::create_directory(history_directory, error) &&
      credentials.get_path() != get_home_directory() / "credentials") {
    replace_file(history_directory / kIncompleteHistoryName, "");
  }
  // Credentials may lie in a read-only directory.
  if (mount_point != previous_mount_point && ::access(history_directory.c_str(), W_OK) == 0) {
    replace_file(history_path, mount_point);
  }
  return cluster_id;
}

}  // namespace exactsplit
