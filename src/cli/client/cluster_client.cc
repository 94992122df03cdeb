#include "cli/client/cluster_client.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <ranges>
#include <thread>

#include "cli/files.h"
#include "common/job_priority.h"
#include "model/text.h"
#include "net/address.h"
#include "net/socket.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

// Doubles when it expires for a worker that is not paused, so that a slow store gets enough time.
constexpr milliseconds kInitialResponseTimeout{3000};
constexpr milliseconds kMaxResponseTimeout{60000};
constexpr milliseconds kFirstContactTimeout{5000};
constexpr milliseconds kProbeInterval{1000};
constexpr milliseconds kMinRetryDelay{20};
constexpr milliseconds kMaxRetryDelay{1000};
constexpr size_t kSufficientAddressCount = 4;

std::vector<std::string> parse_addresses(std::string_view text) {
  std::vector<std::string> addresses;
  for (const auto part : std::views::split(text, ',')) {
    addresses.push_back(format_address(parse_address(std::string(trim_text({part.begin(), part.end()})))));
  }
  return addresses;
}

std::string create_default_store() {
  create_private_directory(get_home_directory());
  return get_default_store();
}

// Returns the empty string if the worker names no directory or does not respond.
std::string fetch_data_directory(const std::string& address, const Credentials& credentials) {
  try {
    const HttpResponse response =
        HttpClient(address, credentials).send_request({.path = "/v1/workers/self"}, kInitialResponseTimeout);
    check_response(response);
    return nlohmann::json::parse(response.body).value("data_directory", "");
  } catch (const std::exception&) {
    return "";
  }
}

// Returns whether each of the first few `addresses`, counted cyclically from `first_index`, answers a request that
// needs no store.
std::vector<bool> probe_workers(const std::vector<std::string>& addresses, size_t first_index,
                                const Credentials& credentials) {
  constexpr size_t kMaxProbeCount = 16;
  std::vector<std::future<void>> probes;
  for (size_t offset = 0; offset < std::min(addresses.size(), kMaxProbeCount); ++offset) {
    probes.push_back(std::async(std::launch::async | std::launch::deferred, [&, offset] {
      HttpClient(addresses[(first_index + offset) % addresses.size()], credentials, {.connect_timeout = kProbeInterval})
          .send_request({.path = "/v1/workers/self"}, kProbeInterval);
    }));
  }
  std::vector<bool> answers;
  for (std::future<void>& probe : probes) {
    try {
      probe.get();
      answers.push_back(true);
    } catch (const Error&) {
      answers.push_back(false);
    }
  }
  return answers;
}

}  // namespace

void ClusterOptions::add_connection_options(CommandLine command, Presence cluster_presence) {
  command.add_option("--cluster", addresses, "HOST:PORT[,...] of one or more running workers", cluster_presence);
  if (cluster_presence == Presence::kOptional) {
    command.add_option(
        "--store", store_uri,
        "Without --cluster: directory or s3:// URI of the store. Default: ~/.local/state/exactsplit/store");
  }
  credentials.add_option(command);
  command.add_duration_option("--timeout", timeout, "Exit with code 3 after this time without progress");
}

void ClusterOptions::add_priority_option(CommandLine command) {
  command.add_option("--priority", priority, "high, normal or low. A job of a higher priority suspends the others");
}

void ClusterOptions::add_job_options(CommandLine command) {
  command.add_count_option("--workers", worker_count,
                           "Number of workers in the plan. Without --cluster they are started on this machine");
  add_priority_option(command);
  add_connection_options(command);
  resources.add_options(command);
}

ClusterClient::ClusterClient(const ClusterOptions& options)
    : timeout_(options.timeout), requested_worker_count_(options.worker_count), priority_(options.priority) {
  if (std::ranges::count(kPriorityNames, priority_) == 0)
    throw_refused("invalid --priority {:?}: expected high, normal or low", priority_);
  WorkerArguments arguments = options.resources.format_arguments();
  if (!options.store_uri.empty()) arguments["--store"] = options.store_uri;
  if (!options.addresses.empty()) {
    for (const std::string& name : arguments | std::views::keys) {
      fmt::println(stderr, "warning: {} has no effect with --cluster, whose workers have their own setting", name);
    }
    addresses_ = parse_addresses(options.addresses);
    credentials_ = load_credentials(options.credentials.get_path());
    return;
  }
  if (options.store_uri.empty()) arguments["--store"] = create_default_store();
  const CredentialsOption credentials = options.credentials.select_worker_file();
  arguments["--credentials"] = credentials.get_path();
  credentials_ = credentials.load_or_create_file();
  temporary_cluster_ = std::make_unique<TemporaryCluster>(arguments, std::max(options.worker_count, 1U));
  addresses_ = temporary_cluster_->ensure_running();
  requested_worker_count_ = addresses_.size();
  has_reached_worker_ = true;
}

void ClusterClient::discover_workers() {
  if (temporary_cluster_ || addresses_.size() >= kSufficientAddressCount) return;
  const nlohmann::json response =
      request_json({.path = "/v1/workers", .query = {{"max_age_ms", "2000"}, {"with_store_copy", "1"}}});
  if (!discovered_addresses_.contains(get_current_address())) store_copy_ = response.value("store_copy", "");
  failure_count_ %= addresses_.size();
  for (const nlohmann::json& worker : response.at("workers")) {
    const std::string address = worker.at("address");
    if (std::ranges::find(addresses_, address) != addresses_.end()) continue;
    addresses_.push_back(address);
    discovered_addresses_.insert(address);
  }
}

void ClusterClient::warn_of_missing_workers() {
  if (temporary_cluster_ || requested_worker_count_ <= 1) return;
  const size_t live_count = request_json({.path = "/v1/workers"}).at("workers").size();
  if (live_count >= requested_worker_count_) return;
  fmt::println(stderr,
               "warning: --workers {} exceeds the cluster's {} live workers; the job starts on those and adds workers "
               "as they join",
               requested_worker_count_, live_count);
}

std::set<std::string> ClusterClient::fetch_local_data_directories() {
  std::set<std::string> directories;
  const nlohmann::json listing = request_json({.path = "/v1/workers"});
  for (const nlohmann::json& worker : listing.at("workers")) {
    const std::string address = worker.at("address");
    if (is_host_of_this_machine(parse_address(address).host))
      directories.insert(fetch_data_directory(address, credentials_));
  }
  directories.erase("");
  return directories;
}

HttpResponse ClusterClient::send_while_probing(const HttpRequest& request, milliseconds processing_time,
                                               milliseconds response_timeout) {
  HttpClient probe_connection(get_current_address(), credentials_);
  auto response = std::async(std::launch::async,
                             [&] { return connection_->send_request(request, processing_time + response_timeout); });
  while (response.wait_for(kProbeInterval) != std::future_status::ready) {
    try {
      probe_connection.send_request({.path = "/v1/workers/self"}, response_timeout);
    } catch (const Error&) {
      while (response.wait_for(kMinRetryDelay) != std::future_status::ready) connection_->abort_request();
    }
  }
  return response.get();
}

HttpResponse ClusterClient::send_to_current_worker(const HttpRequest& request, milliseconds processing_time,
                                                   milliseconds response_timeout) {
  if (!connection_) connection_ = std::make_unique<HttpClient>(get_current_address(), credentials_);
  HttpResponse response = processing_time > kProbeInterval && addresses_.size() > 1
                              ? send_while_probing(request, processing_time, response_timeout)
                              : connection_->send_request(request, processing_time + response_timeout);
  // A worker of another cluster may have taken the port of a worker that ended.
  if (response.status == 401) {
    unauthorized_addresses_.insert(get_current_address());
    const auto is_unauthorized = [this](const std::string& address) {
      return unauthorized_addresses_.contains(address);
    };
    if (has_reached_worker_ || !std::ranges::all_of(addresses_, is_unauthorized))
      throw_unavailable("cannot authenticate at {}: it expects other credentials", get_current_address());
  }
  if (response.status == 404 && request.path == confirmed_job_path_ &&
      discovered_addresses_.contains(get_current_address())) {
    throw_unavailable("the discovered worker {} lacks {}, so its store may be another copy or was restored",
                      get_current_address(), request.path);
  }
  has_reached_worker_ = true;
  check_response(response);
  return response;
}

Bytes ClusterClient::send_request(const HttpRequest& request, milliseconds processing_time) {
  const Clock::time_point start_time = Clock::now();
  milliseconds response_timeout = kInitialResponseTimeout;
  bool has_timed_out = false;
  for (size_t attempt_count = 1;; ++attempt_count) {
    bool is_timeout = false;
    const Clock::time_point attempt_time = Clock::now();
    const milliseconds remaining_time = timeout_ - std::chrono::floor<milliseconds>(attempt_time - start_time);
    try {
      std::optional<HttpRequest> bound_request;
      if (request.method == "POST" && discovered_addresses_.contains(get_current_address()))
        bound_request.emplace(request).query["store_copy"] = store_copy_;
      return send_to_current_worker(bound_request ? *bound_request : request, processing_time,
                                    std::clamp(remaining_time, kInitialResponseTimeout, response_timeout))
          .body;
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) throw;
      is_timeout = Clock::now() - attempt_time >= response_timeout;
      has_timed_out |= is_timeout;
      const bool may_recover = has_reached_worker_ || has_timed_out;
      if (!may_recover && attempt_count >= addresses_.size() && 2 * unauthorized_addresses_.size() > addresses_.size())
        throw_refused("cannot authenticate at {}: they expect other credentials",
                      fmt::join(unauthorized_addresses_, ", "));
      const std::chrono::duration<double> elapsed = Clock::now() - start_time;
      if (elapsed >= timeout_ ||
          (!may_recover && attempt_count >= addresses_.size() && elapsed >= kFirstContactTimeout)) {
        throw_unavailable("the cluster is unavailable after {:.0f} s: {}{}", elapsed.count(), error.what(),
                          unauthorized_addresses_.empty() ? ""
                                                          : fmt::format("; other credentials are expected at {}",
                                                                        fmt::join(unauthorized_addresses_, ", ")));
      }
    }
    if (is_timeout) {
      // With two addresses, a probe cannot change which one is next.
      const std::vector<bool> answers =
          addresses_.size() > 2 ? probe_workers(addresses_, failure_count_, credentials_) : std::vector<bool>{true};
      const auto next = std::find(answers.begin() + 1, answers.end(), true);
      if (answers.front() || next == answers.end())
        response_timeout = std::min(2 * response_timeout, kMaxResponseTimeout);
      if (next != answers.end()) failure_count_ += next - answers.begin() - 1;
    }
    switch_worker();
    if (attempt_count % addresses_.size() == 0) {
      std::this_thread::sleep_for(
          std::clamp<Clock::duration>((Clock::now() - start_time) / 4, kMinRetryDelay, kMaxRetryDelay));
      if (temporary_cluster_) addresses_ = temporary_cluster_->ensure_running();
    }
  }
}

void ClusterClient::switch_worker() {
  connection_.reset();
  ++failure_count_;
}

nlohmann::json ClusterClient::request_json(const HttpRequest& request, milliseconds processing_time) {
  return nlohmann::json::parse(send_request(request, processing_time));
}

Bytes ClusterClient::send_long_request(const HttpRequest& request) { return send_request(request, timeout_); }

}  // namespace exactsplit
