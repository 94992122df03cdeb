#pragma once

#include <functional>
#include <string>
#include <thread>

#include "common/range_set.h"

namespace exactsplit {

// Marks the calling thread as reading `rows` of a job, for as long as the scope exists.
class ReadingScope {
 public:
  // `job_id` must outlive the scope.
  ReadingScope(const std::string& job_id, RowRange rows, uint64_t record_checksum = 0);
  // Continues another thread's scope on the calling thread.
  ReadingScope(const ReadingScope& other) : ReadingScope(other.job_id_, other.rows_, other.record_checksum_) {}
  ~ReadingScope();

  // Returns the calling thread's scope, or null.
  static const ReadingScope* get_current();
  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }
  [[nodiscard]] RowRange get_rows() const { return rows_; }
  [[nodiscard]] uint64_t get_record_checksum() const { return record_checksum_; }

 private:
  const std::string& job_id_;
  RowRange rows_;
  uint64_t record_checksum_;
  const ReadingScope* enclosing_;
};

// If a thread crashes inside a ReadingScope, calls `report_crash` on another thread and gives it a few seconds before
// the process ends. A signal from another process is not reported. At most one reporter may exist at a time.
class CrashReporter {
 public:
  explicit CrashReporter(std::function<void(const ReadingScope&)> report_crash);
  ~CrashReporter();

 private:
  std::jthread thread_;
};

}  // namespace exactsplit
