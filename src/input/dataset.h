#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/range_set.h"
#include "common/task_runner.h"
#include "input/cells/column_read.h"
#include "input/cells/column_values.h"
#include "input/cells/row_identity.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"
#include "model/cell_rules.h"

namespace exactsplit {

class ColumnResolver;
class ColumnSink;
class JobCache;
class ReadPipeline;
class StripeMap;
struct Job;
struct NumberFormat;
struct ReadCounters;
struct Settings;

struct RowLocation {
  std::string uri;
  uint64_t row_index = 0;  // Counts the file's data rows from 0, including those that a table has deleted.
};

// How one file stores a column.
struct StoredType {
  std::optional<ValueType> type;  // Absent if the cells are CSV or a directory's name.
  uint64_t end_row = 0;           // Of the file, among the dataset's rows.
};

// Reads whose bytes may be fetched early. The bytes are released when the read ends or this object is destroyed, which
// must be before the Dataset is.
struct PlannedReads {
  Range positions;  // In the ReadPipeline's order.
  std::vector<std::shared_ptr<void>> registrations;
};

// One job's access to the rows of its inventory. Any column can be read by name, whether or not the job uses it.
// Thread-safe. Every read checks the versions of its files before it returns, so discard the batches of a read that
// throws. Errors of reads:
//   kRefused: a changed, corrupt or truncated file, a missing or duplicate column, or an invalid value.
//   kUnavailable: this worker cannot reach the file, or its local:// replica is absent or has other content.
class Dataset {
 public:
  // Performs no I/O and keeps no reference to `job`. `cache` and `task_runner` must outlive the dataset.
  // A job that uses a policy reads cells by the CellRules of `policy_settings`, which are copied, and by its own types.
  // If `is_pruned` has an element for each file, the dataset and its get_inventory() omit those for which it is true.
  Dataset(const std::shared_ptr<const Inventory>& inventory, const Job& job, InputStorage storage, JobCache& cache,
          TaskRunner& task_runner, const Settings* policy_settings = nullptr, const std::vector<bool>& is_pruned = {});
  // Reads the rows of `source`, sharing its open files and caches, by the CellRules of `settings`, which are copied.
  Dataset(const Dataset& source, const Settings& settings);
  // Reads without I/O, and only one file's rows of a column for which find_partition_key has a result.
  struct PartitionView {};
  Dataset(const Dataset& source, PartitionView view);
  ~Dataset();

  // Omits the rows of pruned files, which have no numbers.
  [[nodiscard]] uint64_t get_row_count() const;
  [[nodiscard]] uint64_t get_pruned_row_count() const;
  // Returns the total size of the files. Generated rows take none.
  [[nodiscard]] uint64_t get_stored_bytes() const;
  // Returns the digest of the whole inventory, with the pruned files.
  [[nodiscard]] const std::string& get_inventory_digest() const;
  // Returns a digest that determines which row each number names.
  [[nodiscard]] const std::string& get_numbering_digest() const;
  [[nodiscard]] const Inventory& get_inventory() const;
  [[nodiscard]] const InputStorage& get_storage() const;
  // Encodes the ColumnRules that reads of the column use. With a RowIdentity, they determine the values and whether a
  // read is refused, so every cache key for data of the column includes them. `has_categories` is false for a read of
  // numbers, or of texts with the default CellRules.
  [[nodiscard]] Bytes encode_column_rules(const std::string& column_name, bool has_categories) const;
  [[nodiscard]] uint32_t get_reader_version() const;
  [[nodiscard]] const NumberFormat& get_number_format() const;
  // Returns whether any file is on S3.
  [[nodiscard]] bool is_remote() const;

  // Returns the rules that read_numbers and read_texts apply to the column.
  [[nodiscard]] CellRules get_cell_rules(const std::string& column_name) const;

  // Returns all rows except those of local:// files of which this worker has no replica. The first call for a new
  // version of a file hashes it, which can take seconds. Later calls cost one stat for each file.
  [[nodiscard]] RangeSet find_readable_rows() const;
  // Returns those of `rows` whose local:// file has changed on this worker, which held its only copy.
  [[nodiscard]] RangeSet find_changed_rows(const RangeSet& rows) const;
  // Returns those of `rows` in local:// files whose read has just failed. Does not block.
  [[nodiscard]] RangeSet find_failed_rows(RowRange rows) const;

  // The first call takes time in proportion to the files.
  [[nodiscard]] const StripeMap& get_stripes() const;
  // Returns a number that up to 8 adjacent columns of the inventory's column_order share, or else a hash of the name
  // below 256. It is equal on all workers, whichever columns their jobs use.
  [[nodiscard]] uint32_t get_column_group(const std::string& column_name) const;

  // The first call for `rows` takes time in proportion to their files.
  [[nodiscard]] std::shared_ptr<const RowIdentity> identify_rows(RowRange rows) const;
  // Returns the rows of `identity`, which may be of another inventory, that this one has too.
  [[nodiscard]] RangeSet find_rows(const RowIdentity& identity) const;

  [[nodiscard]] RowLocation locate_row(uint64_t row) const;
  // Returns the URIs of the files that hold `rows`.
  [[nodiscard]] std::vector<std::string> list_files(RowRange rows) const;

  // Returns the rows of each file that has any, in order.
  [[nodiscard]] std::vector<RowRange> list_file_rows() const;
  // Returns the columns of the file that holds `row`, partition columns included, or those of its table.
  [[nodiscard]] std::vector<ColumnDescription> describe_file(uint64_t row) const;
  // Reads the footer of the file that holds `row`.
  [[nodiscard]] StoredType find_stored_type(const std::string& column_name, uint64_t row) const;

  // If the inventory shows that all rows of a file have one value in the column, returns a text that determines it.
  // Throws kRefused if two directories supply the column.
  [[nodiscard]] std::optional<std::string> find_partition_key(size_t file_index, const std::string& column_name) const;

  // Keeps later plans from fetching the row groups whose `classes`, one for each of `rows`, are all kFilteredRowClass.
  // Changes only time.
  void record_filtered_rows(RowRange rows, std::span<const uint8_t> classes) const;

  // Throws as a read of `rows` would if a file has changed or is unreachable. Costs one stat a file, unless
  // a read has had to reopen it since the previous call.
  // An S3 object costs one HEAD request in the dataset's lifetime, or none after a read.
  void check_versions(RowRange rows) const;

  // Makes later datasets fetch the S3 objects again. Call it if their content is refused: a response may have been
  // corrupt.
  void invalidate_cached_objects() const;

  // Returns the indices of `column_names` in the order in which their reads merge best. It is equal on all workers.
  [[nodiscard]] std::vector<uint32_t> sort_by_storage_order(std::span<const std::string> column_names) const;

  // Starts to fetch `reads`, which will follow in about this order. Steps use Step::list_reads instead.
  [[nodiscard]] PlannedReads prefetch_reads(const ColumnReads& reads) const;
  // The same for all of `column_names` in one of `chunks` after the other.
  [[nodiscard]] PlannedReads prefetch_chunks(std::span<const std::string> column_names,
                                             std::span<const RowRange> chunks) const;

  // The parts of prefetch_reads, for ReadPlan. The first two may read Parquet footers.
  [[nodiscard]] bool needs_fetch(const ColumnReads& reads) const;
  [[nodiscard]] PlannedReads plan_reads(const ColumnReads& reads) const;
  [[nodiscard]] ReadPipeline& get_read_pipeline() const;

  [[nodiscard]] const ReadCounters& get_read_counters() const;

  // Passes the values of `rows` to `consume` in row order, on the calling thread.
  void read_numbers(const std::string& column_name, RowRange rows, const NumericConsumer& consume,
                    const RowPredicate& is_ignored = {}) const;

  // Returns the texts of `rows`, of which there are fewer than 2^32.
  [[nodiscard]] TextColumn read_texts(const std::string& column_name, RowRange rows,
                                      const RowPredicate& is_ignored = {}) const;

  // Returns false if a file without rows lacks the column, or if two directories of one path supply it.
  [[nodiscard]] bool is_column_unambiguous(const std::string& column_name) const;

  // Passes the cells of `rows` to `sink` as the files store them, or as create_typed_sink converts a declared column. A
  // plain file may lack the column if `is_ignored` accepts all of its rows, which are then missing.
  void read_cells(const std::string& column_name, RowRange rows, ColumnSink& sink,
                  const RowPredicate& is_ignored = {}) const;

 private:
  class Implementation;
  Dataset(Settings settings, const std::shared_ptr<const Inventory>& inventory, const Job& job, InputStorage storage,
          JobCache& cache, TaskRunner& task_runner, const std::vector<bool>& is_pruned);

  std::shared_ptr<Implementation> implementation_;
  std::shared_ptr<const ColumnResolver> resolver_;
  bool is_partition_view_ = false;
};

}  // namespace exactsplit
