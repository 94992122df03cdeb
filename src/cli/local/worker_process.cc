#include "cli/local/worker_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>
#include <vector>

#include "cli/command_line.h"
#include "net/socket.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

// The start of an entry in the environment of each worker with a log. The resolved directory of the log follows.
constexpr std::string_view kDirectoryVariablePrefix = "EXACTSPLIT_OWNER_DIRECTORY=";

std::vector<std::string> read_null_terminated_strings(const std::filesystem::path& path) {
  std::ifstream stream(path);
  std::vector<std::string> strings;
  for (std::string text; std::getline(stream, text, '\0');) strings.push_back(text);
  return strings;
}

std::string read_first_line(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Returns empty text unless the process is running.
std::string read_start_time(pid_t pid) {
  // Indices in /proc/PID/stat, after the command name.
  constexpr size_t kStateIndex = 0;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  static const std::string kBootId = read_first_line("/proc/sys/kernel/random/boot_id");
  const std::string line = read_first_line(fmt::format("/proc/{}/stat", pid));
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  // The main thread becomes a zombie while other threads may still hold the process's sockets.
  if (fields.size() <= kStartTimeIndex || (fields[kStateIndex] == "Z" && std::stoi(fields[kThreadCountIndex]) <= 1))
    return "";
  return kBootId + "/" + fields[kStartTimeIndex];
}

void send_signal(std::span<const ProcessIdentity> processes, int signal_number) {
  for (const ProcessIdentity& process : processes) {
    if (!process.is_running() || kill(process.pid, signal_number) == 0 || errno == ESRCH) continue;
    throw_refused("cannot stop the worker with pid={}: {}; run the command as the user that started it", process.pid,
                  std::generic_category().message(errno));
  }
}

void wait_for_exit(std::span<const ProcessIdentity> processes, Clock::duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  for (const ProcessIdentity& process : processes) {
    while (process.is_running() && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
  }
}

// Returns 0 or an error number.
int spawn_program(std::vector<std::string> arguments, int output_descriptor, const std::filesystem::path& log_path,
                  pid_t& pid) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  std::string directory_variable(kDirectoryVariablePrefix);
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with(kDirectoryVariablePrefix)) variables.push_back(*variable);
  }
  if (!log_path.empty()) {
    directory_variable += std::filesystem::weakly_canonical(log_path.parent_path());
    variables.push_back(directory_variable.data());
  }
  variables.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (!log_path.empty()) {
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
    // The worker outlives this command, so it must not keep the caller's locks and pipes.
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
      const int descriptor = std::stoi(entry.path().filename());
      if (descriptor > STDERR_FILENO) posix_spawn_file_actions_addclose(&actions, descriptor);
    }
  }
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), variables.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

bool ProcessIdentity::is_running() const {
  return pid > 0 && !start_time.empty() && read_start_time(pid) == start_time;
}

std::filesystem::path ProcessIdentity::find_log_path() const {
  std::error_code error;
  return is_running() ? std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", pid, STDERR_FILENO), error) : "";
}

std::vector<ProcessIdentity> find_worker_processes(const std::filesystem::path& directory, const std::string& store) {
  std::vector<ProcessIdentity> processes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    const std::vector<std::string> command = read_null_terminated_strings(entry.path() / "cmdline");
    const auto store_option = std::ranges::find(command, "--store");
    if (command.end() - store_option < 2 || command[1] != "worker") continue;
    // In another mount namespace, the same path may name a copy.
    const auto is_equivalent = [&](const std::string& worker_path, const std::filesystem::path& path) {
      return std::filesystem::equivalent(entry.path() / ("root" + worker_path), path, error);
    };
    const ProcessIdentity process{std::stoi(name), read_start_time(std::stoi(name))};
    for (const std::string& variable : read_null_terminated_strings(entry.path() / "environ")) {
      if (variable.starts_with(kDirectoryVariablePrefix) &&
          is_equivalent(variable.substr(kDirectoryVariablePrefix.size()), directory) &&
          (store_option[1] == store || is_equivalent(store_option[1], store)))
        processes.push_back(process);
    }
  }
  return processes;
}

void stop_processes(std::span<const ProcessIdentity> processes, std::chrono::milliseconds grace_period,
                    int signal_number) {
  send_signal(processes, signal_number);
  send_signal(processes, SIGCONT);
  wait_for_exit(processes, grace_period);
  send_signal(processes, SIGKILL);
  wait_for_exit(processes, 60s);
  for (const ProcessIdentity& process : processes) {
    if (process.pid > 0) waitpid(process.pid, nullptr, WNOHANG);
  }
  if (const auto process = std::ranges::find_if(processes, &ProcessIdentity::is_running); process != processes.end())
    throw_unavailable("cannot stop the worker with pid={}: it still runs after SIGKILL, as on a hung mount",
                      process->pid);
}

WorkerProcess::WorkerProcess(const WorkerArguments& arguments, const std::filesystem::path& log_path) {
  std::vector<std::string> command = {get_complete_program_path(), "worker"};
  for (const auto& [name, value] : arguments) command.insert(command.end(), {name, value});
  raise_descriptor_limit();
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) throw_unavailable("cannot create a pipe: {}", std::strerror(errno));
  const int error = spawn_program(std::move(command), descriptors[1], log_path, identity_.pid);
  close(descriptors[1]);
  if (error != 0) {
    close(descriptors[0]);
    throw_unavailable("cannot start a worker process: {}", std::strerror(error));
  }
  output_descriptor_ = descriptors[0];
  identity_.start_time = read_start_time(identity_.pid);
}

WorkerProcess::~WorkerProcess() { close(output_descriptor_); }

std::string WorkerProcess::wait_for_address(Clock::time_point deadline) const {
  std::string line;
  while (!line.ends_with('\n')) {
    const auto timeout = std::max(std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()), 0ms);
    pollfd request{.fd = output_descriptor_, .events = POLLIN};
    std::array<char, 256> buffer{};
    ssize_t result = poll(&request, 1, static_cast<int>(timeout.count()));
    if (result > 0) result = read(output_descriptor_, buffer.data(), buffer.size());
    if (result < 0 && errno == EINTR) continue;
    if (result <= 0) return "";
    line.append(buffer.data(), result);
  }
  line.pop_back();
  return line;
}

ErrorKind WorkerProcess::reap_failed_worker() const {
  // A process closes its pipe only after its exit code is set, so the signal does not change that code.
  kill(identity_.pid, SIGKILL);
  int status = 0;
  waitpid(identity_.pid, &status, 0);
  for (const ErrorKind kind : {ErrorKind::kRefused, ErrorKind::kUnavailable}) {
    if (WIFEXITED(status) && WEXITSTATUS(status) == get_exit_code(kind)) return kind;
  }
  return ErrorKind::kInternal;
}

}  // namespace exactsplit
