#include "unit/jobs/program_driver.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <ranges>
#include <set>

namespace exactsplit {

ProgramDriver::ProgramDriver(ProgramFactory create_program, uint64_t row_count, DriverOptions options)
    : create_program_(std::move(create_program)), row_count_(row_count), options_(options), random_(options.seed) {
  for (uint32_t index = 0; index < options_.worker_count; ++index) programs_.push_back(create_program_(index));
  assign_shards();
}

bool ProgramDriver::draw_event(double probability) { return std::bernoulli_distribution(probability)(random_); }

void ProgramDriver::assign_shards() {
  std::set<uint64_t> bounds{row_count_};
  for (uint32_t index = 1; index < options_.shard_count; ++index) bounds.insert(random_() % (row_count_ + 1));
  shards_.assign(options_.worker_count, {});
  uint64_t begin = 0;
  for (const uint64_t bound : bounds) {
    while (begin < bound) {
      const uint64_t end = std::min(bound, begin + kMaxShardRows);
      shards_[random_() % options_.worker_count].push_back({begin, end});
      begin = end;
    }
  }
}

void ProgramDriver::restart_worker(uint32_t worker_index) {
  programs_[worker_index].reset();
  programs_[worker_index] = create_program_(worker_index);
  for (const ResultEntries& decision : decisions_) {
    programs_[worker_index]->create_step();
    programs_[worker_index]->apply_decision(decision);
  }
}

TileResult ProgramDriver::run_tile(const Steps& steps, const TileTask& task, uint32_t group_index) const {
  std::vector<Bytes> worker_partials;
  for (uint32_t index = 0; index < options_.worker_count; ++index) {
    std::vector<Bytes> partials;
    const std::unique_ptr<PartialBuilder> builder = steps[index]->create_builder(task);
    for (auto shard = shards_[index].begin(); shard != shards_[index].end(); ++shard) {
      // In odd tiles the announced shard does not follow the last one, as if another thread had taken it.
      const bool is_last = shard + 1 == shards_[index].end() && task.tile_index % 2 == 0;
      if (auto partial = builder->add_shard(*shard, is_last ? RowRange() : *shard)) partials.push_back(*partial);
    }
    if (auto partial = builder->flush()) partials.push_back(*partial);
    if (partials.empty()) continue;
    const std::vector<ByteView> views(partials.begin(), partials.end());
    Bytes sum = views.size() == 1 ? partials[0] : steps[index]->merge_partials(task, views);
    for (uint32_t doubling = 0; doubling < options_.doubling_count; ++doubling) {
      sum = steps[index]->merge_partials(task, std::vector<ByteView>{sum, sum});
    }
    worker_partials.push_back(std::move(sum));
  }
  const std::vector<ByteView> views(worker_partials.begin(), worker_partials.end());
  return steps[group_index % options_.worker_count]->finalize_tile(task, views);
}

ResultEntries ProgramDriver::merge_results(const Step& step, std::span<const TileResult> results) {
  ResultEntries decision;
  for (const TileResult& result : std::views::reverse(results)) {
    for (const auto& [key, entry] : result.entries) {
      Bytes& merged = decision.try_emplace(key, entry).first->second;
      if (merged != entry) step.merge_entry(key, entry, merged);
    }
  }
  return decision;
}

TileTask ProgramDriver::look_up_tile(const Steps& steps, uint32_t tile_index, const TileLayout& tile,
                                     std::vector<TileResult>& results) {
  TileTask task{tile_index};
  for (uint32_t index = 0; index < steps.size() && tile.part_count > 0; ++index) {
    TileLookup lookup = steps[index]->look_up_tile({tile_index}, index == tile.group_index % options_.worker_count);
    task.cached_parts.insert(lookup.parts);
    results.push_back({std::move(lookup.entries)});
  }
  const size_t cached_count = task.cached_parts.count_below(tile.part_count);
  missing_part_count_ += tile.part_count - cached_count;
  stateful_tile_count_ += task.cached_parts.count_below(SIZE_MAX) > cached_count ? 1 : 0;
  return task;
}

std::vector<TileResult> ProgramDriver::run_tiles(const Steps& steps, const StepLayout& layout) {
  std::vector<TileTask> tasks;
  std::vector<bool> is_repeated;
  std::vector<TileResult> cached_results;
  for (uint32_t index = 0; index < layout.tiles.size(); ++index) {
    tasks.push_back(look_up_tile(steps, index, layout.tiles[index], cached_results));
    is_repeated.push_back(draw_event(options_.repeat_probability));
  }
  std::vector<TileResult> first_results(tasks.size());
  std::vector<TileResult> results(tasks.size());
  std::atomic<uint32_t> next_index = 0;
  const auto run_remaining_tiles = [&] {
    for (uint32_t index = next_index++; index < tasks.size(); index = next_index++) {
      const uint32_t group_index = layout.tiles[index].group_index;
      const uint32_t part_count = layout.tiles[index].part_count;
      if (part_count == 0 || tasks[index].cached_parts.count_below(part_count) < part_count)
        first_results[index] = run_tile(steps, tasks[index], group_index);
      results[index] = is_repeated[index] ? run_tile(steps, {index}, group_index) : first_results[index];
    }
  };
  std::vector<std::future<void>> threads(options_.thread_count);
  for (auto& thread : threads) thread = std::async(std::launch::async, run_remaining_tiles);
  for (auto& thread : threads) thread.get();
  for (std::vector<TileResult>* list : {&first_results, &results})
    list->insert(list->end(), cached_results.begin(), cached_results.end());
  // A repeated tile may omit candidates that other tiles have beaten meanwhile.
  const ResultEntries decision = merge_results(*steps[0], results);
  EXPECT_EQ(merge_results(*steps[0], first_results), decision) << layout.phase;
  first_results.insert(first_results.end(), results.begin(), results.end());
  EXPECT_EQ(merge_results(*steps[0], first_results), decision) << layout.phase;
  return results;
}

bool ProgramDriver::run_step() {
  if (draw_event(options_.reshard_probability)) assign_shards();
  Steps steps;
  for (uint32_t index = 0; index < options_.worker_count; ++index) {
    if (draw_event(options_.restart_probability)) restart_worker(index);
    steps.push_back(programs_[index]->create_step());
  }
  if (!steps[0]) return false;

  const StepLayout& layout = layouts_.emplace_back(steps[0]->get_layout());
  EXPECT_FALSE(layout.tiles.empty()) << layout.phase;
  const std::vector<TileResult> results = run_tiles(steps, layout);

  const ResultEntries& decision = decisions_.emplace_back(merge_results(*steps[0], results));
  steps.clear();
  for (const auto& program : programs_) program->apply_decision(decision);
  return true;
}

JobOutput ProgramDriver::run_to_completion() {
  while (run_step()) {
  }
  return programs_[0]->build_output();
}

}  // namespace exactsplit
