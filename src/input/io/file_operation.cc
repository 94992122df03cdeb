#include "input/io/file_operation.h"

#include <mutex>
#include <set>
#include <utility>

#include "common/reading_scope.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

struct ThreadOperation;

struct OperationRegistry {
  std::mutex mutex;
  std::set<ThreadOperation*> operations;
};

// The registry is never destroyed, because a thread may end after the static objects.
OperationRegistry& get_registry() {
  static auto* const registry = new OperationRegistry();
  return *registry;
}

// One thread's innermost scope.
struct ThreadOperation {
  ThreadOperation() {
    const std::lock_guard lock(get_registry().mutex);
    get_registry().operations.insert(this);
  }
  ~ThreadOperation() {
    const std::lock_guard lock(get_registry().mutex);
    get_registry().operations.erase(this);
  }

  // Returns the previous URI.
  const std::string* replace_uri(const std::string* new_uri) {
    const std::lock_guard lock(mutex);
    if (new_uri != nullptr) progress_time = Clock::now();
    return std::exchange(uri, new_uri);
  }

  std::mutex mutex;
  const std::string* uri = nullptr;  // Null outside a scope.
  Clock::time_point progress_time;
};

ThreadOperation& get_thread_operation() {
  thread_local ThreadOperation operation;
  return operation;
}

}  // namespace

FileOperationScope::FileOperationScope(const std::string& uri)
    : enclosing_uri_(get_thread_operation().replace_uri(&uri)) {}

FileOperationScope::~FileOperationScope() {
  get_thread_operation().replace_uri(enclosing_uri_);
  ReadingScope::record_operation();
}

void FileOperationScope::record_progress() {
  ThreadOperation& operation = get_thread_operation();
  operation.replace_uri(operation.uri);
  ReadingScope::record_operation();
}

std::vector<std::string> list_blocked_uris(std::chrono::milliseconds timeout) {
  const Clock::time_point max_progress_time = Clock::now() - timeout;
  std::set<std::string> uris;
  const std::lock_guard registry_lock(get_registry().mutex);
  for (ThreadOperation* operation : get_registry().operations) {
    const std::lock_guard lock(operation->mutex);
    if (operation->uri != nullptr && operation->progress_time <= max_progress_time) uris.insert(*operation->uri);
  }
  return {uris.begin(), uris.end()};
}

}  // namespace exactsplit
