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
#include "cli/options/credentials_option.h"
#include "cli/options/worker_resources.h"
#include "common/file.h"
#include "model/job.h"
#include "model/json_field.h"
#include "store/store.h"

namespace exactsplit {
namespace {

constexpr const char* kStateFileName = "cluster.json";
constexpr uint64_t kStateFormat = 1;
constexpr std::chrono::seconds kStopGracePeriod{10};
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

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory, bool may_create)
    : directory_(std::filesystem::absolute(directory)) {
  if (!may_create && !std::filesystem::exists(directory_ / kStateFileName)) {
    throw_refused("cannot find a cluster in {}: expected the --directory of `cluster up`", directory.string());
  }
  create_private_directory(directory_);
  const std::filesystem::path lock_path = directory_ / "cluster.lock";
  lock_file_.reset(std::fopen(lock_path.c_str(), "ae"));
  if (!lock_file_ || !acquire_file_lock(lock_file_.get(), lock_path, kLockTimeout)) {
    throw_refused("cannot lock directory {}: {}", directory.string(), std::strerror(errno));
  }
  if (std::filesystem::exists(directory_ / kStateFileName)) load_state();
}

void LocalCluster::load_state() {
  const std::string path = directory_ / kStateFileName;
  const nlohmann::json state = parse_strict_json(read_user_file(path), path);
  JsonField(state, path).check_format(kStateFormat);
  state.at("arguments").get_to(arguments_);
  for (const nlohmann::json& worker : state.at("workers")) {
    workers_.push_back({worker.at("address"), {worker.at("pid"), worker.at("start_time")}});
  }
  cluster_id_ = state.value("cluster_id", "");
  has_started_ = state.value("has_started", false) ||
                 std::ranges::any_of(workers_, [](const Worker& worker) { return !worker.address.empty(); });
  for (Worker& worker : workers_) {
    if (is_other_cluster(worker.process.find_log_path().parent_path(), directory_)) worker = {};
  }
  if (!state.contains("directory")) return infer_relocation();
  relocate_state(state.at("directory").get<std::string>());
}

void LocalCluster::relocate_state(const std::filesystem::path& previous_directory) {
  const std::filesystem::path directory = resolve_location(directory_);
  if (previous_directory == directory) return;
  for (const char* name : {"--store", "--credentials", "--cache-directory", "--data-directory"}) {
    if (!arguments_.contains(name)) continue;
    const std::string& value = arguments_[name];
    const std::filesystem::path relative_path =
        std::filesystem::path(value.starts_with("file://") ? *parse_store_directory(value) : value)
            .lexically_normal()
            .lexically_relative(previous_directory);
    if (relative_path.empty() || *relative_path.begin() == "..") continue;
    arguments_[name] = (directory / relative_path / "").lexically_normal().parent_path();
    has_relocated_paths_ = true;
  }
  if (!is_other_cluster(previous_directory, directory_)) return;
  // The original's clients must not reach the copy.
  for (Worker& worker : workers_) {
    if (!worker.process.is_running()) worker = {};
  }
}

// Releases up to 0.4.1 did not record the directory, but the default store shows it.
void LocalCluster::infer_relocation() {
  const std::filesystem::path store = arguments_.at("--store");
  std::error_code error;
  if (is_uri(store.native()) || store.filename() != "store" ||
      !std::filesystem::exists(directory_ / "store" / "clusters", error) ||
      std::filesystem::equivalent(store, directory_ / "store", error)) {
    return;
  }
  is_store_ambiguous_ =
      std::filesystem::exists(store.parent_path(), error) && !is_other_cluster(store.parent_path(), directory_);
  if (!is_store_ambiguous_) relocate_state(store.parent_path());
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
  replace_file(directory_ / kStateFileName, state.dump(2) + "\n");
}

void LocalCluster::merge_arguments(const WorkerArguments& arguments) {
  if (is_store_ambiguous_) {
    const std::string own_store = resolve_location(directory_ / "store");
    if (!arguments.contains("--store")) {
      throw_refused("cannot tell whether the cluster in {} was moved; pass --store {:?} or --store {:?}",
                    directory_.string(), own_store, arguments_["--store"]);
    }
    if (resolve_location(arguments.at("--store")) == own_store) {
      relocate_state(std::filesystem::path(arguments_["--store"]).parent_path());
    }
  }
  for (auto [name, value] : arguments) {
    if (name == "--store" || name == "--credentials") {
      value = resolve_location(value);
      // Credentials are elsewhere on another machine.
      if (arguments_.contains(name) && resolve_location(arguments_[name]) != value &&
          (name == "--store" || std::filesystem::exists(arguments_[name]))) {
        throw_refused("invalid {} {}: the cluster in {} uses {}", name, value, directory_.string(), arguments_[name]);
      }
    }
    arguments_[name] = value;
  }
  arguments_.emplace("--store", resolve_location(directory_ / "store"));
  arguments_.emplace("--credentials", resolve_location(CredentialsOption().get_path()));
}

void LocalCluster::start_workers(uint32_t worker_count, const WorkerArguments& arguments) {
  if (worker_count == 0) worker_count = std::max<size_t>(workers_.size(), 1);
  merge_arguments(arguments);
  const WorkerArguments worker_arguments = add_resource_shares(arguments_, worker_count);
  const std::string cluster_id =
      register_credentials(CredentialsOption(arguments_["--credentials"]), arguments_["--store"],
                           has_started_ ? StoreCreation::kNever : StoreCreation::kUnlessUnmounted);
  const bool has_new_credentials = !cluster_id_.empty() && cluster_id_ != cluster_id;
  stop_workers(has_relocated_paths_ || has_new_credentials ? 0 : worker_count);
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
  stop_processes(std::vector(processes.begin(), processes.end()), kStopGracePeriod);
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
