#pragma once

#include "input/column_source.h"
#include "input/io/file_object_cache.h"
#include "input/io/read_queue.h"
#include "input/io/work_claims.h"
#include "input/parquet/page_index.h"
#include "input/parquet/parquet_footer.h"

namespace exactsplit {

// Reads an inventory's Parquet files. Each footer is parsed once and kept in the cache.
class ParquetSource final : public ColumnSource {
 public:
  // The arguments must outlive the source.
  ParquetSource(PinnedFiles& files, JobCache& cache, TaskRunner& task_runner);

  // Parses the Parquet footers of one or more consecutive `slices` in parallel.
  void prefetch_footers(std::span<const FileSlice> slices);

  // Starts to read the column's chunks in `slices`, unless the page cache holds the first one. Returns false if the
  // read queue is full.
  bool try_prefetch_column(std::span<const FileSlice> slices, const std::string& column_name);

  bool read_column(const FileSlice& slice, const std::string& column_name, ColumnSink& sink) override;

 private:
  [[nodiscard]] bool has_parquet_rows(size_t file_index) const;
  // Omits the chunks of which the slice needs only a part.
  [[nodiscard]] std::vector<FileRange> list_chunks(const FileSlice& slice, const std::string& column_name);

  PinnedFiles& files_;
  TaskRunner& task_runner_;
  FileObjectCache<ParquetFooter> footers_;
  WorkClaims file_claims_;
  ReadQueue read_queue_;
  std::vector<PageIndex> page_indices_;  // For each file.
};

}  // namespace exactsplit
