#include "worker/engine/crash_reporter.h"

#include <poll.h>
#include <semaphore.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

namespace exactsplit {
namespace {

constexpr std::array kCrashSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT};
constexpr int kReportTimeoutMs = 3000;
constexpr int kPollIntervalMs = 10;

std::atomic<const ReadingScope*> crashed_scope = nullptr;
std::atomic<bool> is_reported = false;
sem_t report_requested;
std::array<struct sigaction, NSIG> previous_actions;

// Uses only async-signal-safe calls.
void handle_crash_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  const bool is_own_fault = information->si_code > 0 || information->si_pid == getpid();
  const ReadingScope* current_scope = ReadingScope::get_current();
  const ReadingScope* no_scope = nullptr;
  if (is_own_fault && current_scope != nullptr && crashed_scope.compare_exchange_strong(no_scope, current_scope)) {
    sem_post(&report_requested);
  }
  for (int waited_ms = 0; crashed_scope != nullptr && !is_reported && waited_ms < kReportTimeoutMs;
       waited_ms += kPollIntervalMs) {
    poll(nullptr, 0, kPollIntervalMs);
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  raise(signal_number);
}

}  // namespace

CrashReporter::CrashReporter(std::function<void(const ReadingScope&)> report_crash) {
  sem_init(&report_requested, 0, 0);
  thread_ = std::jthread([report_crash = std::move(report_crash)] {
    TEMP_FAILURE_RETRY(sem_wait(&report_requested));
    if (crashed_scope == nullptr) return;
    report_crash(*crashed_scope);
    is_reported = true;
  });
  struct sigaction action = {};
  action.sa_sigaction = handle_crash_signal;
  action.sa_flags = SA_SIGINFO;
  for (const int signal_number : kCrashSignals) sigaction(signal_number, &action, &previous_actions[signal_number]);
}

CrashReporter::~CrashReporter() {
  for (const int signal_number : kCrashSignals) sigaction(signal_number, &previous_actions[signal_number], nullptr);
  sem_post(&report_requested);
}

}  // namespace exactsplit
