#pragma once

#include <aws/core/auth/AWSCredentialsProvider.h>

#include <chrono>
#include <memory>
#include <mutex>
#include <string>

namespace exactsplit {

// Returns why the selected AWS profile supplies no credentials. The result is empty if it or the environment does, or
// if no profile is configured. The SDK must be initialized.
std::string describe_unusable_profile();

// Provides the first credentials that it finds: in the environment, the credentials file or the config file, from the
// profile's credential_process, or, if allowed, from the SDK's sources that need a request. The SDK must be
// initialized. Thread-safe.
class S3CredentialsProvider final : public Aws::Auth::AWSCredentialsProvider {
 public:
  S3CredentialsProvider(std::chrono::milliseconds process_timeout, bool allows_instance_credentials);

  // Call it before each request. Runs the credential_process if
  // its credentials have expired. Throws kUnavailable if that process exceeds `process_timeout`.
  void refresh_credentials();

  // Makes refresh_credentials run the credential_process again, unless it ran in the last 10 s.
  void record_denial();

  // Rereads the files at most once a second. Never throws, as the SDK requires.
  Aws::Auth::AWSCredentials GetAWSCredentials() override;

 private:
  Aws::Auth::AWSCredentials find_static_credentials();

  const std::chrono::milliseconds process_timeout_;
  const std::string process_command_;
  Aws::Auth::EnvironmentAWSCredentialsProvider environment_provider_;
  std::unique_ptr<Aws::Auth::AWSCredentialsProvider> instance_provider_;
  std::mutex process_mutex_;  // Held while the process runs.
  std::chrono::steady_clock::time_point last_timeout_time_;
  std::mutex credentials_mutex_;
  std::chrono::steady_clock::time_point next_reload_time_;
  Aws::Auth::AWSCredentials file_credentials_;
  Aws::Auth::AWSCredentials process_credentials_;
  std::chrono::steady_clock::time_point process_credentials_time_;
};

}  // namespace exactsplit
