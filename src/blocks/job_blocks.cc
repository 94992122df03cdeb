#include "blocks/job_blocks.h"

#include <fmt/format.h>

namespace exactsplit {
namespace {

CacheKey get_cache_key(const BlockKey& key) {
  return {fmt::format("block/{}/{}{}", key.stripe.size(), key.stripe, key.column)};
}

}  // namespace

SharedBuffer JobBlocks::insert_block(const BlockKey& key, Buffer content, BlockMemory /*memory*/) {
  return cache_.insert_buffer(get_cache_key(key), std::move(content), SpillPolicy::kAllowed);
}

SharedBuffer JobBlocks::find_block(const BlockKey& key, BlockMemory /*memory*/) {
  return cache_.find_buffer(get_cache_key(key));
}

void JobBlocks::prefetch_block(const BlockKey& key) { cache_.prefetch_buffer(get_cache_key(key)); }

bool JobBlocks::contains_block(const BlockKey& key) { return cache_.contains_entry(get_cache_key(key)); }

void JobBlocks::erase_block(const BlockKey& key) { cache_.erase_entry(get_cache_key(key)); }

bool JobBlocks::can_keep_block(uint64_t size_bytes) {
  return cache_.can_keep_in_memory(size_bytes) || cache_.can_keep_on_disk(size_bytes);
}

}  // namespace exactsplit
