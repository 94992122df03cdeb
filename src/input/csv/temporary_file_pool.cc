#include "input/csv/temporary_file_pool.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <system_error>
#include <utility>

#include "common/descriptor_budget.h"

namespace exactsplit {
namespace {

bool is_file_expired(const TemporaryFile& file) {
  return TemporaryFile::Clock::now() - file.last_use_time.load() > file.write_duration.load();
}

}  // namespace

TemporaryFile::TemporaryFile() {
  std::string path = std::filesystem::temp_directory_path() / "exactsplit-XXXXXX";
  descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category());
  ::unlink(path.c_str());
}

TemporaryFile::~TemporaryFile() { ::close(descriptor); }

TemporaryFilePool& TemporaryFilePool::get_instance() {
  static TemporaryFilePool pool;
  return pool;
}

std::shared_ptr<TemporaryFile> TemporaryFilePool::create_file() {
  evict_files();
  auto file = std::make_shared<TemporaryFile>();
  const std::lock_guard lock(mutex_);
  files_.push_back(file);
  return file;
}

void TemporaryFilePool::remove_file(const std::shared_ptr<TemporaryFile>& file) {
  const std::lock_guard lock(mutex_);
  if (std::erase(files_, file) == 0) return;
  used_bytes_ -= file->size_bytes;
  file->is_removed = true;
}

void TemporaryFilePool::set_sharer(Sharer sharer) {
  const std::lock_guard lock(sharer_mutex_);
  sharer_ = std::move(sharer);
}

bool TemporaryFilePool::try_grow_file(TemporaryFile& file, uint64_t size_bytes, bool displaces_sharer) {
  constexpr uint64_t kEvictionIntervalBytes = uint64_t{1} << 20;
  const std::lock_guard sharer_lock(sharer_mutex_);
  if (size_bytes <= file.size_bytes) return true;
  const uint64_t growth_bytes = size_bytes - file.size_bytes;
  const uint64_t other_bytes =
      growth_bytes + (is_limit_strict_ && sharer_.get_used_bytes ? sharer_.get_used_bytes() : 0);
  const bool lacks_room = is_limit_strict_ && used_bytes_ + other_bytes > disk_limit_;
  if (lacks_room || size_bytes / kEvictionIntervalBytes != file.size_bytes / kEvictionIntervalBytes)
    evict_files(other_bytes);
  std::unique_lock lock(mutex_);
  const uint64_t required_bytes = used_bytes_ + (displaces_sharer ? growth_bytes : other_bytes);
  if (file.is_removed || (is_limit_strict_ && required_bytes > disk_limit_)) return false;
  used_bytes_ += growth_bytes;
  file.size_bytes = size_bytes;
  lock.unlock();
  if (lacks_room && sharer_.evict_excess) sharer_.evict_excess();
  return true;
}

uint64_t TemporaryFilePool::sum_evictable_bytes() {
  if (get_charged_bytes() == 0) return 0;
  const std::lock_guard lock(mutex_);
  uint64_t size_bytes = 0;
  for (const std::shared_ptr<TemporaryFile>& file : files_) {
    if (file.use_count() == 1 && is_file_expired(*file)) size_bytes += file->size_bytes;
  }
  return size_bytes;
}

void TemporaryFilePool::evict_files(uint64_t other_bytes) {
  std::error_code error;  // The space is then unlimited, and the caller's write reports the cause.
  const uint64_t available_bytes = std::filesystem::space(std::filesystem::temp_directory_path(error), error).available;
  const int64_t max_file_count = compute_descriptor_budget().temporary_file_count;
  std::vector<std::shared_ptr<TemporaryFile>> evicted_files;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  const uint64_t max_bytes = std::min<uint64_t>(disk_limit_ - std::min<uint64_t>(disk_limit_, other_bytes),
                                                available_bytes / 2 + used_bytes_ / 2);
  const auto lacks_descriptor = [&] {
    return std::cmp_greater_equal(files_.size() - evicted_files.size(), max_file_count);
  };
  if (!lacks_descriptor() && used_bytes_ <= max_bytes) return;
  std::multimap<TemporaryFile::Clock::time_point, size_t> idle_file_indices;
  for (size_t index = 0; index < files_.size(); ++index) {
    if (files_[index].use_count() == 1) idle_file_indices.emplace(files_[index]->last_use_time, index);
  }
  for (const auto& [last_use_time, index] : idle_file_indices) {
    if (!lacks_descriptor() && (used_bytes_ <= max_bytes || !is_file_expired(*files_[index]))) continue;
    used_bytes_ -= files_[index]->size_bytes;
    files_[index]->is_removed = true;
    evicted_files.push_back(std::move(files_[index]));
  }
  std::erase(files_, nullptr);
}

}  // namespace exactsplit
