#include "store/s3_credentials.h"

#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/utils/json/JsonSerializer.h>
#include <aws/crt/DateTime.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>
#include <system_error>

#include "common/error.h"
#include "store/aws_profile_file.h"

namespace exactsplit {
namespace {

using Aws::Auth::AWSCredentials;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kFileReloadInterval{1};
constexpr std::chrono::seconds kMinProcessInterval{10};
constexpr size_t kMaxOutputBytes = size_t{1} << 20;

// Returns the bytes up to the end of the stream, or nothing at `deadline`.
std::optional<std::string> read_until_closed(int descriptor, Clock::time_point deadline) {
  std::string output;
  std::array<char, 4096> buffer{};
  while (output.size() < kMaxOutputBytes) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (timeout.count() <= 0) return std::nullopt;
    pollfd request{.fd = descriptor, .events = POLLIN};
    if (::poll(&request, 1, static_cast<int>(timeout.count())) <= 0) continue;
    const ssize_t size = ::read(descriptor, buffer.data(), buffer.size());
    if (size <= 0) break;
    output.append(buffer.data(), size);
  }
  return output;
}

// Returns the standard output of a shell command. After `timeout`, kills its process group and returns nothing.
std::optional<std::string> run_command(std::string command, std::chrono::milliseconds timeout) {
  const auto throw_error = [](int error) {
    throw_unavailable("cannot start credential_process: {}", std::generic_category().message(error));
  };
  std::array<int, 2> pipe{};
  if (::pipe2(pipe.data(), O_CLOEXEC) != 0) throw_error(errno);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe[1], STDOUT_FILENO);
  // A worker's standard error is its log, and this output may hold secrets.
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // A background process group cannot prompt on the terminal, so only a process without one gets its own group.
  const bool has_own_group = ::tcgetpgrp(STDIN_FILENO) != ::getpgrp();
  if (has_own_group) posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> arguments = {shell.data(), option.data(), command.data(), nullptr};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, shell.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  ::close(pipe[1]);
  std::optional<std::string> output = error == 0 ? read_until_closed(pipe[0], Clock::now() + timeout) : std::nullopt;
  ::close(pipe[0]);
  if (error != 0) throw_error(error);
  // The shell may outlive its standard output.
  ::kill(!output && has_own_group ? -pid : pid, SIGKILL);
  while (::waitpid(pid, nullptr, 0) < 0 && errno == EINTR) {
  }
  return output;
}

// Returns the current time for invalid `text`. Aws::Utils::DateTime ignores a UTC offset, and overflows after 2262.
Aws::Utils::DateTime parse_expiration(const std::string& text) {
  constexpr uint64_t kMaxEpochMilliseconds = 9'000'000'000'000;
  const Aws::Crt::DateTime time(text.c_str(), Aws::Crt::DateFormat::ISO_8601);
  if (!time) return Aws::Utils::DateTime::Now();
  return {static_cast<int64_t>(std::min(time.Millis(), kMaxEpochMilliseconds))};
}

// Returns empty credentials for invalid `output`.
AWSCredentials parse_process_output(const std::string& output) {
  const Aws::Utils::Json::JsonValue document(output);
  const Aws::Utils::Json::JsonView fields = document.View();
  if (!document.WasParseSuccessful() || !fields.KeyExists("Version") || fields.GetInteger("Version") != 1) return {};
  AWSCredentials credentials(fields.GetString("AccessKeyId"), fields.GetString("SecretAccessKey"),
                             fields.GetString("SessionToken"));
  if (fields.ValueExists("Expiration")) credentials.SetExpiration(parse_expiration(fields.GetString("Expiration")));
  return credentials;
}

AWSCredentials get_keys(const AwsProfileFile& file) {
  return {file.get_value("aws_access_key_id"), file.get_value("aws_secret_access_key"),
          file.get_value("aws_session_token")};
}

// As in the AWS CLI, the credentials file overrides the config file.
std::string load_process_command() {
  const std::string command = AwsProfileFile(/*is_config_file=*/false).get_value("credential_process");
  return command.empty() ? AwsProfileFile(/*is_config_file=*/true).get_value("credential_process") : command;
}

}  // namespace

std::string describe_unusable_profile() {
  if (!Aws::Auth::EnvironmentAWSCredentialsProvider().GetAWSCredentials().IsEmpty()) return {};
  bool is_present = false;
  for (const bool is_config_file : {false, true}) {
    const AwsProfileFile file(is_config_file);
    if (!get_keys(file).IsEmpty() || !file.get_value("credential_process").empty()) return {};
    is_present |= file.has_profile();
  }
  const std::string name = Aws::Auth::GetConfigProfileName();
  if (is_present) return fmt::format("the AWS profile {:?} has neither aws_access_key_id nor credential_process", name);
  if (name == "default") return {};
  return fmt::format(
      "the AWS profile {0:?} was not found: expected [{0}] in the credentials file or [profile {0}] in the "
      "config file, without quotes in the name",
      name);
}

S3CredentialsProvider::S3CredentialsProvider(std::chrono::milliseconds process_timeout,
                                             bool allows_instance_credentials)
    : process_timeout_(process_timeout), process_command_(load_process_command()) {
  // The SDK's chain would run the credential_process without a timeout.
  if (allows_instance_credentials && process_command_.empty())
    instance_provider_ = std::make_unique<Aws::Auth::DefaultAWSCredentialsProviderChain>();
}

void S3CredentialsProvider::refresh_credentials() {
  if (process_command_.empty() || !find_static_credentials().IsEmpty()) return;
  const Clock::time_point call_time = Clock::now();
  const std::lock_guard process_lock(process_mutex_);
  if (!GetAWSCredentials().IsExpiredOrEmpty()) return;
  // Callers that waited for a process share its timeout.
  if (last_timeout_time_ < call_time) {
    if (const std::optional<std::string> output = run_command(process_command_, process_timeout_)) {
      const std::lock_guard lock(credentials_mutex_);
      process_credentials_ = parse_process_output(*output);
      process_credentials_time_ = Clock::now();
      return;
    }
    last_timeout_time_ = Clock::now();
  }
  throw_unavailable("cannot get AWS credentials: the credential_process of profile {:?} did not finish within {} s",
                    Aws::Auth::GetConfigProfileName(), std::chrono::duration<double>(process_timeout_).count());
}

void S3CredentialsProvider::record_denial() {
  const std::lock_guard lock(credentials_mutex_);
  if (Clock::now() - process_credentials_time_ >= kMinProcessInterval)
    process_credentials_.SetExpiration(Aws::Utils::DateTime::Now());
}

AWSCredentials S3CredentialsProvider::GetAWSCredentials() {
  if (AWSCredentials credentials = find_static_credentials(); !credentials.IsEmpty()) return credentials;
  if (instance_provider_) return instance_provider_->GetAWSCredentials();
  const std::lock_guard lock(credentials_mutex_);
  return process_credentials_;
}

AWSCredentials S3CredentialsProvider::find_static_credentials() {
  if (AWSCredentials credentials = environment_provider_.GetAWSCredentials(); !credentials.IsEmpty())
    return credentials;
  const std::lock_guard lock(credentials_mutex_);
  if (Clock::now() >= next_reload_time_) {
    file_credentials_ = get_keys(AwsProfileFile(/*is_config_file=*/false));
    // As in the AWS CLI, a credential_process precedes the keys in the config file.
    if (file_credentials_.IsEmpty() && process_command_.empty())
      file_credentials_ = get_keys(AwsProfileFile(/*is_config_file=*/true));
    next_reload_time_ = Clock::now() + kFileReloadInterval;
  }
  return file_credentials_;
}

}  // namespace exactsplit
