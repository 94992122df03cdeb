#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/range_set.h"
#include "worker/engine/file_list_runner.h"

namespace exactsplit {

class Dataset;
struct Inventory;

// Holds one job's inventory and dataset. Methods that load block, and throw as the store does. Thread-safe.
class DatasetLoader {
 public:
  // All arguments must outlive this object.
  DatasetLoader(EngineResources& resources, JobDefinition& definition, FileListRunner& file_list_runner,
                JobCache& cache, TaskQueue& task_queue);
  ~DatasetLoader();

  // Both keep the result if the job is admitted, or if its file list is small.
  std::shared_ptr<Dataset> load_dataset(const std::string& inventory_digest, const Upstream& upstream = {});
  std::shared_ptr<Dataset> create_dataset(const std::shared_ptr<const Inventory>& inventory);

  // An admission covers the file list, so this frees a large one of a job that waits. Call it on the event loop.
  void set_admitted(bool is_admitted);
  // Keeps `dataset` until the job ends, and returns its file list's peak bytes. Throws kInternal unless it is kept now.
  uint64_t mark_in_use(const Dataset& dataset);
  [[nodiscard]] bool is_in_use() const;
  // Makes the next dataset use no S3 content that this worker has cached so far. Does not block.
  void require_fresh_input() { needs_fresh_input_ = true; }

  // Stores the inventory again if a restore from a backup has removed it, or if it is corrupt.
  void restore_inventory();
  // Calls try_retain_small_content for the inventory, if it is loaded.
  bool try_retain_small_inventory();

  // Returns null if no dataset is kept. Does not block. Before mark_in_use, only the event loop may use the result.
  [[nodiscard]] const Dataset* find_dataset() const { return find_shared_dataset().get(); }
  // Calls describe_dataset_rows. Does not block.
  [[nodiscard]] std::string describe_rows(const RangeSet& rows) const;

 private:
  // What accounts for the memory of a kept file list.
  enum class Retention {
    kAdmitted,  // The admission. When that ends, the list becomes kIdle or is freed.
    kIdle,      // KeptFileList::idle_charge.
    kInUse,     // The job's state. Tasks use the dataset.
  };

  struct KeptFileList {
    Retention retention = Retention::kAdmitted;
    std::shared_ptr<const Inventory> inventory;
    std::shared_ptr<Dataset> dataset;
    uint64_t peak_bytes = 0;
    std::optional<Reservation> reservation;
    std::shared_ptr<void> idle_charge;
  };

  [[nodiscard]] std::shared_ptr<Dataset> find_shared_dataset() const;
  // Changes file_list_ from kAdmitted to kIdle if the job is not admitted, or else frees it. Requires mutex_.
  void update_retention();

  EngineResources& resources_;
  JobDefinition& definition_;
  FileListRunner& file_list_runner_;
  JobCache& cache_;
  TaskQueue& task_queue_;
  std::atomic<bool> needs_fresh_input_ = false;
  std::mutex load_mutex_;  // Held by load_dataset.
  mutable std::mutex mutex_;
  std::optional<KeptFileList> file_list_;
};

// Error messages name at most this many files or row ranges.
inline constexpr size_t kMaxDescribedItemCount = 20;

// Returns text such as "100 rows, among them rows [0-99] of the files [...]". Omits the files if `dataset` is null.
std::string describe_dataset_rows(const Dataset* dataset, const RangeSet& rows);

}  // namespace exactsplit
