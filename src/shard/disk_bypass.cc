#include "shard/disk_bypass.h"

#include <algorithm>

namespace exactsplit {
namespace {

// Shares of the time that binning the input would take. A wait below the first may be latency, which a bypass does not
// shorten. A bypass uses only the second of the credit, because it also shortens the other columns' waits.
constexpr double kToleratedWaitShare = 0.25;
constexpr double kChargedShare = 0.5;
// What a disk of 2.5 GB/s takes for one bin.
constexpr DiskBypass::Seconds kTypicalDiskTime{0.5e-9};
// The share of the memory cache that blocks can use.
constexpr double kBlockCacheShare = 0.8;

}  // namespace

DiskBypass::ColumnAccess::ColumnAccess(DiskBypass& bypass, RowRange shard, const std::string& column_name,
                                       bool was_read, Location location)
    : bypass_(&bypass),
      shard_(shard),
      column_name_(&column_name),
      location_(std::move(location)),
      is_bypassed_(was_read && bypass.should_bypass(shard, column_name, location_)) {}

void DiskBypass::ColumnAccess::finish_input_read() {
  if (bypass_ != nullptr && !is_bypassed_)
    is_bypassed_ = bypass_->record_input_read(shard_, *column_name_, Clock::now() - input_start_time_, location_);
}

void DiskBypass::ColumnAccess::finish_read() {
  if (bypass_ != nullptr) bypass_->finish_read(shard_, *column_name_, block_time_);
}

bool DiskBypass::should_bypass(RowRange shard, const std::string& column_name, const Location& location) {
  const std::pair key(shard, column_name);
  std::unique_lock lock(mutex_);
  if (const auto entry = decisions_.find(key); entry != decisions_.end()) return entry->second;
  const Seconds charge = kChargedShare * estimate_input_time(shard);
  const bool has_credit = credit_ >= charge;
  lock.unlock();
  if (!location.uses_disk()) return false;
  const bool is_bypassed = has_credit && location.is_input_cached();
  lock.lock();
  const auto [entry, is_new] = decisions_.emplace(key, is_bypassed);
  if (is_new && is_bypassed) credit_ -= charge;
  return entry->second;
}

void DiskBypass::finish_read(RowRange shard, const std::string& column_name, Seconds block_time) {
  const std::lock_guard lock(mutex_);
  const auto entry = decisions_.find({shard, column_name});
  if (entry == decisions_.end() || entry->second) return;
  decisions_.erase(entry);
  // The bounds keep one stall, or a long time without any, from deciding many later reads.
  credit_ =
      std::clamp(credit_ + block_time - kToleratedWaitShare * estimate_input_time(shard), -kIgnoredWait, kIgnoredWait);
}

bool DiskBypass::record_input_read(RowRange shard, const std::string& column_name, Seconds time,
                                   const Location& location) {
  const auto row_count = static_cast<double>(shard.size());
  const bool is_cheap = time < kTypicalDiskTime * disk_thread_count_ * row_count && location.is_input_cached();
  const bool is_spilled = is_cheap && location.would_spill();
  const std::lock_guard lock(mutex_);
  if (!is_cheap) {
    input_row_count_ += row_count;
    input_time_ += time;
    return false;
  }
  cheap_row_count_ += row_count;
  // Memory for this column would make an expensive one spill.
  const bool is_memory_needed =
      cache_share_ * input_row_count_ / (input_row_count_ + cheap_row_count_) >= kBlockCacheShare;
  if (!is_spilled && !is_memory_needed) return false;
  decisions_[{shard, column_name}] = true;
  return true;
}

}  // namespace exactsplit
