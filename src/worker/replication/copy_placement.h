#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

namespace exactsplit {

// Equal indices mean one file system.
struct PlacementVolume {
  size_t index = 0;
  uint64_t free_bytes = 0;
};

// One data directory. Directories with equal indices share a machine.
struct PlacementDirectory {
  size_t machine_index = 0;
  // By the first of the consecutive files that each would receive. Has the key 0.
  std::map<size_t, PlacementVolume> volumes;
  bool is_writable = true;

  [[nodiscard]] const PlacementVolume& get_volume(size_t file_index) const {
    return std::prev(volumes.upper_bound(file_index))->second;
  }
};

// The indices are those of directories.
struct PlacementFile {
  uint64_t size_bytes = 0;
  std::vector<size_t> holder_indices;    // Each has a distinct copy.
  std::vector<size_t> occupied_indices;  // These have something else at the file's path.
};

// Returns for each file the directories that raise its holders to `copy_count`, or fewer if too few have room. Prefers
// machines that lack the file, then a holder's copy set, and then directories that have few bytes, and share few with
// the file's holders. So the load of a lost or slow holder spreads over its set, which has `set_size` directories with
// distant indices. Deterministic. Takes O(copies x directories) time.
std::vector<std::vector<size_t>> place_copies(const std::vector<PlacementDirectory>& directories,
                                              const std::vector<PlacementFile>& files, size_t copy_count,
                                              size_t set_size = SIZE_MAX);

}  // namespace exactsplit
