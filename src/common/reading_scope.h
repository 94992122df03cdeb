#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "common/range_set.h"

namespace exactsplit {

// The URIs and versions of the files that have crashed workers during earlier inventory requests.
using CrashingVersions = std::set<std::pair<std::string, std::string>>;

// Unlike a job, a repeated inventory request has no new id, so its crashes count only for this time.
inline constexpr std::chrono::minutes kRequestCrashRetention{10};

// Marks the calling thread as reading `rows` of a job, for as long as the scope exists. An inventory has no rows yet,
// so its scopes name a file.
class ReadingScope {
 public:
  // The strings and `crashing_versions` must outlive the scope. Only an inventory request has the latter.
  ReadingScope(const std::string& job_id, RowRange rows, uint64_t record_checksum = 0, std::string_view uri = {},
               const CrashingVersions* crashing_versions = nullptr, std::string_view file_version = {});
  // Continues another scope on the calling thread. A non-empty `uri` and its `file_version` replace those of `other`.
  ReadingScope(const ReadingScope& other, std::string_view uri = {}, std::string_view file_version = {});
  ~ReadingScope();

  // Makes record_operation increment `operation_count` in this scope, and in those that continue it from now on.
  void count_operations(std::atomic<uint64_t>& operation_count) { operation_count_ = &operation_count; }
  // Records that a system call or a request of the calling thread has advanced.
  static void record_operation();

  // Returns the calling thread's scope, or null.
  static const ReadingScope* get_current();
  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }
  [[nodiscard]] RowRange get_rows() const { return rows_; }
  [[nodiscard]] uint64_t get_record_checksum() const { return record_checksum_; }
  [[nodiscard]] std::string_view get_uri() const { return uri_; }
  [[nodiscard]] const CrashingVersions* get_crashing_versions() const { return crashing_versions_; }
  [[nodiscard]] std::string_view get_file_version() const { return file_version_; }

 private:
  const std::string& job_id_;
  RowRange rows_;
  uint64_t record_checksum_;
  std::string_view uri_;
  const CrashingVersions* crashing_versions_;
  std::string_view file_version_;
  std::atomic<uint64_t>* operation_count_ = nullptr;
  const ReadingScope* enclosing_;
};

// Continues `scope`, unless it is null, on the calling thread. `uri` and `file_version` must outlive the result.
[[nodiscard]] std::optional<ReadingScope> continue_reading_scope(const ReadingScope* scope, std::string_view uri = {},
                                                                 std::string_view file_version = {});

}  // namespace exactsplit
