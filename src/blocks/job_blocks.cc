#include "blocks/job_blocks.h"

#include <fmt/format.h>

#include <atomic>
#include <chrono>
#include <mutex>

#include "blocks/block_store.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

// A search waits for a slow disk this long, and for a tenth of its time. It leaves further blocks to later jobs.
constexpr std::chrono::milliseconds kInitialWriteWait{1000};
constexpr int kWriteWaitDivisor = 10;
constexpr std::chrono::seconds kPreparationWriteTimeout{10};

CacheKey get_cache_key(const BlockKey& key) {
  return {fmt::format("{}{}/{}{}", kBlockCachePrefix, key.stripe.size(), key.stripe, key.column)};
}

}  // namespace

struct JobBlocks::Implementation {
  // Returns whether new blocks go to the store. Otherwise they may spill, which leaves no file behind.
  [[nodiscard]] bool is_persistent() const { return store != nullptr && (is_preparation || !store->is_temporary()); }

  void write_block(const BlockKey& key, const SharedBuffer& content) {
    const Clock::time_point now = Clock::now();
    const Clock::duration remaining_wait =
        kInitialWriteWait + (now - start_time) / kWriteWaitDivisor - Clock::duration(waited_ticks);
    const Clock::duration timeout = is_preparation ? kPreparationWriteTimeout : remaining_wait;
    const BlockInsertion insertion = store->insert_block(usage, key, content, label, timeout);
    waited_ticks += insertion.wait_time.count();
    if (insertion.is_new) written_bytes += content->size();
  }

  SharedBuffer keep_block(const BlockKey& key, const SharedBuffer& content, BlockMemory memory) {
    return memory == BlockMemory::kKeep ? cache.keep_buffer(get_cache_key(key), content) : content;
  }

  // Also repeats a write that was omitted, or whose block was evicted.
  SharedBuffer find_in_cache(const BlockKey& key) {
    SharedBuffer content = cache.find_buffer(get_cache_key(key));
    if (content && store != nullptr && !store->use_block(usage, key) && is_persistent() &&
        store->can_insert_block(usage, content->size())) {
      write_block(key, content);
    }
    return content;
  }

  JobCache& cache;
  BlockStore* const worker_store;
  BlockStore* const store = worker_store != nullptr && worker_store->is_enabled() ? worker_store : nullptr;
  const Clock::time_point start_time = Clock::now();
  std::once_flag configuration;
  InputLabel label;
  bool is_preparation = false;
  BlockUsage usage;
  std::atomic<Clock::rep> waited_ticks = 0;
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> written_bytes = 0;
};

JobBlocks::JobBlocks(JobCache& cache, BlockStore* store) : implementation_(new Implementation{cache, store}) {
  if (implementation_->store != nullptr) store->start_job(implementation_->usage);
}

JobBlocks::~JobBlocks() {
  Implementation& job = *implementation_;
  if (job.store != nullptr) job.store->finish_job(job.usage, job.cache);
}

void JobBlocks::configure_job(const BlockJobOptions& options) {
  Implementation& job = *implementation_;
  std::call_once(job.configuration, [&] {
    job.label = create_input_label(options.input_paths);
    job.is_preparation = options.is_preparation;
    job.usage.replaces_unused_blocks = options.is_preparation;
  });
}

SharedBuffer JobBlocks::insert_block(const BlockKey& key, Buffer content, BlockMemory memory) {
  Implementation& job = *implementation_;
  if (job.worker_store != nullptr && !job.is_preparation) job.worker_store->record_cached_block(key);
  if (!job.is_persistent())
    return job.cache.insert_buffer(get_cache_key(key), std::move(content), SpillPolicy::kAllowed);
  // Filling the memory costs page faults, and a temporary worker exits after its preparation.
  if (job.store->is_temporary()) memory = BlockMemory::kBypass;
  SharedBuffer kept = job.keep_block(key, std::make_shared<Buffer>(std::move(content)), memory);
  job.write_block(key, kept);
  return kept;
}

SharedBuffer JobBlocks::find_block(const BlockKey& key, BlockMemory memory) {
  Implementation& job = *implementation_;
  SharedBuffer content = job.find_in_cache(key);
  if (!content && job.store != nullptr) {
    content = job.store->read_block(job.usage, key, job.cache);
    if (content) content = job.keep_block(key, content, memory);
  }
  if (content) job.read_bytes += content->size();
  return content;
}

void JobBlocks::prefetch_block(const BlockKey& key) {
  Implementation& job = *implementation_;
  const CacheKey cache_key = get_cache_key(key);
  if (job.cache.contains_entry(cache_key)) return job.cache.prefetch_buffer(cache_key);
  if (job.store != nullptr) job.store->prefetch_block(job.usage, key, job.cache);
}

bool JobBlocks::contains_block(const BlockKey& key) {
  Implementation& job = *implementation_;
  if (job.store != nullptr && job.store->use_block(job.usage, key)) return true;
  return job.is_preparation ? job.find_in_cache(key) != nullptr : job.cache.contains_entry(get_cache_key(key));
}

void JobBlocks::erase_block(const BlockKey& key) {
  Implementation& job = *implementation_;
  job.cache.erase_entry(get_cache_key(key));
  if (job.store != nullptr) job.store->erase_block(key);
}

bool JobBlocks::can_keep_block(uint64_t size_bytes) {
  Implementation& job = *implementation_;
  return job.cache.can_keep_in_memory(size_bytes) ||
         (job.is_persistent() ? job.store->can_insert_block(job.usage, size_bytes)
                              : job.cache.can_keep_on_disk(size_bytes));
}

std::optional<uint64_t> JobBlocks::get_stored_size(const BlockKey& key) {
  Implementation& job = *implementation_;
  return job.store != nullptr ? job.store->use_block(job.usage, key) : std::nullopt;
}

void JobBlocks::wait_for_writes() {
  if (implementation_->store != nullptr) implementation_->store->wait_for_writes(kPreparationWriteTimeout);
}

BlockCounters JobBlocks::get_counters() const { return {implementation_->read_bytes, implementation_->written_bytes}; }

}  // namespace exactsplit
