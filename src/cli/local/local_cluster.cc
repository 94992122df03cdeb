#include "cli/local/local_cluster.h"

#include <fmt/ranges.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/files.h"
#include "cli/local/cluster_registration.h"
#include "cli/local/file_lock.h"
#include "cli/local/worker_resources.h"
#include "cli/options/credentials_option.h"
#include "common/file.h"
#include "model/job.h"
#include "model/json_field.h"
#include "store/store.h"
#include "worker/membership/lease.h"

namespace exactsplit {
namespace {

constexpr const char* kStateFileName = "cluster.json";
constexpr uint64_t kStateFormat = 1;
constexpr std::chrono::seconds kClusterStopGracePeriod{10};
// The holder may stop workers, and then start them twice.
constexpr std::chrono::seconds kLockTimeout = 3 * kWorkerStartTimeout;

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream stream(path);
  std::string last_line;
  for (std::string line; std::getline(stream, line);) last_line = line;
  return last_line;
}

std::string resolve_location(const std::string& location) {
  const std::optional<std::string> path = parse_store_directory(location);
  return path ? (std::filesystem::weakly_canonical(std::filesystem::absolute(*path)) / "").parent_path().string()
              : location;
}

bool is_other_cluster(const std::filesystem::path& directory, const std::filesystem::path& own_directory) {
  std::error_code error;
  return directory.is_absolute() && std::filesystem::exists(directory / kStateFileName, error) &&
         !std::filesystem::equivalent(directory, own_directory, error);
}

// Returns `location` relative to `directory` if one of its ancestors is that directory under any name. Links within the
// directory are kept.
std::optional<std::filesystem::path> find_relative_path(const std::string& location,
                                                        const std::filesystem::path& directory) {
  const std::optional<std::string> text = parse_store_directory(location);
  if (!text) return std::nullopt;
  const std::filesystem::path path = std::filesystem::absolute(*text);
  // A recorded directory, or one of its ancestors, may have become a link.
  std::error_code error;
  std::filesystem::path resolved_directory = std::filesystem::weakly_canonical(directory, error);
  if (error) resolved_directory = directory;
  std::filesystem::path ancestor;
  for (const std::filesystem::path& name : path) {
    ancestor /= name;
    if (std::filesystem::weakly_canonical(ancestor, error) != resolved_directory) continue;
    std::filesystem::path relative_path = path.lexically_relative(ancestor);
    if (std::count(relative_path.begin(), relative_path.end(), "..") == 0) return relative_path;
  }
  return std::nullopt;
}

std::string append_path(const std::filesystem::path& directory, const std::filesystem::path& relative_path) {
  return (directory / relative_path / "").lexically_normal().parent_path();
}

// Returns `location`, a value of --store or --credentials, as the cluster in `directory`, which is resolved, keeps it.
std::string resolve_argument(const std::string& location, const std::filesystem::path& directory) {
  const std::optional<std::filesystem::path> relative_path = find_relative_path(location, directory);
  return relative_path ? append_path(directory, *relative_path) : resolve_location(location);
}

void add_default_arguments(const std::filesystem::path& directory, WorkerArguments& arguments) {
  arguments.emplace("--store", directory / "store");
  arguments.emplace("--credentials", resolve_location(CredentialsOption().get_path()));
}

// Returns null if the state of that cluster is unreadable.
nlohmann::json read_other_state(const std::filesystem::path& directory) {
  const nlohmann::json state = nlohmann::json::parse(std::ifstream(directory / kStateFileName), nullptr, false);
  return state.is_object() ? state : nlohmann::json();
}

// Returns whether the cluster in `directory` was last started in `previous_directory`.
bool was_moved_from(const std::filesystem::path& directory, const std::filesystem::path& previous_directory) {
  const nlohmann::json state = read_other_state(directory);
  if (state.contains("directory")) return state["directory"] == previous_directory.string();
  const nlohmann::json::json_pointer store_pointer("/arguments/--store");
  return state.contains(store_pointer) && find_relative_path(state[store_pointer], previous_directory);
}

bool has_worker(const nlohmann::json& state, const ProcessIdentity& process) {
  return state.contains("workers") && std::ranges::any_of(state["workers"], [&](const nlohmann::json& worker) {
           return worker.at("pid") == process.pid && worker.at("start_time") == process.start_time;
         });
}

// Returns whether `process`, whose log is in `log_directory`, serves the cluster there instead of that in `directory`.
// A worker's log follows a rename, but its arguments do not: after a restore by a rename, it serves the backup. The
// renamed cluster records its previous directory until it is started, and from then on does not list the worker.
bool serves_other_cluster(const ProcessIdentity& process, const std::filesystem::path& log_directory,
                          const std::filesystem::path& directory) {
  if (!is_other_cluster(log_directory, directory) || was_moved_from(log_directory, resolve_location(directory)))
    return false;
  const nlohmann::json state = read_other_state(log_directory);
  return state.is_null() || has_worker(state, process);
}

// A copy of a store in use has the leases of the original's workers. Any worker of this store renews its own.
void remove_leases(const std::string& store_uri) {
  const std::unique_ptr<Store> store = open_store(store_uri);
  for (const StoreEntry& entry : store->list("leases/")) {
    if (decode_lease_name(entry.key.substr(entry.key.find(',') + 1))) store->remove(entry.key);
  }
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory, bool may_create)
    : directory_(std::filesystem::absolute(directory)) {
  if (!may_create && !std::filesystem::exists(directory_ / kStateFileName)) {
    throw_refused("cannot find a cluster in {}: expected the --directory of `cluster up`", directory.string());
  }
  create_private_directory(directory_);
  const std::filesystem::path lock_path = directory_ / "cluster.lock";
  lock_file_.reset(std::fopen(lock_path.c_str(), "ae"));
  if (!lock_file_ && !may_create) {
    // The directory may be read-only. cluster.json is replaced atomically, so reading it does not require the lock.
    lock_file_.reset(std::fopen(lock_path.c_str(), "re"));
    if (lock_file_) acquire_file_lock(lock_file_.get(), lock_path, kLockTimeout);
  } else if (!lock_file_ || !acquire_file_lock(lock_file_.get(), lock_path, kLockTimeout)) {
    throw_refused("cannot lock directory {}: {}", directory.string(), std::strerror(errno));
  }
  if (std::filesystem::exists(directory_ / kStateFileName)) load_state();
}

void LocalCluster::check_new_directory(const std::filesystem::path& directory, WorkerArguments arguments) {
  if (std::filesystem::exists(directory / kStateFileName)) return;
  const std::filesystem::path resolved_directory = resolve_location(std::filesystem::absolute(directory));
  const bool is_in_cluster_directory = !arguments.contains("--store");
  add_default_arguments(resolved_directory, arguments);
  check_store_creation(CredentialsOption(resolve_argument(arguments["--credentials"], resolved_directory)),
                       resolve_argument(arguments["--store"], resolved_directory), is_in_cluster_directory);
}

void LocalCluster::load_state() {
  const std::string path = directory_ / kStateFileName;
  const nlohmann::json state = parse_strict_json(read_user_file(path), path);
  JsonField(state, path).check_format(kStateFormat);
  state.at("arguments").get_to(arguments_);
  for (const nlohmann::json& worker : state.at("workers")) {
    workers_.push_back({worker.at("address"), {worker.at("pid"), worker.at("start_time")}});
  }
  for (const nlohmann::json& worker : state.value("foreign_workers", nlohmann::json::array()))
    foreign_workers_.push_back({worker.at("pid"), worker.at("start_time")});
  cluster_id_ = state.value("cluster_id", "");
  has_started_ = state.value("has_started", false) ||
                 std::ranges::any_of(workers_, [](const Worker& worker) { return !worker.address.empty(); });
  for (Worker& worker : workers_) {
    if (serves_other_cluster(worker.process, worker.process.find_log_path().parent_path(), directory_)) worker = {};
  }
  if (!state.contains("directory")) return infer_relocation();
  relocate_state(state.at("directory").get<std::string>());
}

void LocalCluster::relocate_state(const std::filesystem::path& previous_directory) {
  const std::filesystem::path directory = resolve_location(directory_);
  if (previous_directory == directory) return;
  for (const char* name : {"--store", "--credentials", "--cache-directory", "--data-directory"}) {
    if (!arguments_.contains(name)) continue;
    const std::optional<std::filesystem::path> relative_path = find_relative_path(arguments_[name], previous_directory);
    if (!relative_path) continue;
    arguments_[name] = append_path(directory, *relative_path);
    has_relocated_paths_ = true;
    has_relocated_store_ |= name == std::string_view("--store");
  }
  if (!is_other_cluster(previous_directory, directory_)) return;
  // The original's clients must not reach the copy.
  const nlohmann::json other_state = read_other_state(previous_directory);
  for (Worker& worker : workers_) {
    if (!worker.process.is_running() || has_worker(other_state, worker.process)) worker = {};
  }
}

// Releases up to 0.4.1 did not record the directory, but a store within it shows it.
void LocalCluster::infer_relocation() {
  const std::filesystem::path store = arguments_.at("--store");
  if (!store.is_absolute()) return;
  for (std::filesystem::path ancestor = store; ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
    const std::filesystem::path own_store = directory_ / store.lexically_relative(ancestor);
    std::error_code error;
    if (std::filesystem::equivalent(ancestor, directory_, error) ||
        std::filesystem::equivalent(store, own_store, error))
      return;
    const bool has_own_store = std::filesystem::exists(own_store / "clusters", error);
    const bool has_other_cluster = is_other_cluster(ancestor, directory_);
    if (!has_own_store && !has_other_cluster) continue;
    if (has_own_store && (has_other_cluster || !std::filesystem::exists(ancestor, error)))
      return relocate_state(ancestor);
    possible_previous_directory_ = ancestor;
    return;
  }
}

void LocalCluster::save_state() const {
  nlohmann::json state = {{"format", kStateFormat},
                          {"directory", resolve_location(directory_)},
                          {"has_started", has_started_},
                          {"cluster_id", cluster_id_},
                          {"arguments", arguments_}};
  for (const auto& [address, process] : workers_) {
    state["workers"].push_back({{"address", address}, {"pid", process.pid}, {"start_time", process.start_time}});
  }
  for (const ProcessIdentity& process : foreign_workers_)
    state["foreign_workers"].push_back({{"pid", process.pid}, {"start_time", process.start_time}});
  replace_file(directory_ / kStateFileName, state.dump(2) + "\n");
}

void LocalCluster::merge_arguments(const WorkerArguments& arguments) {
  const std::filesystem::path directory = resolve_location(directory_);
  if (!possible_previous_directory_.empty()) {
    const std::string own_store = resolve_location(
        directory / std::filesystem::path(arguments_["--store"]).lexically_relative(possible_previous_directory_));
    if (!arguments.contains("--store")) {
      throw_refused("cannot tell whether the cluster in {} was moved; pass --store {:?} or --store {:?}",
                    directory_.string(), own_store, arguments_["--store"]);
    }
    if (resolve_location(arguments.at("--store")) == own_store) relocate_state(possible_previous_directory_);
  }
  for (auto [name, value] : arguments) {
    if (name == "--store" || name == "--credentials") {
      value = resolve_argument(value, directory);
      if (arguments_.contains(name) && resolve_location(arguments_[name]) != resolve_location(value)) {
        // A store may have been moved, and credentials are elsewhere on another machine.
        const auto path = parse_store_directory(arguments_[name]);
        std::error_code error;  // An unreadable directory does not count as empty.
        if (!path ||
            (std::filesystem::exists(*path) && !(name == "--store" && std::filesystem::is_empty(*path, error)))) {
          throw_refused("invalid {} {}: the cluster in {} uses {}", name, value, directory_.string(), arguments_[name]);
        }
        has_relocated_paths_ |= name == "--store";
      }
    }
    arguments_[name] = value;
  }
  add_default_arguments(directory, arguments_);
}

void LocalCluster::start_workers(uint32_t worker_count, const WorkerArguments& arguments) {
  if (worker_count == 0) worker_count = std::max<size_t>(workers_.size(), 1);
  merge_arguments(arguments);
  const WorkerArguments worker_arguments = add_resource_shares(arguments_, worker_count);
  const CredentialsOption credentials(arguments_["--credentials"]);
  check_no_job_is_stranded(credentials, arguments_["--store"], cluster_id_);
  const std::string cluster_id = register_credentials(
      credentials, arguments_["--store"], has_started_ ? StoreCreation::kNever : StoreCreation::kUnlessUnmounted);
  if (workers_.empty() && has_external_store())
    foreign_workers_ = find_worker_processes(directory_, arguments_["--store"]);
  const bool has_new_credentials = !cluster_id_.empty() && cluster_id_ != cluster_id;
  stop_workers(has_relocated_paths_ || has_new_credentials ? 0 : worker_count);
  if (has_relocated_store_) remove_leases(arguments_["--store"]);
  cluster_id_ = cluster_id;
  workers_.resize(worker_count);
  try {
    start_stopped_workers(worker_arguments);
  } catch (const Error&) {
    save_state();
    throw;
  }
  save_state();
}

void LocalCluster::start_stopped_workers(WorkerArguments arguments) {
  std::map<size_t, WorkerProcess> processes;
  for (size_t index = 0; index < workers_.size(); ++index) {
    Worker& worker = workers_[index];
    if (worker.process.is_running() && !worker.address.empty()) continue;
    stop_processes({&worker.process, 1}, {});  // An interrupted command may have left it without a known address.
    arguments["--listen"] = worker.address.empty() ? WorkerOptions().listen_address : worker.address;
    worker.process = processes.try_emplace(index, arguments, get_log_path(index)).first->second.get_identity();
  }
  save_state();  // So that `cluster down` finds the processes if this command is interrupted.
  const auto deadline = std::chrono::steady_clock::now() + kWorkerStartTimeout;
  bool needs_new_ports = false;
  for (const auto& [index, process] : processes) {
    const bool had_address = !workers_[index].address.empty();
    workers_[index].address = process.wait_for_address(deadline);
    if (!workers_[index].address.empty()) continue;
    const ErrorKind kind =
        process.reap_failed_worker() == ErrorKind::kRefused ? ErrorKind::kRefused : ErrorKind::kUnavailable;
    const std::string log_path = get_log_path(index);
    if (!had_address)
      throw Error(kind,
                  fmt::format("cannot start worker {}; {} ends with: {}", index, log_path, read_last_line(log_path)));
    needs_new_ports = true;
  }
  if (needs_new_ports) start_stopped_workers(arguments);
}

void LocalCluster::stop_workers(size_t first_index) const {
  const auto processes = workers_ | std::views::drop(first_index) | std::views::transform(&Worker::process);
  std::vector<ProcessIdentity> stopped_processes = find_unlisted_workers();
  stopped_processes.insert(stopped_processes.end(), processes.begin(), processes.end());
  stop_processes(stopped_processes, kClusterStopGracePeriod);
}

bool LocalCluster::has_external_store() const { return !find_relative_path(arguments_.at("--store"), directory_); }

std::vector<ProcessIdentity> LocalCluster::find_unlisted_workers() const {
  std::vector<ProcessIdentity> processes = find_worker_processes(directory_, arguments_.at("--store"));
  std::erase_if(processes, [&](const ProcessIdentity& process) {
    // A cluster that was moved from this path keeps the workers of an external store.
    const std::filesystem::path log_directory = process.find_log_path().parent_path();
    return std::ranges::count(workers_, process, &Worker::process) != 0 ||
           std::ranges::count(foreign_workers_, process) != 0 ||
           (has_external_store() && is_other_cluster(log_directory, directory_) &&
            has_worker(read_other_state(log_directory), process));
  });
  return processes;
}

std::string LocalCluster::format_addresses() const {
  return fmt::format("{}", fmt::join(workers_ | std::views::transform(&Worker::address), ","));
}

nlohmann::json LocalCluster::describe_state() const {
  nlohmann::json state = {{"cluster", format_addresses()},
                          {"store", arguments_.at("--store")},
                          {"credentials", arguments_.at("--credentials")}};
  for (size_t index = 0; index < workers_.size(); ++index) {
    const auto& [address, process] = workers_[index];
    state["workers"].push_back({{"address", address},
                                {"pid", process.pid},
                                {"running", process.is_running()},
                                {"log", get_log_path(index).string()}});
  }
  return state;
}

std::filesystem::path LocalCluster::get_log_path(size_t index) const {
  return directory_ / fmt::format("worker-{}.log", index);
}

}  // namespace exactsplit
