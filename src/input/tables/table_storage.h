#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "input/io/file_reader.h"
#include "input/io/input_storage.h"

namespace arrow {
class RecordBatch;
}

// Access to a table's metadata. Each `uri` is an absolute path or an s3:// URI. Thread-safe. All functions throw
// kUnavailable for an I/O error. Run many calls with an IoTaskRunner.
namespace exactsplit {

// Returns the absolute path or s3:// URI of `location`, which is one of those, a file:, s3a:// or s3n:// URI, or
// relative to the directory `base_uri`. Decodes no percent escapes. Throws kRefused for another scheme.
std::string resolve_table_uri(std::string_view base_uri, std::string_view location);

struct DirectoryEntry {
  std::string name;
  int64_t modification_time_ms = 0;  // Since 1970.
};

// Returns the files directly in the directory, sorted by name. Returns none if it is absent.
std::vector<DirectoryEntry> list_table_directory(const InputStorage& storage, const std::string& uri);

// Returns nothing if the file is absent.
std::optional<Bytes> read_table_file(const InputStorage& storage, const std::string& uri);

// Returns nothing if the file is absent.
std::optional<FileStatus> find_table_file_status(const InputStorage& storage, const std::string& uri);

// Returns null if the file is absent.
std::unique_ptr<FileReader> open_table_file(const InputStorage& storage, const std::string& uri);

// Called before a reader's memory grows, which it may forbid by throwing, and after it shrinks. The reader expects to
// need at most `max_bytes`.
using ChargeResizer = std::function<void(uint64_t old_bytes, uint64_t new_bytes, uint64_t max_bytes)>;

// Passes the rows of a Parquet file to `consume` in order. A batch has only the leaves at or below those of
// `column_paths`, such as "add.path", that the file has. Holds the footer, and one page of each leaf. Throws kRefused
// for a corrupt file.
void read_record_batches(const FileReader& reader, std::span<const std::string_view> column_paths,
                         const ChargeResizer& resize_charge,
                         const std::function<void(const arrow::RecordBatch&)>& consume);

}  // namespace exactsplit
