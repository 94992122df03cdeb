#include "cli/local/cluster_registration.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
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

// Returns whether the empty `directory` has a volume mounted on it, or is private to this user, as from `mktemp -d`.
bool is_mounted_or_private(const fs::path& directory) {
  struct stat status{};
  return find_mount_point(directory) == directory ||
         (::stat(directory.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
          (status.st_mode & (S_IRWXG | S_IRWXO)) == 0);
}

// Returns one text for the spellings of `url` that name the same server without a DNS lookup.
std::string normalize_endpoint(const std::string& url) {
  const size_t scheme_end = url.find("://");
  if (scheme_end == std::string::npos) return url.empty() ? url : normalize_endpoint("https://" + url);
  const size_t path_begin = std::min(url.find('/', scheme_end + 3), url.size());
  std::string origin = url.substr(0, path_begin);
  std::ranges::transform(origin, origin.begin(), [](unsigned char byte) { return std::tolower(byte); });
  if (origin.ends_with(origin.starts_with("https:") ? ":443" : ":80")) origin.erase(origin.rfind(':'));
  constexpr std::string_view kLocalhost = "://localhost";
  if (origin.substr(scheme_end, origin.find(':', scheme_end + 1) - scheme_end) == kLocalhost)
    origin.replace(scheme_end, kLocalhost.size(), "://127.0.0.1");
  const std::string path = url.substr(path_begin);
  return origin + path.substr(0, path.find_last_not_of('/') + 1);
}

// Returns what identifies a store in the history: its normalized directory, or its server and URI.
std::string get_store_location(const std::string& store_uri, bool normalizes_endpoint = true) {
  if (const auto path = parse_store_directory(store_uri)) {
    return (fs::absolute(*path) / "").lexically_normal().parent_path();
  }
  const std::string endpoint = get_configured_endpoint();
  return (normalizes_endpoint ? normalize_endpoint(endpoint) : endpoint) + ' ' +
         store_uri.substr(0, store_uri.find_last_not_of('/') + 1);
}

[[noreturn]] void throw_unusable_store(const std::string& store_name, const fs::path& credentials_path,
                                       std::string_view reason) {
  throw_refused(
      "cannot use store {0:?}: {1}; mount its volume, or start a new store there with "
      "`exactsplit cluster credentials --store {0:?} --output {2:?}`",
      store_name, reason, credentials_path.string());
}

// Throws kRefused if a new store at `location` would be in an empty directory, such as an unmounted volume leaves.
// Credentials without a complete history may have used any such directory.
void check_mount_point(const std::string& location, const fs::path& credentials_path, bool has_complete_history) {
  const fs::path directory = find_existing_ancestor(location);
  std::error_code error;
  if (!fs::is_empty(directory, error) || error || location == get_store_location(get_default_store()) ||
      (has_complete_history && is_mounted_or_private(directory))) {
    return;
  }
  throw_unusable_store(location, credentials_path,
                       fmt::format("{:?} is empty, as the mount point of an absent volume is", directory.string()));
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

// An empty volume looks like a new store, so a file beside the credentials records each store. Its content is a
// directory's mount point.
class StoreRegistration {
 public:
  // Creates the credentials file if it is absent.
  StoreRegistration(const CredentialsOption& credentials, const std::string& store_uri)
      : store_(open_store(store_uri)),
        cluster_id_(credentials.load_or_create_file().cluster_id),
        credentials_path_(credentials.get_path()),
        is_directory_(parse_store_directory(store_uri).has_value()),
        location_(get_store_location(store_uri)),
        store_name_(is_directory_ ? location_ : store_uri),
        history_directory_(credentials.get_history_directory()),
        history_path_(history_directory_ / compute_sha256(cluster_id_ + location_)),
        lock_file_(std::fopen(credentials_path_.c_str(), "re"), std::fclose) {
    // Without the lock, a store that another process is creating again would look like an empty mount point.
    if (lock_file_ && !is_cluster_registered(*store_, cluster_id_))
      acquire_file_lock(lock_file_.get(), credentials_path_, std::chrono::seconds(30));
    previous_mount_point_ = read_file(history_path_);
    is_recorded_ = previous_mount_point_.has_value();
    // Releases up to 0.4.1 recorded the endpoint as it was spelled.
    const std::string verbatim_location = get_store_location(store_uri, /*normalizes_endpoint=*/false);
    if (!is_recorded_)
      previous_mount_point_ = read_file(history_directory_ / compute_sha256(cluster_id_ + verbatim_location));
    is_new_store_ = !is_cluster_registered(*store_, cluster_id_);
  }

  void check_creation(StoreCreation creation, bool is_in_cluster_directory = false) const {
    if (creation == StoreCreation::kAlways || !is_new_store_) return;
    if (creation == StoreCreation::kNever && store_->list("clusters/").empty()) {
      refuse_store("the cluster has used it before, but it is now absent or empty");
    }
    if (previous_mount_point_) {
      if (!is_directory_ || !is_deleted(location_, *previous_mount_point_))
        refuse_store("it no longer has cluster_id=" + cluster_id_);
    } else if (is_directory_ && (!is_in_cluster_directory || !has_complete_history())) {
      check_mount_point(location_, credentials_path_, has_complete_history());
    }
  }

  // Returns the cluster id.
  std::string register_store(StoreCreation creation) {
    check_creation(creation);
    if (creation != StoreCreation::kAlways && is_new_store_ && previous_mount_point_)
      fmt::println(stderr, "warning: store {:?} no longer exists, so this command starts an empty one", location_);
    std::error_code error;
    const bool is_copy = !fs::exists(history_directory_, error) && !has_used_default_store();
    register_cluster(*store_, cluster_id_);
    const std::string mount_point = is_directory_ ? find_mount_point(location_).string() : "";
    if (fs::create_directory(history_directory_, error) && is_copy)
      replace_file(history_directory_ / kIncompleteHistoryName, "");
    // Credentials may lie in a read-only directory.
    if ((!is_recorded_ || mount_point != previous_mount_point_) && ::access(history_directory_.c_str(), W_OK) == 0) {
      replace_file(history_path_, mount_point);
    }
    return cluster_id_;
  }

 private:
  [[noreturn]] void refuse_store(std::string_view reason) const {
    throw_unusable_store(store_name_, credentials_path_, reason);
  }

  [[nodiscard]] bool has_complete_history() const {
    std::error_code error;
    return fs::exists(history_directory_, error) && !fs::exists(history_directory_ / kIncompleteHistoryName, error);
  }

  // Releases up to 0.3.0 kept no history. This tells their default credentials from a copy at the same path.
  [[nodiscard]] bool has_used_default_store() const {
    return credentials_path_ == get_home_directory() / "credentials" &&
           is_cluster_registered(*open_store(get_default_store()), cluster_id_);
  }

  std::unique_ptr<Store> store_;
  std::string cluster_id_;
  fs::path credentials_path_;
  bool is_directory_;
  std::string location_;
  std::string store_name_;  // For messages.
  fs::path history_directory_;
  fs::path history_path_;
  std::unique_ptr<FILE, int (*)(FILE*)> lock_file_;
  std::optional<Bytes> previous_mount_point_;
  bool is_recorded_ = false;   // Whether history_path_ exists.
  bool is_new_store_ = false;  // Whether the store lacks cluster_id_.
};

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

void check_store_creation(const CredentialsOption& credentials, const std::string& store_uri,
                          bool is_in_cluster_directory) {
  if (std::error_code error; fs::exists(credentials.get_path(), error)) {
    StoreRegistration(credentials, store_uri).check_creation(StoreCreation::kUnlessUnmounted, is_in_cluster_directory);
  } else if (!is_in_cluster_directory && parse_store_directory(store_uri)) {
    check_mount_point(get_store_location(store_uri), credentials.get_path(), /*has_complete_history=*/true);
  }
}

std::string register_credentials(const CredentialsOption& credentials, const std::string& store_uri,
                                 StoreCreation creation) {
  return StoreRegistration(credentials, store_uri).register_store(creation);
}

}  // namespace exactsplit
