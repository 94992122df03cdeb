#include "cli/local/file_lock.h"

#include <sys/file.h>

#include <cerrno>
#include <thread>
#include <utility>

#include "common/error.h"

namespace exactsplit {

bool acquire_file_lock(FILE* file, const std::filesystem::path& path, std::chrono::seconds timeout) {
  constexpr std::chrono::milliseconds kRetryDelay{10};
  constexpr std::chrono::seconds kMessageDelay{10};
  const auto start_time = std::chrono::steady_clock::now();
  bool has_printed_message = false;
  while (::flock(fileno(file), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return false;
    const auto duration = std::chrono::steady_clock::now() - start_time;
    if (duration >= timeout) {
      throw_unavailable("cannot lock {}: another process has held it for timeout={} s", path.string(), timeout.count());
    }
    if (duration >= kMessageDelay && !std::exchange(has_printed_message, true))
      fmt::println(stderr, "waiting for another process that has locked {}", path.string());
    std::this_thread::sleep_for(kRetryDelay);
  }
  return true;
}

}  // namespace exactsplit
