#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace exactsplit {

// Decides which directory a worker's blocks are in.
struct BlockOwner {
  std::filesystem::path cache_directory;
  std::string cluster_id;
  std::string store_uri;  // An absolute path, or an s3:// URI.
  std::string data_directory;
  std::string listen_address;
};

// One worker's directory, CACHE_DIRECTORY/exactsplit-blocks-UID/CLUSTER/NAME, which it holds with flock. No method
// throws. Not thread-safe.
class BlockDirectory {
 public:
  // Claims a free directory that a worker with the same cluster and data directory has left, preferably at the same
  // address. Creates nothing.
  explicit BlockDirectory(BlockOwner owner);
  BlockDirectory(const BlockDirectory&) = delete;
  BlockDirectory& operator=(const BlockDirectory&) = delete;
  // Removes the directory if it has no segment.
  ~BlockDirectory();

  // Returns an empty path until a directory is claimed.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  // Claims a new directory unless it has one that still exists. Returns whether it now has one.
  bool ensure_directory();

  [[nodiscard]] std::filesystem::path create_segment_path() const;

 private:
  bool try_claim(const std::filesystem::path& path);

  const BlockOwner owner_;
  std::filesystem::path path_;
  int descriptor_ = -1;
};

// Returns the directories of all workers of the owner's cluster.
std::vector<std::filesystem::path> list_block_directories(const BlockOwner& owner);
std::vector<std::filesystem::path> list_segment_files(const std::filesystem::path& directory);

// Returns the size of the segments in list_block_directories(owner).
uint64_t measure_cluster_blocks(const BlockOwner& owner);

// Removes this user's free directories, of any cluster, that were not used for 7 days or whose store directory is gone.
void remove_abandoned_directories(const std::filesystem::path& cache_directory);

}  // namespace exactsplit
