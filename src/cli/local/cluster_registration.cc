#include "cli/local/cluster_registration.h"

#include <unistd.h>

#include <set>

#include "cli/files.h"
#include "cli/local/file_lock.h"
#include "common/file.h"
#include "common/hash.h"
#include "common/mount.h"
#include "store/s3_client.h"
#include "store/store.h"
#include "worker/job_store/job_index.h"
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

std::string get_abandonment_key(const std::string& cluster_id, const std::string& pool_id) {
  return fmt::format("abandoned/{},{}", cluster_id, pool_id);
}

// Returns the default pools of other credentials that have unfinished jobs, unless `cluster_id` has abandoned them.
std::set<std::string> list_stranded_pools(Store& store, const std::string& cluster_id) {
  std::set<std::string> pool_ids;
  for (const IndexEntry& entry : list_index_entries(store, "")) {
    if (is_default_pool(entry.pool_id) && !entry.pool_id.starts_with(cluster_id + ".") &&
        !pool_ids.contains(entry.pool_id) && !store.contains("outcomes/" + entry.job_id) &&
        !store.contains(get_abandonment_key(cluster_id, entry.pool_id))) {
      pool_ids.insert(entry.pool_id);
    }
  }
  return pool_ids;
}

}  // namespace

void check_no_job_is_stranded(const CredentialsOption& credentials, const std::string& store_uri,
                              const std::string& previous_cluster_id) {
  std::error_code error;
  const bool has_file = fs::exists(credentials.get_path(), error);
  const std::string cluster_id = has_file ? credentials.load_or_create_file().cluster_id : "";
  if ((has_file && cluster_id == previous_cluster_id) ||
      list_stranded_pools(*open_store(store_uri), cluster_id).empty())
    return;
  throw_refused(
      "cannot resume the unfinished jobs in store {0:?}: {1:?} is not the credentials file that accepted them; "
      "restore that file, or abandon the jobs with `exactsplit cluster credentials --store {0:?} --output {1:?}`",
      store_uri, credentials.get_path().string());
}

void abandon_stranded_jobs(const std::string& store_uri, const std::string& cluster_id) {
  const std::unique_ptr<Store> store = open_store(store_uri);
  std::set<std::string> pool_ids;
  try {
    pool_ids = list_stranded_pools(*store, cluster_id);
  } catch (const Error& error) {
    // A registration needs no permission to list. check_no_job_is_stranded reports the same error.
    if (error.get_kind() != ErrorKind::kRefused) throw;
  }
  for (const std::string& pool_id : pool_ids) store->put_if_absent(get_abandonment_key(cluster_id, pool_id), "");
}

std::string register_credentials(const CredentialsOption& credentials, const std::string& store_uri,
                                 StoreCreation creation) {
  const std::unique_ptr<Store> store = open_store(store_uri);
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
