#pragma once

#include <map>
#include <shared_mutex>

#include "input/cells/column_read.h"
#include "input/cells/column_source.h"
#include "input/io/read_pipeline.h"
#include "input/io/work_claims.h"
#include "input/parquet/footer_loader.h"
#include "input/parquet/offset_index.h"
#include "input/parquet/page_index.h"
#include "input/parquet/parquet_footer.h"

namespace exactsplit {

// One file's part of a read.
struct ParquetSliceRead {
  FileSlice slice;
  std::span<const uint8_t> classes;  // Those of FilteredRows for the slice, or empty.
  ReadPipeline::Read* read;          // The result of start_read.
  // Whether a table's timestamp partition value without a time zone is read as its text. A check only groups by it.
  bool accepts_local_times = false;
  RangeSet* skipped_rows = nullptr;  // If set, it receives the file's rows that were not read, because of `classes`.
};

// Reads an inventory's Parquet files. Each footer is parsed once and kept in the cache. In a table, columns have
// the table's names and types, and slices count only the rows that are not deleted. Thread-safe.
class ParquetSource {
 public:
  // The arguments must outlive the source.
  ParquetSource(PinnedFiles& files, ReadPipeline& pipeline, JobCache& cache, TaskRunner& task_runner,
                bool uses_offset_indices);

  // Returns whether any of the consecutive `slices` is in a Parquet file that is not in memory.
  [[nodiscard]] bool needs_fetch(std::span<const FileSlice> slices);

  // Concurrently fetches the offset indices that reads of `slices` need.
  void prefetch_offset_indices(std::span<const FileSlice> slices);

  // Plans `read`, whose rows are `slices`, until start_read takes it or the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> plan_read(const ColumnRead& read, std::span<const FileSlice> slices);

  // Returns the planned read, which it plans now if needed, or null if there is nothing to fetch.
  [[nodiscard]] std::unique_ptr<ReadPipeline::Read> start_read(const ColumnRead& read,
                                                               std::span<const FileSlice> slices);

  // As ColumnSource::read_column. Call it for each slice in order. Skips the row groups that have only filtered rows.
  bool read_column(const ParquetSliceRead& request, const std::string& column_name, ColumnSink& sink);

  // As Dataset::record_filtered_rows, for one slice.
  void record_filtered_rows(const FileSlice& slice, std::span<const uint8_t> classes);

 private:
  [[nodiscard]] Range get_stored_rows(const FileSlice& slice) const;
  // Returns the index of the column in the table. Only for a table.
  [[nodiscard]] std::optional<size_t> find_table_column(size_t file_index, const std::string& column_name) const;
  // Returns the column whose bytes a read needs.
  [[nodiscard]] std::optional<size_t> find_fetched_column(size_t file_index, const ParquetSchema& schema,
                                                          const std::string& column_name) const;
  bool read_table_column(const ParquetSliceRead& request, const std::string& column_name, ColumnSink& sink);
  void read_stored_column(const ParquetSliceRead& request, const ParquetFooter& footer, size_t column_index,
                          const ParquetColumnType& type, ColumnSink& sink);
  // Returns the rows of `slice` without its parts of row groups that `is_filtered` accepts.
  [[nodiscard]] RangeSet select_row_groups(const FileSlice& slice, const ParquetFooter& footer,
                                           const std::function<bool(Range)>& is_filtered) const;
  [[nodiscard]] RangeSet select_planned_rows(const FileSlice& slice, const ParquetFooter& footer);
  [[nodiscard]] RangeSet select_read_rows(const ParquetSliceRead& request, const ParquetFooter& footer);
  [[nodiscard]] bool has_parquet_rows(size_t file_index) const;
  void prefetch_footers(std::span<const FileSlice> slices);
  CacheKey get_offset_index_key(size_t file_index, size_t group);
  std::shared_ptr<const OffsetIndex> get_offset_index(size_t file_index, size_t group);
  std::optional<IndexedPages> find_pages(size_t file_index, const ParquetFooter& footer, size_t group,
                                         const ParquetChunk& chunk, Range rows);
  // Returns `reader`, or one that fetches the chunks of later columns with this one.
  [[nodiscard]] std::shared_ptr<const FileReader> select_chunk_reader(
      size_t file_index, const ParquetFooter& footer, size_t group, const std::string& column_name,
      const std::shared_ptr<const FileReader>& reader) const;
  void add_extents(const FileSlice& slice, const ParquetFooter& footer, const std::string& column_name,
                   size_t column_index, const std::shared_ptr<const FileReader>& reader,
                   std::vector<FileExtent>& extents);
  std::unique_ptr<ReadPipeline::Read> plan_extents(const std::string& column_name, std::span<const FileSlice> slices);

  PinnedFiles& files_;
  const TableDescription* table_;  // Null for plain files.
  ColumnNames table_names_;
  ReadPipeline& pipeline_;
  JobCache& cache_;
  TaskRunner& task_runner_;
  const bool uses_offset_indices_;
  const uint64_t max_extent_bytes_;  // Larger parts of a chunk are streamed.
  FooterLoader footers_;
  WorkClaims file_claims_;
  LazyArray<PageIndex> page_indices_;  // For each file.
  PageSizes page_sizes_;
  std::shared_mutex filtered_rows_mutex_;
  std::map<size_t, RangeSet> filtered_rows_;  // By file index. Only long runs and whole slices.
  std::mutex mutex_;
  std::multimap<ColumnRead, std::unique_ptr<ReadPipeline::Read>> planned_reads_;  // Null once it is taken.
};

}  // namespace exactsplit
