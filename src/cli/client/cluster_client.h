#pragma once

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "cli/command_line.h"
#include "cli/local/temporary_cluster.h"
#include "cli/local/worker_resources.h"
#include "cli/options/credentials_option.h"
#include "net/http/http_client.h"

namespace exactsplit {

// Selects the workers that serve a command: those at --cluster, or else temporary ones on --store.
struct ClusterOptions {
  std::string addresses;  // HOST:PORT[,...]
  std::string store_uri;  // Empty: "store" in the home directory.
  CredentialsOption credentials;
  std::chrono::milliseconds timeout = std::chrono::minutes(10);
  uint32_t worker_count = 0;  // 0: one temporary worker, or as many of the cluster's as help the job.
  std::string priority = "normal";
  WorkerResources resources;

  // Declares --cluster, --credentials and --timeout, and --store unless --cluster is required.
  void add_connection_options(CommandLine command, Presence cluster_presence = Presence::kOptional);
  void add_priority_option(CommandLine command);
  // Declares those, --workers and the resources of temporary workers: for commands that read rows.
  void add_job_options(CommandLine command);
};

// A client of the HTTP API that fails over between workers. Every request must be safe to repeat. Not thread-safe.
class ClusterClient {
 public:
  // Starts temporary workers if `options` name no cluster. The destructor stops them.
  explicit ClusterClient(const ClusterOptions& options);

  [[nodiscard]] std::chrono::milliseconds get_timeout() const { return timeout_; }
  [[nodiscard]] const Credentials& get_credentials() const { return credentials_; }
  // Returns the `worker_count` of a submission.
  [[nodiscard]] uint32_t get_requested_worker_count() const { return requested_worker_count_; }
  [[nodiscard]] const std::string& get_priority() const { return priority_; }

  // Adds the cluster's other workers as alternatives, if few addresses are known.
  void discover_workers();
  // Records that the cluster has the job at `path`. A copy of a live store has the leases of the original's workers, so
  // a discovered worker that lacks this job then counts as unavailable.
  void confirm_job(const std::string& path) { confirmed_job_path_ = path; }
  // Prints a warning if --workers exceeds the live workers. That is no refusal, because a worker may be restarting.
  void warn_of_missing_workers();
  // Returns the --data-directory of each worker on this machine that has one and responds.
  std::set<std::string> fetch_local_data_directories();

  // Returns the body of a successful response. Tries another worker after a connection failure, status 503 or 401, or
  // no response within a few seconds more than `processing_time`. Throws the error of any other status, kRefused if all
  // addresses give 401 from the start, and kUnavailable after get_timeout(), or after a few seconds if no worker has
  // been reached.
  Bytes send_request(const HttpRequest& request, std::chrono::milliseconds processing_time = {});
  nlohmann::json request_json(const HttpRequest& request, std::chrono::milliseconds processing_time = {});

  // Sends later requests to the next worker first.
  void switch_worker();
  [[nodiscard]] size_t get_address_count() const { return addresses_.size(); }

  // For a request that may take up to get_timeout(): tries another worker if this one stops answering meanwhile.
  Bytes send_long_request(const HttpRequest& request);

 private:
  [[nodiscard]] const std::string& get_current_address() const {
    return addresses_[failure_count_ % addresses_.size()];
  }
  HttpResponse send_to_current_worker(const HttpRequest& request, std::chrono::milliseconds processing_time,
                                      std::chrono::milliseconds response_timeout);
  // Throws kUnavailable if the worker does not answer a further request within `response_timeout` meanwhile.
  HttpResponse send_while_probing(const HttpRequest& request, std::chrono::milliseconds processing_time,
                                  std::chrono::milliseconds response_timeout);

  std::chrono::milliseconds timeout_;
  uint32_t requested_worker_count_;
  std::string priority_;
  Credentials credentials_;
  std::unique_ptr<TemporaryCluster> temporary_cluster_;
  std::vector<std::string> addresses_;
  std::set<std::string> discovered_addresses_;
  std::string
      store_copy_;  // Of a named worker. Discovered workers accept a POST request only for that copy of the store.
  std::string confirmed_job_path_;
  size_t failure_count_ = 0;  // The current worker is addresses_[failure_count_ % addresses_.size()].
  std::unique_ptr<HttpClient> connection_;
  bool has_reached_worker_ = false;
  std::set<std::string> unauthorized_addresses_;  // Those that answered with status 401.
};

}  // namespace exactsplit
