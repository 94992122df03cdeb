#include "jobs/freeze/shard_buffers.h"

#include <fmt/format.h>

namespace exactsplit {

ShardBuffers::~ShardBuffers() {
  for (const RowRange shard : list_shards()) erase_buffer(shard);
}

SharedBuffer ShardBuffers::store_buffer(RowRange shard, Buffer buffer) {
  erase_buffer(shard);
  Entry entry;
  SharedBuffer content;
  if (auto charge = cache_.try_charge_buffer(buffer)) {
    content = std::make_shared<const Buffer>(std::move(buffer));
    entry = {std::move(*charge), content};
  } else {
    content = cache_.insert_buffer(make_cache_key(shard), std::move(buffer), SpillPolicy::kAllowed);
  }
  const std::scoped_lock lock(mutex_);
  std::swap(entries_[{shard.begin, shard.end}], entry);
  return content;
}

SharedBuffer ShardBuffers::find_buffer(RowRange shard) const {
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find({shard.begin, shard.end});
    if (entry == entries_.end()) return nullptr;
    if (entry->second.buffer) return entry->second.buffer;
  }
  return cache_.find_buffer(make_cache_key(shard));
}

bool ShardBuffers::contains_shard(RowRange shard) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains({shard.begin, shard.end});
}

void ShardBuffers::erase_buffer(RowRange shard) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.extract({shard.begin, shard.end});
  lock.unlock();
  if (entry && !entry.mapped().buffer) cache_.erase_entry(make_cache_key(shard));
}

std::vector<RowRange> ShardBuffers::list_shards() const {
  const std::scoped_lock lock(mutex_);
  std::vector<RowRange> shards;
  shards.reserve(entries_.size());
  for (const auto& [rows, entry] : entries_) shards.push_back({rows.first, rows.second});
  return shards;
}

CacheKey ShardBuffers::make_cache_key(RowRange shard) const {
  return {fmt::format("{}{}-{}", key_prefix_, shard.begin, shard.end), CacheScope::kJob};
}

}  // namespace exactsplit
