#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <random>
#include <vector>

#include "step/step.h"

namespace exactsplit {

// Returns the program of a new incarnation of the worker `worker_index`.
using ProgramFactory = std::function<std::unique_ptr<JobProgram>(uint32_t worker_index)>;

struct DriverOptions {
  uint32_t worker_count = 1;
  uint32_t shard_count = 1;   // The rows are cut at random indices, and each shard is assigned to a random worker.
  uint32_t thread_count = 1;  // Tiles that run concurrently.
  uint64_t seed = 1;
  double reshard_probability = 0;  // Before each step: cut and assign the shards again.
  double restart_probability = 0;  // Before each step, for each worker: replace it by one that replays the decisions.
  double repeat_probability = 0;   // For each tile: run it again without cached parts and expect the same entries.
  uint32_t doubling_count = 0;     // Each partial is merged with itself, so every row counts 2^doubling_count times.
};

// Runs a JobProgram on simulated workers in this process, calling it as the job engine does. Not thread-safe.
class ProgramDriver {
 public:
  ProgramDriver(ProgramFactory create_program, uint64_t row_count, DriverOptions options);

  // Runs the next step on all workers. Returns false after the last step. Rethrows the program's errors.
  bool run_step();

  // Runs the remaining steps and returns the output of worker 0.
  JobOutput run_to_completion();

  [[nodiscard]] JobProgram& get_program(uint32_t worker_index) { return *programs_.at(worker_index); }
  // Returns the layouts of the steps that have run.
  [[nodiscard]] const std::vector<StepLayout>& get_layouts() const { return layouts_; }
  [[nodiscard]] const std::vector<ResultEntries>& get_decisions() const { return decisions_; }
  // Returns the number of tiles whose owner has offered a parent.
  [[nodiscard]] uint64_t get_stateful_tile_count() const { return stateful_tile_count_; }
  // Returns the number of the tiles' parts that no worker had cached.
  [[nodiscard]] uint64_t get_missing_part_count() const { return missing_part_count_; }

 private:
  using Steps = std::vector<std::unique_ptr<Step>>;

  bool draw_event(double probability);
  void assign_shards();
  void restart_worker(uint32_t worker_index);
  [[nodiscard]] TileResult run_tile(const Steps& steps, const TileTask& task, uint32_t group_index) const;
  // Appends what the workers have cached to `results`.
  TileTask look_up_tile(const Steps& steps, uint32_t tile_index, const TileLayout& tile,
                        std::vector<TileResult>& results);
  static ResultEntries merge_results(const Step& step, std::span<const TileResult> results);
  std::vector<TileResult> run_tiles(const Steps& steps, const StepLayout& layout);

  ProgramFactory create_program_;
  uint64_t row_count_;
  DriverOptions options_;
  std::mt19937_64 random_;
  std::vector<std::unique_ptr<JobProgram>> programs_;
  std::vector<std::vector<RowRange>> shards_;  // By worker.
  std::vector<ResultEntries> decisions_;
  std::vector<StepLayout> layouts_;
  uint64_t stateful_tile_count_ = 0;
  uint64_t missing_part_count_ = 0;
};

}  // namespace exactsplit
