#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "input/io/file_reader.h"

namespace exactsplit {

class JobCache;

// Reads that are planned together, such as those of a step.
struct ColumnPass {
  std::unordered_set<std::string> column_names;
  uint64_t block_row_count = 0;        // The rows whose blocks may be built meanwhile.
  uint64_t interleaved_row_count = 0;  // The rows of a column that are read before the next column.
};

// A pass that reads one column of many S3 objects after the other can merge few chunks in memory. A **window** is then
// fetched instead: the chunks of the next columns of one Parquet row group, in one request. It waits in the job's
// cache, which spills it, until the row group's next window replaces it (journal/read-windows.md). It changes only
// time: what the cache has lost is fetched alone. Thread-safe.
class ReadAhead {
  class Storage;

 public:
  // What the ReadAheads of a job share. It must outlive them, and `cache` must outlive it. Its destructor waits for
  // running accesses to the cache, but for no request.
  class JobState {
   public:
    explicit JobState(JobCache& cache);
    JobState(const JobState&) = delete;
    JobState& operator=(const JobState&) = delete;
    ~JobState();

   private:
    friend class ReadAhead;

    JobCache& cache_;
    const std::shared_ptr<Storage> storage_;
    std::atomic<uint64_t> kept_budget_bytes_ = 0;  // Of the windows that keep their disk space.
  };

  struct RowGroup {
    size_t file_index = 0;
    size_t group_index = 0;
    uint64_t row_count = 0;
    std::shared_ptr<const FileReader> reader;
    // Returns the bytes of a column's chunk, if the file has one.
    std::function<std::optional<Range>(const std::string& column_name)> find_chunk;
  };

  // While it exists, the reads that the calling thread plans belong to `pass`. The arguments must outlive it.
  class PassScope {
   public:
    PassScope(ReadAhead& read_ahead, const ColumnPass& pass);
    PassScope(const PassScope&) = delete;
    PassScope& operator=(const PassScope&) = delete;
    ~PassScope();

    // Returns null if the calling thread has none.
    static const PassScope* get_current();

    // Returns the reader for the column's chunk: that of `group`, or a window, which may outlive the ReadAhead.
    // `merge_distance` is the ReadPipeline's. Performs no reads.
    [[nodiscard]] std::shared_ptr<const FileReader> select_reader(const RowGroup& group, const std::string& column_name,
                                                                  uint64_t merge_distance) const;

   private:
    ReadAhead& read_ahead_;
    const ColumnPass& pass_;
    const PassScope* enclosing_;
  };

  // `column_names` are in the order of their first reads, in one or several passes.
  ReadAhead(JobState& job, std::vector<std::string> column_names);
  ReadAhead(const ReadAhead&) = delete;
  ReadAhead& operator=(const ReadAhead&) = delete;
  // Erases the windows in the background, unless blocks would take their room from the job's later passes.
  ~ReadAhead();

  // Returns whether `cache` may have room for the blocks of `cell_count` cells.
  [[nodiscard]] static bool may_hold_blocks(const JobCache& cache, uint64_t cell_count);

 private:
  class Window;

  // The latest columns of a row group that were planned together.
  struct Cursor {
    Range column_indices;
    bool has_window = false;  // False if the ReadPipeline merges them well enough.
    std::shared_ptr<Window> last_window;
  };

  // These require mutex_.
  uint64_t get_budget_bytes(const ColumnPass& pass);
  void advance_cursor(Cursor& cursor, const RowGroup& group, size_t column_index, const ColumnPass& pass,
                      uint64_t merge_distance);

  JobState& job_;
  JobCache& cache_;
  const std::string key_prefix_;
  const std::vector<std::string> column_names_;
  std::unordered_map<std::string_view, size_t> column_indices_;
  std::mutex mutex_;
  bool keeps_disk_space_ = false;                        // Blocks would fill the disk.
  std::optional<uint64_t> budget_bytes_;                 // Of all windows.
  std::map<std::pair<size_t, size_t>, Cursor> cursors_;  // By file index and group index.
};

}  // namespace exactsplit
