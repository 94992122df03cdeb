#pragma once

#include <mutex>

#include "input/cells/column_names.h"
#include "input/cells/column_source.h"
#include "input/csv/csv_block.h"
#include "input/inventory/file_object_cache.h"
#include "input/io/read_pipeline.h"
#include "input/io/work_claims.h"
#include "model/job.h"

namespace exactsplit {

// Reads an inventory's CSV files. A block is parsed once for all of the job's columns, and kept in the cache as groups
// of columns that may be spilled separately. Any other column is parsed with its neighbors if it is read as plain
// numbers, as an evaluation reads all columns, and else at each read.
class CsvSource final : public ColumnSource {
 public:
  // `files`, `pipeline`, `cache` and `task_runner` must outlive the source. `job` and `settings` select the columns
  // that are parsed together, which changes only time.
  CsvSource(PinnedFiles& files, ReadPipeline& pipeline, const Job& job, Settings settings, JobCache& cache,
            TaskRunner& task_runner);

  bool read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) override;

  // Parses the CSV blocks of one or more consecutive `slices` in parallel.
  void prefetch_blocks(std::span<const FileSlice> slices);

 private:
  static constexpr size_t kFieldGroupSize = 64;

  struct FileHeader {
    ColumnNames names;
    std::shared_ptr<const DecodedContent> decoded;

    [[nodiscard]] uint64_t estimate_memory_bytes() const;
  };

  struct Column {
    std::string name;
    bool is_numeric = false;
    std::span<const std::string> missing_texts;

    bool operator<(const Column& other) const;
  };

  struct Block {
    size_t file_index = 0;
    Range bytes;
    Range rows;  // Not empty. Counted from the file's first row.
  };

  struct BlockState {
    std::mutex mutex;         // Held while the block is parsed. Guards the non-atomic members.
    bool was_parsed = false;  // For all of the job's columns.
    uint32_t field_parse_count = 0;
    uint32_t recorded_column_count = 0;  // The greatest argument of record_parse.
    uint64_t encoded_bytes = 0;          // The greatest size passed to record_encoded_size.
    std::atomic<bool> is_used = false;   // By read_column.
  };

  static FileHeader load_header(const InputFile& file, const FileReader& reader);
  static std::vector<Column> list_columns(const Job& job, const Settings& settings);
  static std::vector<Block> list_blocks(const Inventory& inventory);
  // Returns the number of consecutive `columns_` in one cache entry of the block.
  static size_t get_group_size(const Block& block);

  // Returns the indices of the blocks from the start of `first` to the end of `last`.
  [[nodiscard]] Range find_blocks(const FileSlice& first, const FileSlice& last) const;
  [[nodiscard]] CacheKey create_key(size_t block_index, size_t group_index) const;
  [[nodiscard]] bool can_keep_block(const Block& block, size_t column_count) const;
  void plan_blocks(Range block_indices);
  // Returns null unless the block's read is planned.
  std::unique_ptr<ReadPipeline::Read> take_planned_read(const Block& block);
  std::vector<Bytes> parse_block(const Block& block, std::span<const Column> columns);
  // Throws kRefused if blocks are parsed repeatedly, and their columns exceed the worker's cache and --disk-limit even
  // without other jobs. Requires the block's mutex, as does record_encoded_size.
  void record_parse(size_t block_index, size_t column_count);
  void record_encoded_size(size_t block_index, std::span<const Bytes> encoded_columns);
  // Covers all blocks of the inventory, because the rows that this worker has yet to read are unknown.
  [[nodiscard]] uint64_t compute_sufficient_disk_bytes(size_t column_count) const;
  Buffer pack_group(std::span<const Bytes> encoded_columns);
  SharedBuffer load_group(size_t block_index, size_t group_index);
  // Returns kFieldGroupSize consecutive fields of the block as numbers, whether or not they are the job's columns.
  SharedBuffer load_field_group(size_t block_index, size_t group_index);

  PinnedFiles& files_;
  ReadPipeline& pipeline_;
  Settings settings_;  // Owns the missing texts of `columns_`.
  JobCache& cache_;
  TaskRunner& task_runner_;
  std::vector<Column> columns_;  // Sorted.
  std::vector<Block> blocks_;    // Of all files, in row order.
  std::string key_prefix_;
  FileObjectCache<FileHeader> headers_;
  WorkClaims block_claims_;
  std::vector<BlockState> block_states_;
  const bool limits_parses_;
  std::atomic<uint64_t> distinct_bytes_ = 0;  // Of the blocks that have been parsed.
  std::atomic<uint64_t> repeated_bytes_ = 0;  // Of their later parses.
  std::atomic<uint64_t> encoded_bytes_ = 0;   // Of their columns.
  std::atomic<uint64_t> used_bytes_ = 0;      // Of the blocks that read_column has used, parsed or cached.
  std::mutex planning_mutex_;
  RangeSet planned_blocks_;
  std::map<const Block*, std::unique_ptr<ReadPipeline::Read>> planned_reads_;
};

}  // namespace exactsplit
