#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/range_set.h"

namespace exactsplit {

// Marks the calling thread as reading `rows` of a job, for as long as the scope exists. An inventory has no rows yet,
// so its scopes name a file.
class ReadingScope {
 public:
  // `job_id` and `uri` must outlive the scope.
  ReadingScope(const std::string& job_id, RowRange rows, uint64_t record_checksum = 0, std::string_view uri = {});
  // Continues another thread's scope on the calling thread.
  ReadingScope(const ReadingScope& other)
      : ReadingScope(other.job_id_, other.rows_, other.record_checksum_, other.uri_) {}
  ~ReadingScope();

  // Returns the calling thread's scope, or null.
  static const ReadingScope* get_current();
  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }
  [[nodiscard]] RowRange get_rows() const { return rows_; }
  [[nodiscard]] uint64_t get_record_checksum() const { return record_checksum_; }
  [[nodiscard]] std::string_view get_uri() const { return uri_; }

 private:
  const std::string& job_id_;
  RowRange rows_;
  uint64_t record_checksum_;
  std::string_view uri_;
  const ReadingScope* enclosing_;
};

// Continues `scope`, unless it is null, on the calling thread. A non-empty `uri` replaces its own, and must outlive the
// result.
[[nodiscard]] std::optional<ReadingScope> continue_reading_scope(const ReadingScope* scope, std::string_view uri = {});

}  // namespace exactsplit
