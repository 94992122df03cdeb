#include "filter/file_pruning.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <unordered_map>

#include "common/error.h"
#include "filter/filter_condition.h"

namespace exactsplit {
namespace {

// Applies the condition as a job does, to one row for each distinct value. A value that it cannot compare is deferred,
// and so keeps its files.
void mark_pruned_files(const Dataset& partitions, const FilterCondition& condition, std::vector<bool>& is_pruned) {
  const std::vector<InputFile>& files = partitions.get_inventory().files;
  std::unordered_map<std::string, bool> results_by_value;
  uint64_t row = 0;
  for (size_t index = 0; index < files.size(); row += files[index++].row_count) {
    if (files[index].row_count == 0) continue;
    const std::optional<std::string> key = partitions.find_partition_key(index, condition.column);
    if (!key) continue;
    const auto [entry, is_new] = results_by_value.emplace(*key, false);
    if (is_new) {
      uint8_t row_class = 0;
      FilterPass pass({&row_class, 1}, /*is_final=*/false);
      apply_condition(partitions, condition, {row, row + 1}, pass);
      entry->second = pass.is_removed(0);
    }
    if (entry->second) is_pruned[index] = true;
  }
}

}  // namespace

std::vector<bool> find_pruned_files(const Dataset& dataset, std::span<const FilterCondition> filter) {
  if (filter.empty()) return {};
  const std::vector<InputFile>& files = dataset.get_inventory().files;
  std::vector<bool> is_pruned(files.size());
  const Dataset partitions(dataset, Dataset::PartitionView{});
  try {
    for (const FilterCondition& condition : filter) mark_pruned_files(partitions, condition, is_pruned);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return {};
  }
  uint64_t pruned_row_count = 0;
  for (size_t index = 0; index < files.size(); ++index)
    pruned_row_count += is_pruned[index] ? files[index].row_count : 0;
  if (pruned_row_count == 0 || pruned_row_count == dataset.get_row_count()) return {};
  return is_pruned;
}

}  // namespace exactsplit
