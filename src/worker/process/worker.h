#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "common/worker_identity.h"
#include "worker/job_store/store_check.h"

namespace exactsplit {

// Makes a temporary worker act as if its parent had exited.
inline constexpr int kCancelSignal = SIGUSR1;

// The options of `exactsplit worker`.
struct WorkerOptions {
  std::string store_uri;
  std::string listen_address = "127.0.0.1:0";  // HOST:PORT of the HTTP API. Port 0 selects a free port.
  std::string advertise_address;               // HOST[:PORT] that others connect to. Empty: from listen_address.
  uint16_t peer_port = 0;                      // Port of the peer transport. 0 selects a free port.
  std::filesystem::path credentials_path;
  // Workers of one pool run each other's jobs. Pools of one store share manifests, inventories and outcomes.
  std::string pool_name = kDefaultPoolName;
  uint32_t thread_count = 0;              // 0: get_default_thread_count().
  uint64_t memory_limit = 0;              // 0: get_default_memory_limit().
  std::optional<uint64_t> disk_limit;     // Default: see measure_default_disk_share.
  std::filesystem::path cache_directory;  // Empty: $TMPDIR, or else /var/tmp.
  std::filesystem::path data_directory;   // Root of local:// paths, or empty.
  std::chrono::milliseconds failure_timeout{3000};
  uint32_t reduction_radix = 32;
  // If not 0, the worker is temporary: it exits without draining on SIGTERM, and when this parent has exited it
  // cancels the unfinished jobs of its pool and exits.
  pid_t parent_pid = 0;
  std::string log_level = "info";  // "debug", "info", "warning", "error" or "off".
};

// Runs a worker until SIGTERM or SIGINT, then drains its jobs and returns. Calls `on_ready` once the lease is written
// and the API accepts requests. Call it before the process starts any thread, because it blocks those signals.
// The store must have passed register_cluster (worker/store_check.h) for these credentials.
// Throws kRefused for invalid options or an unsuitable store, and kUnavailable for an unreachable store.
void run_worker(const WorkerOptions& options, const std::function<void(const WorkerIdentity&)>& on_ready);

}  // namespace exactsplit
