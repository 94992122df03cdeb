#include "worker/replication/copy_placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

namespace exactsplit {
namespace {

// A byte that a target shares with a holder counts as this many of its total.
constexpr uint64_t kSharedByteWeight = 2;
// So that small and empty files are spread too.
constexpr uint64_t kOverheadBytesPerFile = 4096;
// A directory with this multiple of the mean bytes gets no preference for its copy set.
constexpr double kMaxSetImbalance = 1.25;

// Returns the copy set of each directory. Only the last set is incomplete, as the last row of a grid is. Adjacent
// workers often restart together, so they are dealt to different sets.
std::vector<size_t> assign_copy_sets(size_t directory_count, size_t set_size) {
  std::vector<size_t> set_indices;
  for (size_t offset = 0; offset < std::min(set_size, directory_count); ++offset) {
    for (size_t index = 0; index <= (directory_count - 1 - offset) / set_size; ++index) set_indices.push_back(index);
  }
  return set_indices;
}

class CopyPlacer {
 public:
  // `mean_bytes` is what a directory will have.
  CopyPlacer(const std::vector<PlacementDirectory>& directories, size_t set_size, double mean_bytes)
      : directories_(directories),
        set_indices_(assign_copy_sets(directories.size(), set_size)),
        max_preferred_bytes_(set_size < directories.size() ? static_cast<uint64_t>(kMaxSetImbalance * mean_bytes) : 0),
        total_bytes_(directories.size()),
        shared_bytes_(directories.size()) {
    for (const PlacementDirectory& directory : directories) {
      for (const auto& [file_index, volume] : directory.volumes)
        free_bytes_by_volume_[volume.index] = volume.free_bytes;
    }
  }

  // Appends `directory_index` to the holders of `file`.
  void add_holder(PlacementFile& file, size_t directory_index) {
    const uint64_t size_bytes = file.size_bytes + kOverheadBytesPerFile;
    total_bytes_[directory_index] += size_bytes;
    for (const size_t holder_index : file.holder_indices) {
      shared_bytes_[holder_index][directory_index] += size_bytes;
      shared_bytes_[directory_index][holder_index] += size_bytes;
    }
    file.holder_indices.push_back(directory_index);
  }

  std::optional<size_t> place_copy(size_t file_index, PlacementFile& file) {
    std::vector<uint64_t> costs = total_bytes_;
    for (const size_t holder_index : file.holder_indices) {
      for (const auto& [index, size_bytes] : shared_bytes_[holder_index])
        costs[index] += kSharedByteWeight * size_bytes;
    }
    std::optional<size_t> target_index;
    std::tuple<ptrdiff_t, bool, uint64_t> least_rank;
    for (size_t index = 0; index < directories_.size(); ++index) {
      const auto is_on_same_machine = [&](size_t holder_index) {
        return directories_[holder_index].machine_index == directories_[index].machine_index;
      };
      const auto is_in_same_set = [&](size_t holder_index) {
        return set_indices_[holder_index] == set_indices_[index];
      };
      const bool is_preferred =
          total_bytes_[index] < max_preferred_bytes_ && std::ranges::any_of(file.holder_indices, is_in_same_set);
      const std::tuple rank(std::ranges::count_if(file.holder_indices, is_on_same_machine), !is_preferred,
                            costs[index]);
      if ((target_index && rank >= least_rank) || !can_receive_file(index, file_index, file)) continue;
      target_index = index;
      least_rank = rank;
    }
    if (!target_index) return std::nullopt;
    free_bytes_by_volume_[directories_[*target_index].get_volume(file_index).index] -= file.size_bytes;
    add_holder(file, *target_index);
    return target_index;
  }

 private:
  [[nodiscard]] bool can_receive_file(size_t index, size_t file_index, const PlacementFile& file) const {
    return directories_[index].is_writable &&
           free_bytes_by_volume_.at(directories_[index].get_volume(file_index).index) >= file.size_bytes &&
           std::ranges::count(file.holder_indices, index) == 0 && std::ranges::count(file.occupied_indices, index) == 0;
  }

  const std::vector<PlacementDirectory>& directories_;
  const std::vector<size_t> set_indices_;
  const uint64_t max_preferred_bytes_;
  std::vector<uint64_t> total_bytes_;
  std::vector<std::map<size_t, uint64_t>> shared_bytes_;  // For each pair of directories.
  std::map<size_t, uint64_t> free_bytes_by_volume_;
};

}  // namespace

std::vector<std::vector<size_t>> place_copies(const std::vector<PlacementDirectory>& directories,
                                              const std::vector<PlacementFile>& files, size_t copy_count,
                                              size_t set_size) {
  double total_bytes = 0;
  for (const PlacementFile& file : files)
    total_bytes += (file.size_bytes + kOverheadBytesPerFile) * std::max(copy_count, file.holder_indices.size());
  const auto writable_count = std::ranges::count_if(directories, &PlacementDirectory::is_writable);
  CopyPlacer placer(directories, set_size, total_bytes / std::max<ptrdiff_t>(1, writable_count));
  std::vector<PlacementFile> placed_files = files;
  // The holders take turns, so that none is left with the last few targets.
  std::vector<size_t> file_counts(directories.size());
  std::vector<size_t> turns(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    placed_files[index].holder_indices.clear();
    for (const size_t holder_index : files[index].holder_indices) {
      placer.add_holder(placed_files[index], holder_index);
      turns[index] = file_counts[holder_index]++;
    }
  }
  std::vector<size_t> file_indices(files.size());
  std::iota(file_indices.begin(), file_indices.end(), 0);
  std::ranges::stable_sort(file_indices, {},
                           [&](size_t index) { return std::pair(~files[index].size_bytes, turns[index]); });
  std::vector<std::vector<size_t>> targets(files.size());
  for (const size_t index : file_indices) {
    while (placed_files[index].holder_indices.size() < copy_count) {
      const std::optional<size_t> target_index = placer.place_copy(index, placed_files[index]);
      if (!target_index) break;
      targets[index].push_back(*target_index);
    }
  }
  return targets;
}

}  // namespace exactsplit
