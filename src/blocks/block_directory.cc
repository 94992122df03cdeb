#include "blocks/block_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <utility>

#include "common/file.h"
#include "common/hash.h"
#include "common/private_directory.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOwnerFileName = "owner";
constexpr const char* kSegmentExtension = ".blocks";
constexpr std::chrono::days kMaxIdleTime{7};
// A directory exists briefly before its creator locks it.
constexpr std::chrono::minutes kMinEmptyTime{1};

fs::path get_root_directory(const fs::path& cache_directory) {
  return cache_directory / fmt::format("exactsplit-blocks-{}", ::geteuid());
}

fs::path get_cluster_directory(const BlockOwner& owner) {
  return get_root_directory(owner.cache_directory) /
         fmt::format("{:016x}", compute_checksum(owner.store_uri, compute_checksum(owner.cluster_id)));
}

std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  std::ranges::sort(paths);
  return paths;
}

// Returns a descriptor that holds the lock, or -1.
int lock_directory(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC | O_NOFOLLOW);
  if (descriptor < 0 || ::flock(descriptor, LOCK_EX | LOCK_NB) == 0) return descriptor;
  ::close(descriptor);
  return -1;
}

// The owner file has three fields, each followed by a zero byte. A missing field is empty.
BlockOwner read_owner(const fs::path& directory) {
  BlockOwner owner;
  std::ifstream file(directory / kOwnerFileName);
  for (std::string* field : {&owner.store_uri, &owner.data_directory, &owner.listen_address})
    std::getline(file, *field, '\0');
  return owner;
}

bool write_owner(const fs::path& directory, const BlockOwner& owner) {
  try {
    replace_file(directory / kOwnerFileName,
                 owner.store_uri + '\0' + owner.data_directory + '\0' + owner.listen_address + '\0',
                 {.mode = S_IRUSR | S_IWUSR, .is_durable = false});
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool is_abandoned(const fs::path& directory) {
  std::error_code error;
  const fs::path store_directory = read_owner(directory).store_uri;
  if (store_directory.is_absolute() && !fs::exists(store_directory, error) && !error) return true;
  const auto now = fs::file_time_type::clock::now();
  const std::vector<fs::path> segments = list_segment_files(directory);
  if (segments.empty()) return fs::last_write_time(directory, error) < now - kMinEmptyTime;
  return std::ranges::all_of(
      segments, [&](const fs::path& path) { return fs::last_write_time(path, error) < now - kMaxIdleTime; });
}

void remove_directory(const fs::path& directory) {
  std::error_code error;
  fs::remove_all(directory, error);
  ::rmdir(directory.parent_path().c_str());
}

}  // namespace

BlockDirectory::BlockDirectory(BlockOwner owner) : owner_(std::move(owner)) {
  std::vector<fs::path> candidates;
  std::vector<fs::path> orphans;
  for (const fs::path& directory : list_block_directories(owner_)) {
    const BlockOwner previous = read_owner(directory);
    // One without segments may be new, and about to be locked by its creator.
    if (previous.store_uri.empty() && !list_segment_files(directory).empty()) orphans.push_back(directory);
    if (previous.store_uri.empty() || previous.data_directory != owner_.data_directory) continue;
    candidates.insert(previous.listen_address == owner_.listen_address ? candidates.begin() : candidates.end(),
                      directory);
  }
  // Their owner files are lost. Any worker may use their blocks, and must count them.
  candidates.insert(candidates.end(), orphans.begin(), orphans.end());
  for (const fs::path& directory : candidates) {
    if (try_claim(directory)) break;
  }
}

BlockDirectory::~BlockDirectory() {
  if (descriptor_ < 0) return;
  if (list_segment_files(path_).empty()) remove_directory(path_);
  ::close(descriptor_);
}

bool BlockDirectory::try_claim(const fs::path& path) {
  descriptor_ = lock_directory(path);
  if (descriptor_ < 0) return false;
  path_ = path;
  write_owner(path_, owner_);
  return true;
}

bool BlockDirectory::ensure_directory() {
  if (descriptor_ >= 0 && is_private_directory(path_)) return true;
  if (descriptor_ >= 0) ::close(std::exchange(descriptor_, -1));
  path_.clear();
  const fs::path path = get_cluster_directory(owner_) / encode_hex(generate_random_bytes(8));
  if (!try_create_private_directory(get_root_directory(owner_.cache_directory)) ||
      !try_create_private_directory(path.parent_path()) || !try_create_private_directory(path)) {
    return false;
  }
  if (try_claim(path)) return true;
  ::rmdir(path.c_str());
  return false;
}

fs::path BlockDirectory::create_segment_path() const {
  return path_ / (encode_hex(generate_random_bytes(8)) + kSegmentExtension);
}

std::vector<fs::path> list_block_directories(const BlockOwner& owner) {
  if (!is_private_directory(get_root_directory(owner.cache_directory))) return {};
  return list_directory(get_cluster_directory(owner));
}

std::vector<fs::path> list_segment_files(const fs::path& directory) {
  std::vector<fs::path> paths = list_directory(directory);
  std::erase_if(paths, [](const fs::path& path) { return path.extension() != kSegmentExtension; });
  return paths;
}

uint64_t measure_cluster_blocks(const BlockOwner& owner) {
  uint64_t size_bytes = 0;
  for (const fs::path& directory : list_block_directories(owner)) {
    for (const fs::path& path : list_segment_files(directory)) {
      if (struct stat status{}; ::lstat(path.c_str(), &status) == 0) size_bytes += status.st_blocks * 512;
    }
  }
  return size_bytes;
}

void remove_abandoned_directories(const fs::path& cache_directory) {
  if (!is_private_directory(get_root_directory(cache_directory))) return;
  for (const fs::path& cluster_directory : list_directory(get_root_directory(cache_directory))) {
    for (const fs::path& directory : list_directory(cluster_directory)) {
      // The lock comes second, so that a starting worker never finds its directory locked by this check.
      if (!is_abandoned(directory)) continue;
      const int descriptor = lock_directory(directory);
      if (descriptor < 0) continue;
      remove_directory(directory);
      ::close(descriptor);
    }
  }
}

}  // namespace exactsplit
