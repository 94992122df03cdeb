#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace exactsplit {

// Marks the calling thread as being in system calls on an input file or path, which never return on a hung mount.
// Costs a clock read and an uncontended lock. Scopes may be nested, and only the innermost counts.
class FileOperationScope {
 public:
  // `uri` must outlive the scope.
  explicit FileOperationScope(const std::string& uri);
  FileOperationScope(const FileOperationScope&) = delete;
  FileOperationScope& operator=(const FileOperationScope&) = delete;
  ~FileOperationScope();

  // Restarts the time of the calling thread's scope. Call it for each entry of a listing.
  static void record_progress();

 private:
  const std::string* enclosing_uri_;
};

// Returns the sorted, distinct URIs of this process's scopes that have made no progress for `timeout`. Thread-safe.
std::vector<std::string> list_blocked_uris(std::chrono::milliseconds timeout);

}  // namespace exactsplit
