#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "blocks/job_blocks.h"
#include "cache/cache.h"
#include "input/dataset.h"
#include "step/job_context.h"
#include "store/store.h"
#include "unit/jobs/program_driver.h"
#include "unit/temporary_directory.h"

namespace exactsplit {

struct SimulatedClusterOptions {
  DriverOptions driver;
  uint64_t cache_bytes = uint64_t{256} << 20;
  uint64_t disk_bytes = 0;
  uint64_t credit_bytes = uint64_t{64} << 20;
};

// Simulated workers with real caches and a directory store, which keep their content between jobs.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(SimulatedClusterOptions options = {});

  // Ends the previous job and returns the driver of a new one. `job_document` has absolute paths.
  ProgramDriver& start_job(const nlohmann::json& job_document, const std::string& kind = "train",
                           const nlohmann::json& parameters = nlohmann::json::object());

  JobOutput run_job(const nlohmann::json& job_document, const std::string& kind = "train") {
    return start_job(job_document, kind).run_to_completion();
  }

  // Ends the previous job, and replaces the worker by a new one.
  void clear_cache(uint32_t worker_index);

  // Writes a file in the cluster's temporary directory and returns its path.
  std::string write_input(const std::string& name, ByteView content);

  [[nodiscard]] Store& get_store() { return *store_; }
  [[nodiscard]] CacheStatistics get_cache_statistics() const { return caches_.front()->get_statistics(); }
  // Applies to later jobs. See DriverOptions::doubling_count.
  void set_doubling_count(uint32_t doubling_count) { options_.driver.doubling_count = doubling_count; }

 private:
  std::unique_ptr<JobProgram> create_worker_program(JobContext context,
                                                    const std::shared_ptr<const Inventory>& inventory,
                                                    uint32_t worker_index);

  SimulatedClusterOptions options_;
  TemporaryDirectory directory_;
  TaskRunner task_runner_;
  std::unique_ptr<Store> store_;
  std::vector<std::unique_ptr<Cache>> caches_;
  std::vector<std::unique_ptr<JobCache>> job_caches_;
  std::vector<std::unique_ptr<JobBlocks>> job_blocks_;
  std::vector<std::unique_ptr<Dataset>> datasets_;
  std::unique_ptr<ProgramDriver> driver_;
  uint32_t job_count_ = 0;
};

// Returns a job on synthetic rows with two treatments, a tree of depth 4, a leaf cutoff and a global cutoff.
nlohmann::json create_synthetic_job(uint64_t row_count, uint32_t feature_count);

}  // namespace exactsplit
