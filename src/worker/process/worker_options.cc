#include "worker/process/worker_options.h"

#include <cstdlib>

#include "cache/disk_space.h"
#include "cache/memory_limit.h"
#include "common/hash.h"
#include "input/csv/temporary_file_pool.h"
#include "net/address.h"
#include "net/socket.h"
#include "store/s3_client.h"
#include "store/store.h"
#include "worker/process/machine_resources.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxThreadCount = 4096;
constexpr uint64_t kMinFailureTimeoutMs = 100;

void check_minimum(const char* option, uint64_t value, uint64_t minimum, const char* unit = "") {
  if (value < minimum) {
    throw_refused("cannot start the worker: {}={}{}, expected at least {}{}", option, value, unit, minimum, unit);
  }
}

NetworkAddress get_advertised_address(const WorkerOptions& options, uint16_t api_port) {
  const std::string& text = options.advertise_address.empty() ? options.listen_address : options.advertise_address;
  const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
  NetworkAddress address =
      parse_ip_address(text) ? NetworkAddress{.host = text} : parse_address(has_port ? text : text + ":0");
  if (is_wildcard_host(address.host)) {
    throw_refused("cannot advertise the address {}: pass --advertise with a host that other workers can reach", text);
  }
  if (address.port == 0) address.port = api_port;
  return address;
}

WorkerIdentity create_identity(const NetworkAddress& api_address, uint16_t peer_port) {
  const Incarnation incarnation = ByteReader(generate_random_bytes(sizeof(Incarnation))).read_fixed<Incarnation>() | 1;
  return {incarnation, format_address(api_address), format_address({api_address.host, peer_port})};
}

std::filesystem::path get_default_cache_directory() {
  // /tmp is often in memory, where spilling would defeat --memory-limit.
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

std::string normalize_store_uri(const std::string& uri) {
  const std::optional<std::string> directory = parse_store_directory(uri);
  std::error_code error;
  const std::string text =
      directory ? std::filesystem::weakly_canonical(std::filesystem::absolute(*directory), error).string() : uri;
  return text.substr(0, text.find_last_not_of('/') + 1);
}

}  // namespace

void check_resource_options(const WorkerOptions& options) {
  check_minimum("--reduction-radix", options.reduction_radix, 2);
  check_minimum("--failure-timeout", std::max<int64_t>(0, options.failure_timeout.count()), kMinFailureTimeoutMs,
                " ms");
  if (options.thread_count > kMaxThreadCount) {
    throw_refused("cannot start the worker: --threads={}, expected at most {}", options.thread_count, kMaxThreadCount);
  }
  std::error_code error;
  if (!options.data_directory.empty() && !std::filesystem::is_directory(options.data_directory, error)) {
    throw_refused("cannot start the worker: --data-directory={} is not a directory", options.data_directory.string());
  }
  if (options.memory_limit != 0) check_memory_limit(options.memory_limit);
  check_log_level(options.log_level);
}

EngineOptions resolve_options(const WorkerOptions& options, const std::string& cluster_id, Store& store,
                              uint16_t api_port, uint16_t peer_port) {
  check_resource_options(options);
  EngineOptions resolved{
      .identity = create_identity(get_advertised_address(options, api_port), peer_port),
      .thread_count = options.thread_count != 0 ? options.thread_count : get_default_thread_count(),
      .memory_limit = options.memory_limit != 0 ? options.memory_limit : get_default_memory_limit(),
      .cache_directory = options.cache_directory.empty() ? get_default_cache_directory() : options.cache_directory,
      .reduction_radix = options.reduction_radix,
      .failure_timeout = options.failure_timeout};
  resolved.storage.store = &store;
  resolved.storage.s3_client = create_input_s3_client();
  if (!options.data_directory.empty())
    resolved.storage.data_directory = std::filesystem::absolute(options.data_directory);
  resolved.block_owner = {resolved.cache_directory, cluster_id, normalize_store_uri(options.store_uri),
                          resolved.storage.data_directory, resolved.identity.api_address};
  const DiskShare disk_share =
      options.disk_limit
          ? DiskShare{.limit_bytes = *options.disk_limit}
          : measure_default_disk_share(resolved.cache_directory, measure_cluster_blocks(resolved.block_owner));
  resolved.disk_limit = disk_share.limit_bytes;
  set_disk_reserve(disk_share.reserve_bytes);
  TemporaryFilePool::get_instance().set_limit_strict(options.disk_limit.has_value());
  const uint64_t machine_bytes = get_default_memory_limit();
  resolved.is_temporary = options.parent_pid != 0;
  resolved.page_cache_bytes =
      std::max(machine_bytes - std::min(machine_bytes, resolved.memory_limit), machine_bytes / 3) / 2;
  return resolved;
}

}  // namespace exactsplit
