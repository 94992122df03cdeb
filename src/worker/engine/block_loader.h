#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "input/dataset.h"
#include "step/block_loading.h"

namespace exactsplit {

// Tiles read all of a member's rows for a few columns, so with many S3 objects each request is small. A loader then
// builds the tiles' blocks beforehand, stripe by stripe, so that adjacent columns share a request
// (journal/s3-ranges.md). It changes only time: tiles read the input for whatever it has not kept. Thread-safe.
class BlockLoader {
 public:
  using ReadLister = std::function<ColumnReads(uint32_t tile_index, RowRange shard)>;

  // `dataset` and `step` must outlive all calls. `list_reads` returns the reads that this member's tiles will make.
  BlockLoader(const Dataset& dataset, const BlockLoading& step, std::vector<uint32_t> tile_indices,
              std::vector<RowRange> shards, ReadLister list_reads);
  ~BlockLoader();

  // Returns whether tasks remain. The first call decides whether there are any. Performs no reads of the input.
  [[nodiscard]] bool has_tasks();

  // Runs the next task, if there is one. It passes the task's shard and its work to `run_work`. The work throws as
  // Dataset's reads do.
  void run_next_task(const std::function<void(RowRange shard, const std::function<void()>& work)>& run_work);

 private:
  struct Queue;

  [[nodiscard]] std::shared_ptr<Queue> create_queue() const;
  [[nodiscard]] std::shared_ptr<Queue> get_queue();
  void release_queue();

  const Dataset& dataset_;
  const BlockLoading& step_;
  const std::vector<uint32_t> tile_indices_;
  const std::vector<RowRange> shards_;
  const ReadLister list_reads_;
  std::mutex mutex_;
  bool has_created_queue_ = false;
  std::shared_ptr<Queue> queue_;  // Null if no task remains.
};

}  // namespace exactsplit
