#include "cli/local/worker_resources.h"

#include <algorithm>

#include "common/error.h"
#include "worker/process/machine_resources.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxLocalWorkerCount = 4096;
// A limit is not a reservation, so the shares of very many workers may exceed the machine's memory in total.
constexpr uint64_t kMinMemoryShare = uint64_t{256} << 20;

}  // namespace

void WorkerResources::add_options(CommandLine command) {
  command.add_count_option("--threads", thread_count, "Compute threads of a worker. Default: its share of the cores");
  command.add_size_option("--memory-limit", memory_limit,
                          "Memory of a worker, such as 8GiB. Default: its share of 75% of the memory");
  command.add_size_option("--disk-limit", disk_limit,
                          "Disk cache of a worker. Default: half of the available space, for all workers together");
  command.add_option("--cache-directory", cache_directory,
                     "Directory of the disk cache. Default: $TMPDIR, else /var/tmp");
  command.add_option("--data-directory", data_directory, "Root of local:// paths");
  command.add_duration_option("--failure-timeout", failure_timeout,
                              "Time without a heartbeat before a peer is suspected. Default: 3s");
  command.add_count_option("--reduction-radix", reduction_radix, "Fan-in of the reduction trees. Default: 32");
  command.add_option("--log-level", log_level, "A worker's log level: debug, info, warning, error or off");
}

void WorkerResources::apply_options(WorkerOptions& options) const {
  if (memory_limit == 0) throw_refused("invalid --memory-limit 0: expected a positive size");
  options.thread_count = thread_count;
  options.memory_limit = memory_limit.value_or(0);
  options.disk_limit = disk_limit;
  options.cache_directory = cache_directory;
  options.data_directory = data_directory;
  if (failure_timeout.count() != 0) options.failure_timeout = failure_timeout;
  if (reduction_radix != 0) options.reduction_radix = reduction_radix;
  if (!log_level.empty()) options.log_level = log_level;
}

WorkerArguments WorkerResources::format_arguments() const {
  WorkerArguments arguments;
  if (thread_count != 0) arguments["--threads"] = std::to_string(thread_count);
  if (memory_limit) arguments["--memory-limit"] = std::to_string(*memory_limit);
  if (disk_limit) arguments["--disk-limit"] = std::to_string(*disk_limit);
  if (!cache_directory.empty()) arguments["--cache-directory"] = std::filesystem::absolute(cache_directory);
  if (!data_directory.empty()) arguments["--data-directory"] = std::filesystem::absolute(data_directory);
  if (failure_timeout.count() != 0) arguments["--failure-timeout"] = fmt::format("{}ms", failure_timeout.count());
  if (reduction_radix != 0) arguments["--reduction-radix"] = std::to_string(reduction_radix);
  if (!log_level.empty()) arguments["--log-level"] = log_level;
  return arguments;
}

WorkerArguments add_resource_shares(WorkerArguments arguments, uint32_t worker_count) {
  if (worker_count > kMaxLocalWorkerCount) {
    throw_refused("invalid --workers {}: expected at most {} on one machine", worker_count, kMaxLocalWorkerCount);
  }
  arguments.emplace("--threads", std::to_string(std::max(get_default_thread_count() / worker_count, 1U)));
  arguments.emplace("--memory-limit",
                    std::to_string(std::max(get_default_memory_limit() / worker_count, kMinMemoryShare)));
  return arguments;
}

}  // namespace exactsplit
