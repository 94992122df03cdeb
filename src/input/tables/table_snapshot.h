#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "input/inventory/deleted_rows.h"
#include "input/inventory/table_schema.h"
#include "input/tables/table_commit.h"
#include "model/reader_version.h"

// The result of a table format's resolver. Each format has one function
//   TableSnapshot resolve_FORMAT_snapshot(const std::string& uri, const SnapshotRequest& request, FileListMemory&);
// that reads the table's metadata through table_storage.h, and opens no data file. It is thread-safe, and correct while
// a writer commits. It throws kUnavailable for an I/O error, and otherwise through the functions below.
namespace exactsplit {

struct SnapshotRequest {
  SnapshotSelector selector;
  uint32_t reader_version = kLatestReaderVersion;
  // The last commit in the table's directory when the job was submitted. Later ones do not count.
  std::optional<TableCommit> last_commit;
  // Whether the highest version serves where nothing shows which Iceberg metadata file is current. That may be a failed
  // commit, so it suits only a result that is compared with other evidence.
  bool accepts_newest_metadata = false;
  bool compares_formats = true;  // In a directory with both.
};

// A Parquet file of a snapshot.
struct TableDataFile {
  std::string uri;  // A result of resolve_table_uri.
  uint64_t size_bytes = 0;
  // Includes the deleted rows. If it is absent, the footer is read when the file is pinned. Reads compare it with the
  // footer.
  std::optional<uint64_t> stored_row_count;
  std::vector<TableConstant> constants;  // At most one for each column, in any order.
  DeletedRows deleted_rows;
};

struct TableSnapshot {
  TableDescription description;
  std::vector<TableDataFile> files;  // In any order, with distinct URIs.
  // False if no snapshot can have had DeletedRows, so that the rows of a removed file are known.
  bool may_have_earlier_deletes = true;
  bool publishes_iceberg_metadata = false;  // A Delta table with UniForm, whose Iceberg metadata may lag behind.
};

// Distinct files that a job lists by their own paths.
struct ListedFiles {
  size_t count = 0;
  // Returns the index of the listed file that has the `uri` of a TableDataFile. Thread-safe.
  std::function<std::optional<size_t>(const std::string& uri)> find_index;
};

// Returns `selector.time` in milliseconds since 1970, rounded down. A time without an offset is UTC. Throws kRefused
// for invalid text.
std::optional<int64_t> parse_selected_time(const SnapshotSelector& selector);

// Returns "version 12" or "snapshot 3051729675574597004".
std::string describe_snapshot(const SnapshotSelector& snapshot);

// Throws kRefused: "cannot read table URI: REASON". For invalid metadata and an unsupported feature, which `reason`
// names.
[[noreturn]] void throw_invalid_table(std::string_view uri, std::string_view reason);

// Throws kRefused for a table that no longer has its SnapshotRequest::last_commit.
[[noreturn]] void throw_replaced_commit(std::string_view uri, const TableCommit& commit);

// Throws kRefused for a snapshot that has expired or never existed, or one of whose files was removed, with the remedy.
[[noreturn]] void throw_expired_snapshot(std::string_view uri, const SnapshotSelector& snapshot,
                                         std::string_view reason);

}  // namespace exactsplit
