#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "common/io_task_runner.h"
#include "input/io/file_reader.h"
#include "input/tables/iceberg/iceberg_metadata.h"

namespace exactsplit {

// Finds the files whose paths a snapshot records. If the table was moved or copied, the paths under its recorded
// location are in the directory that now has its metadata. Thread-safe.
class IcebergFiles {
 public:
  // Errors name `table_uri` and `snapshot`.
  IcebergFiles(InputStorage storage, std::string table_uri, SnapshotSelector snapshot, const IcebergMetadata& metadata);

  // Returns an absolute path or an s3:// URI. Throws kRefused for another scheme.
  [[nodiscard]] std::string resolve_path(std::string_view recorded_path) const;

  // Calls `read` with the file, and adds the table and the file to its refusal. An absent file means an expired
  // snapshot.
  void read_file(std::string_view recorded_path, const std::function<void(const FileReader&)>& read) const;

  // Returns a runner for calls of read_file that each allocate up to `task_bytes`.
  [[nodiscard]] IoTaskRunner create_task_runner(uint64_t task_bytes) const;

  [[noreturn]] void throw_invalid(std::string_view reason) const;

 private:
  InputStorage storage_;
  std::string table_uri_;
  SnapshotSelector snapshot_;
  std::string location_;  // As recorded, with a final slash.
  std::string root_;      // With a final slash. Empty unless the metadata file is in the table's directory.
};

}  // namespace exactsplit
