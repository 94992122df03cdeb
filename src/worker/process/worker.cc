#include "worker/process/worker.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>

#include "cache/heap.h"
#include "common/release.h"
#include "input/inventory/record_directory.h"
#include "net/address.h"
#include "net/peer/transport.h"
#include "store/monitored_store.h"
#include "worker/api/replication_routes.h"
#include "worker/api/request_memory.h"
#include "worker/api/routes.h"
#include "worker/inventory/file_inspector.h"
#include "worker/inventory/inventory_service.h"
#include "worker/job_store/job_store.h"
#include "worker/job_store/store_check.h"
#include "worker/membership/data_directories.h"
#include "worker/membership/lease_monitor.h"
#include "worker/membership/worker_directory.h"
#include "worker/process/exit_deadline.h"
#include "worker/process/worker_options.h"
#include "worker/relay/object_relay.h"
#include "worker/replication/digest_recorder.h"
#include "worker/runtime/log.h"
#include "worker/runtime/periodic_task.h"

namespace exactsplit {
namespace {

// These three and kLogFlushTimeout leave 4.5 s of the 20 s within which a worker promises to exit. An overloaded
// machine needs seconds to deliver the signal, to wake the threads and to release the process's memory.
constexpr std::chrono::seconds kDrainTimeout{12};
constexpr std::chrono::seconds kLeaseReleaseTimeout{1};
constexpr std::chrono::milliseconds kFrameFlushTimeout{250};  // Part of kStopTimeout.
constexpr std::chrono::seconds kStopTimeout{2};
constexpr std::chrono::milliseconds kStartCheckInterval{250};
constexpr timespec kParentCheckInterval{.tv_sec = 0, .tv_nsec = 250'000'000};
constexpr std::chrono::milliseconds kParentExitTimeout{1000};
// A restore of the store may remove the record.
constexpr std::chrono::milliseconds kDataDirectoryRecordInterval = std::chrono::minutes(1);
// Each cache of the services gets this fraction of --memory-limit.
constexpr uint64_t kServiceCacheDivisor = 64;
// The store calls of a proposal, without which a member can neither continue its job nor hand it over.
const MonitoredPrefixes kProposalPrefixes{.reads = {"records/", "jobs/", "inventories/", "manifests/", "outcomes/"},
                                          .puts = {"jobs/"}};

// All components of a running worker, in order of dependency.
class Worker {
 public:
  explicit Worker(const WorkerOptions& options)
      : credentials_(load_worker_credentials(options.credentials_path)),
        pool_id_(get_pool_id(credentials_.cluster_id, options.pool_name)),
        store_(monitor_store(open_cluster_store(options.store_uri, credentials_.cluster_id), kProposalPrefixes)),
        server_(options.listen_address, credentials_),
        transport_(format_address({parse_address(options.listen_address).host, options.peer_port}), credentials_,
                   {.record_timeout = 10 * options.failure_timeout}),
        options_(resolve_options(options, credentials_.cluster_id, *store_, server_.get_port(), transport_.get_port())),
        peer_client_(credentials_, options_.failure_timeout),
        object_relay_(*store_, peer_client_, options_.memory_limit / kServiceCacheDivisor, options_.memory_limit),
        job_store_(*store_, object_relay_, pool_id_, options_.memory_limit),
        worker_directory_(*store_, pool_id_, options_.identity),
        file_inspector_(worker_directory_, peer_client_, options_.storage),
        inventory_service_(*store_, job_store_, object_relay_, file_inspector_,
                           options_.memory_limit / kServiceCacheDivisor) {
    configure_heap(options_.memory_limit);
    set_record_cache_directory(options_.cache_directory);
    configure_logging(options.log_level, options_.identity.api_address);
    record_data_directory(*store_, data_directory_record_);
    if (!options_.storage.data_directory.empty()) data_directory_recorder_.start(kDataDirectoryRecordInterval);
    worker_directory_.acquire_lease();
    const EngineServices services{*store_,    job_store_,  worker_directory_, object_relay_, inventory_service_,
                                  transport_, peer_client_};
    engine_ = std::make_unique<JobEngine>(options_, services);
    api_ = std::make_unique<ApiContext>(options_, credentials_.cluster_id, options.pool_name, options.store_uri,
                                        services, *engine_, peer_client_);
  }

  ~Worker() {
    stop_deadline_.emplace(kStopTimeout);
    api_->state = WorkerState::kStopping;
    transport_.stop();
    server_.stop();
  }

  [[nodiscard]] const WorkerIdentity& get_identity() const { return options_.identity; }

  void start_serving() {
    transport_.start(options_.identity, {std::bind_front(&JobEngine::handle_frame, engine_.get()),
                                         std::bind_front(&JobEngine::handle_connection_failure, engine_.get())});
    for (const auto add_routes :
         {add_job_routes, add_trace_routes, add_manifest_routes, add_inventory_routes, add_prepared_routes,
          add_worker_routes, add_user_routes, add_gc_route, add_metrics_route}) {
      add_routes(server_, *api_);
    }
    object_relay_.add_routes(server_);
    const auto create_memory = [this] { return create_file_list_memory(*api_); };
    file_inspector_.add_routes(server_, create_memory);
    digest_recorder_.add_routes(server_, create_memory, compute_stall_timeout(options_.failure_timeout));
    replicator_ = add_replication_routes(server_, *api_, options_.reduction_radix);
    server_.start(create_server_limits(*api_));
    log_info({}, "started: release={} incarnation={} thread_count={} memory_limit={} disk_limit={}", get_release(),
             format_incarnation(options_.identity.incarnation), options_.thread_count, options_.memory_limit,
             options_.disk_limit);
  }

  void drain_jobs() {
    log_info({}, "draining");
    api_->state = WorkerState::kDraining;
    lease_release_ = std::async(std::launch::async, [this] { worker_directory_.release_lease(); });
    lease_release_.wait_for(kLeaseReleaseTimeout);
    const bool has_jobs = engine_->get_statistics().active_job_count != 0;
    engine_->drain_jobs(kDrainTimeout);
    // A job's last frame may announce the next plan, which its members would otherwise find only by a scan.
    if (has_jobs) transport_.flush_frames(kFrameFlushTimeout);
  }

  void cancel_unfinished_jobs() {
    for (const std::string& job_id : job_store_.list_unfinished_jobs()) {
      cancel_job(*api_, job_id, "the command that started the job's temporary workers has exited");
    }
  }

 private:
  [[nodiscard]] ProbeResult probe_worker(const WorkerIdentity& worker) const {
    try {
      const auto reply = nlohmann::json::parse(peer_client_.send_request(worker, {.path = "/v1/workers/self"}));
      if (reply.at("incarnation") != format_incarnation(worker.incarnation)) return ProbeResult::kUnreachable;
      return reply.value("has_stale_lease", false) ? ProbeResult::kStaleLease : ProbeResult::kHealthy;
    } catch (const std::exception&) {
      return ProbeResult::kUnreachable;
    }
  }

  std::optional<ExitDeadline> stop_deadline_;  // Destroyed last.
  const Credentials credentials_;
  const std::string pool_id_;
  const std::unique_ptr<Store> store_;
  HttpServer server_;
  Transport transport_;
  const EngineOptions options_;
  const PeerClient peer_client_;
  ObjectRelay object_relay_;
  JobStore job_store_;
  WorkerDirectory worker_directory_;
  LeaseMonitor lease_monitor_{worker_directory_, std::bind_front(&Worker::probe_worker, this)};
  const FileInspector file_inspector_;
  InventoryService inventory_service_;
  const nlohmann::json data_directory_record_ =
      describe_data_directory(options_.identity, options_.storage.data_directory);
  PeriodicTask data_directory_recorder_{"record the data directory", [this] {
                                          record_data_directory(*store_, data_directory_record_);
                                          return kDataDirectoryRecordInterval;
                                        }};
  DigestRecorder digest_recorder_{*store_, options_.storage, options_.memory_limit / kServiceCacheDivisor};
  std::unique_ptr<JobEngine> engine_;
  std::unique_ptr<ApiContext> api_;
  std::unique_ptr<Replicator> replicator_;
  std::future<void> lease_release_;
};

// Returns function(), which may block. After each `check_interval`, ends the process if one of the blocked `signals` is
// pending.
auto call_unless_signalled(const auto& function, const sigset_t& signals, std::chrono::milliseconds check_interval) {
  constexpr timespec kNoDelay{};
  auto result = std::async(std::launch::async, function);
  while (result.wait_for(check_interval) != std::future_status::ready) {
    if (sigtimedwait(&signals, nullptr, &kNoDelay) > 0) std::_Exit(0);
  }
  return result.get();
}

bool wait_for_parent_exit(pid_t parent_pid) {
  const auto deadline = std::chrono::steady_clock::now() + kParentExitTimeout;
  while (getppid() == parent_pid && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kParentExitTimeout / 50);
  return getppid() != parent_pid;
}

// Returns true after one of the blocked `signals`, or false after kCancelSignal or once `parent_pid` (if not 0) has
// exited. A service manager signals the parent too, so a signal from another process waits for the parent's exit.
bool wait_for_signal(const sigset_t& signals, pid_t parent_pid) {
  while (true) {
    siginfo_t info{};
    const int signal_number = sigtimedwait(&signals, &info, parent_pid != 0 ? &kParentCheckInterval : nullptr);
    if (signal_number == kCancelSignal) return false;
    if (signal_number > 0) return parent_pid == 0 || info.si_pid == parent_pid || !wait_for_parent_exit(parent_pid);
    if (parent_pid != 0 && getppid() != parent_pid) return false;
  }
}

}  // namespace

void run_worker(const WorkerOptions& options, const std::function<void(const WorkerIdentity&)>& on_ready) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  if (options.parent_pid != 0) sigaddset(&signals, kCancelSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  if (options.parent_pid != 0) std::ignore = std::signal(SIGHUP, SIG_IGN);  // It must outlive its parent to cancel.

  const std::unique_ptr<Worker> worker =
      call_unless_signalled([&] { return std::make_unique<Worker>(options); }, signals, kStartCheckInterval);
  worker->start_serving();
  call_unless_signalled([&] { on_ready(worker->get_identity()); }, signals, kStopTimeout);
  const bool is_signalled = wait_for_signal(signals, options.parent_pid);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);  // A second signal ends the process at once.
  const ExitDeadline deadline(kLeaseReleaseTimeout + kDrainTimeout + kStopTimeout);
  if (!is_signalled) {
    worker->cancel_unfinished_jobs();
  } else if (options.parent_pid == 0) {
    worker->drain_jobs();
  }
}

}  // namespace exactsplit
