#include "cli/local/temporary_cluster.h"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <iostream>
#include <utility>

#include "cli/local/worker_resources.h"
#include "common/hash.h"
#include "worker/job_store/store_check.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxStartCount = 4;
constexpr std::chrono::seconds kStopGracePeriod{5};

}  // namespace

TemporaryCluster::TemporaryCluster(const WorkerArguments& arguments, uint32_t worker_count)
    : arguments_(add_resource_shares(arguments, worker_count)), worker_count_(worker_count) {
  arguments_.insert({{"--pool", kTemporaryPoolPrefix + encode_hex(generate_random_bytes(kTemporaryPoolDigitCount / 2))},
                     {"--parent-pid", std::to_string(getpid())},
                     {"--log-level", "error"}});
}

// A command that ends with an error may leave a job, which no later worker would run.
TemporaryCluster::~TemporaryCluster() {
  try {
    stop_processes(processes_, kStopGracePeriod, std::uncaught_exceptions() > 0 ? kCancelSignal : SIGTERM);
  } catch (const Error& error) {
    std::cerr << "warning: " << error.what() << '\n';
  }
}

const std::vector<std::string>& TemporaryCluster::ensure_running() {
  while (std::ranges::none_of(processes_, &ProcessIdentity::is_running)) {
    if (start_count_ == kMaxStartCount) {
      throw_unavailable("all {} worker processes exited {} times; run with --log-level info for details", worker_count_,
                        start_count_);
    }
    ++start_count_;
    start_workers();
  }
  return addresses_;
}

void TemporaryCluster::start_workers() {
  std::deque<WorkerProcess> workers;
  // A worker's lease replaces that of its predecessor at the same address, so the job resumes before that expires.
  const std::vector<std::string> previous_addresses = std::exchange(addresses_, {});
  for (size_t index = 0; index < worker_count_; ++index) {
    WorkerArguments arguments = arguments_;
    if (index < previous_addresses.size()) arguments["--listen"] = previous_addresses[index];
    processes_.push_back(workers.emplace_back(arguments, "").get_identity());
  }
  const auto deadline = std::chrono::steady_clock::now() + kWorkerStartTimeout;
  uint32_t unavailable_count = 0;
  for (const WorkerProcess& worker : workers) {
    std::string address = worker.wait_for_address(deadline);
    if (!address.empty()) {
      addresses_.push_back(std::move(address));
      continue;
    }
    const ErrorKind kind = worker.reap_failed_worker();
    if (!previous_addresses.empty()) continue;
    if (kind == ErrorKind::kRefused) throw_refused("cannot start workers: a worker refused its options or its store");
    if (kind == ErrorKind::kUnavailable && ++unavailable_count == worker_count_) {
      throw_unavailable("cannot start workers: all {} exited with code {}", worker_count_, get_exit_code(kind));
    }
  }
}

}  // namespace exactsplit
