#include "blocks/job_blocks.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <mutex>
#include <string>
#include <unordered_set>
#include <utility>

#include "blocks/block_archive.h"
#include "blocks/block_store.h"
#include "common/hash.h"
#include "input/io/read_statistics.h"
#include "input/paths/file_uri.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

// A search waits for a slow disk this long, and for a tenth of its time. It leaves further blocks to later jobs.
constexpr std::chrono::milliseconds kInitialWriteWait{1000};
constexpr int kWriteWaitDivisor = 10;
constexpr std::chrono::seconds kPreparationWriteTimeout{10};

// The archive transfers whole column groups, which is wasted if they cannot be kept.
constexpr uint64_t kTypicalGroupBytes = 3 * kMebibyte;

struct Recording {
  bool keeps_contents = false;
  std::vector<RecordedBlock> blocks;
  const BlockKey* requested_key = nullptr;  // While an archive's object is imported. Its other blocks are not recorded.
};

bool is_same_block(const BlockKey& left, const BlockKey& right) {
  return left.column == right.column && left.stripe == right.stripe;
}

thread_local Recording* current_recording = nullptr;

// `new_content` is set for a block that is being inserted.
void record_block(const BlockKey& key, uint64_t size_bytes, bool is_new, const SharedBuffer& new_content = nullptr) {
  if (current_recording == nullptr) return;
  if (current_recording->requested_key != nullptr && !is_same_block(key, *current_recording->requested_key)) return;
  std::vector<RecordedBlock>& blocks = current_recording->blocks;
  auto block = std::ranges::find_if(blocks, [&](const RecordedBlock& other) { return is_same_block(other.key, key); });
  if (block == blocks.end()) block = blocks.insert(block, {key, size_bytes, is_new});
  if (new_content) *block = {key, size_bytes, true, current_recording->keeps_contents ? new_content : nullptr};
}

CacheKey get_cache_key(const BlockKey& key) {
  constexpr size_t kMaxPrefixSize = 32;
  CacheKey cache_key;
  cache_key.name.reserve(kMaxPrefixSize + key.stripe.size() + key.column.size());
  cache_key.name.append(kBlockCachePrefix).append(std::to_string(key.stripe.size())).append("/");
  cache_key.name.append(key.stripe).append(key.column);
  return cache_key;
}

}  // namespace

struct JobBlocks::Implementation {
  [[nodiscard]] bool is_memory_only() const { return has_other_holders && current_recording == nullptr; }

  // Returns whether new blocks go to the store. Otherwise they may spill, which leaves no file behind.
  [[nodiscard]] bool is_persistent() const {
    return store != nullptr && !is_memory_only() && (usage.is_preparation || !store->is_temporary());
  }

  [[nodiscard]] bool is_scan_shared() const {
    return worker_store != nullptr && worker_store->get_shared_scans().is_shared(scan_id);
  }

  // Returns whether the block is new in the store.
  bool write_block(const BlockKey& key, const SharedBuffer& content) {
    const Clock::time_point now = Clock::now();
    const Clock::duration remaining_wait =
        kInitialWriteWait + (now - start_time) / kWriteWaitDivisor - Clock::duration(waited_ticks);
    const Clock::duration timeout = usage.is_preparation ? kPreparationWriteTimeout : remaining_wait;
    const BlockInsertion insertion = store->insert_block(usage, key, content, label, timeout);
    waited_ticks += insertion.wait_time.count();
    if (insertion.is_new) written_bytes += content->size();
    return insertion.is_new;
  }

  // Filling the memory costs page faults. A preparation pays for them, or else the first search would take twice as
  // long (journal/grid-on-machines.md). A temporary worker exits before that search.
  SharedBuffer keep_block(const BlockKey& key, const SharedBuffer& content, BlockMemory memory) {
    const bool is_last_use = usage.is_preparation && store->is_temporary();
    return memory == BlockMemory::kKeep && !is_last_use ? cache.keep_buffer(get_cache_key(key), content) : content;
  }

  // Returns kKeep or kBypass for a block that the store has.
  BlockMemory resolve_memory(const BlockKey& key, uint64_t size_bytes, BlockMemory memory, bool is_new) {
    if (memory != BlockMemory::kKeepIfCheaper) return memory;
    // A thread's first call may include the waits of earlier jobs.
    thread_local std::pair<Clock::time_point, double> previous_call;
    const double total_seconds = InputWaitScope::get_thread_seconds();
    const auto [job_time, previous_seconds] = std::exchange(previous_call, {start_time, total_seconds});
    // A read through the page cache needs new pages too.
    if (!page_budget || !is_persistent() || store->is_block_buffered(key)) return BlockMemory::kKeep;
    const double wait_seconds = job_time == start_time ? total_seconds - previous_seconds : 0;
    return page_budget->should_keep_block(size_bytes, wait_seconds, is_new) ? BlockMemory::kKeep : BlockMemory::kBypass;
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

  std::optional<uint64_t> use_stored_block(const BlockKey& key) {
    return store != nullptr ? store->use_block(usage, key) : std::nullopt;
  }

  SharedBuffer find_local_block(const BlockKey& key, BlockMemory memory) {
    if (memory == BlockMemory::kBypass || !is_scan_shared()) return load_local_block(key, memory);
    const CacheKey cache_key = get_cache_key(key);
    const std::shared_ptr<void> claim = worker_store->get_shared_scans().claim_key(cache_key.name);
    SharedBuffer content = load_local_block(key, BlockMemory::kBypass);
    if (content) worker_store->get_shared_scans().retain_block(cache, cache_key, content);
    return content;
  }

  SharedBuffer load_local_block(const BlockKey& key, BlockMemory memory) {
    if (SharedBuffer content = find_in_cache(key)) return content;
    SharedBuffer content = store != nullptr ? store->read_block(usage, key, cache) : nullptr;
    // A temporary worker repays the page faults of a second copy in memory only if its job makes further passes.
    if (!content || (store->is_temporary() && store->is_block_buffered(key) && mark_block_read(key))) return content;
    return keep_block(key, content, resolve_memory(key, content->size(), memory, /*is_new=*/false));
  }

  // Returns whether this is the job's first call with `key`.
  bool mark_block_read(const BlockKey& key) {
    const uint64_t checksum = compute_checksum(get_cache_key(key).name);
    const std::lock_guard lock(read_keys_mutex);
    return read_key_checksums.insert(checksum).second;
  }

  bool can_keep_block(uint64_t size_bytes) {
    if (cache.can_keep_in_memory(size_bytes)) return true;
    return is_persistent() ? store->can_insert_block(usage, size_bytes)
                           : !is_memory_only() && cache.can_keep_on_disk(size_bytes);
  }

  void mark_block_new(const BlockKey& key) {
    if (!usage.is_preparation) return;
    const std::lock_guard lock(new_keys_mutex);
    new_key_checksums.insert(compute_checksum(get_cache_key(key).name));
  }

  void record_existing_block(const BlockKey& key, uint64_t size_bytes) {
    if (current_recording == nullptr) return;
    const std::lock_guard lock(new_keys_mutex);
    record_block(key, size_bytes, new_key_checksums.contains(compute_checksum(get_cache_key(key).name)));
  }

  std::shared_ptr<BlockArchive> get_archive() {
    const std::lock_guard lock(archive_mutex);
    return archive;
  }

  // Returns the archive if the block may be fetched from it.
  std::shared_ptr<BlockArchive> find_archive(const BlockKey& key) {
    const std::shared_ptr<BlockArchive> found = get_archive();
    return found && found->may_contain_block(key) && (is_memory_only() || can_keep_block(kTypicalGroupBytes)) ? found
                                                                                                              : nullptr;
  }

  JobCache& cache;
  BlockStore* const worker_store;
  BlockStore* const store = worker_store != nullptr && worker_store->is_enabled() ? worker_store : nullptr;
  const Clock::time_point start_time = Clock::now();
  std::once_flag configuration;
  std::atomic<uint64_t> scan_id = 0;
  std::shared_ptr<void> scan_membership;
  InputLabel label;
  bool has_other_holders = false;
  BlockUsage usage;
  std::optional<PageFaultBudget> page_budget;
  std::mutex new_keys_mutex;
  std::unordered_set<uint64_t> new_key_checksums;  // Of the blocks that a preparation has inserted in any step.
  std::mutex read_keys_mutex;
  std::unordered_set<uint64_t> read_key_checksums;
  std::mutex archive_mutex;
  std::shared_ptr<BlockArchive> archive;
  std::atomic<Clock::rep> waited_ticks = 0;
  std::atomic<Clock::time_point> streaming_end_time = start_time;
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
    job.usage.is_preparation = options.is_preparation;
    job.usage.can_rebuild_blocks = !options.is_preparation && std::ranges::none_of(options.input_paths, is_local_uri);
    if (options.prefault_page) job.page_budget.emplace(options.prefault_page, options.run_when_idle);
    job.has_other_holders = options.is_preparation && options.has_other_holders;
    if (job.store != nullptr) job.store->set_surplus_groups(job.usage, options.surplus_groups);
    if (!options.archive_uri.empty()) open_archive(options.archive_uri);
  });
}

void JobBlocks::join_scan(uint64_t scan_id) {
  Implementation& job = *implementation_;
  uint64_t previous_id = 0;
  if (job.worker_store != nullptr && job.scan_id.compare_exchange_strong(previous_id, scan_id))
    job.scan_membership = job.worker_store->get_shared_scans().join_scan(scan_id);
}

uint64_t JobBlocks::get_scan_id() const { return implementation_->scan_id; }

bool JobBlocks::is_scan_shared() const { return implementation_->is_scan_shared(); }

std::shared_ptr<void> JobBlocks::claim_construction(const BlockKey& key) {
  if (!is_scan_shared()) return nullptr;
  return implementation_->worker_store->get_shared_scans().claim_key("construction/" + get_cache_key(key).name);
}

std::shared_ptr<BlockArchive> JobBlocks::open_archive(const std::string& uri) {
  Implementation& job = *implementation_;
  const std::lock_guard lock(job.archive_mutex);
  return job.archive = std::make_shared<BlockArchive>(uri, job.cache);
}

std::vector<RecordedBlock> JobBlocks::record_blocks(bool keeps_contents, const std::function<void()>& function) {
  Recording recording{keeps_contents};
  const std::unique_ptr<Recording, void (*)(Recording*)> guard(&recording,
                                                               [](Recording*) { current_recording = nullptr; });
  current_recording = &recording;
  function();
  return std::move(recording.blocks);
}

SharedBuffer JobBlocks::insert_block(const BlockKey& key, Buffer content, BlockMemory memory) {
  Implementation& job = *implementation_;
  if (job.worker_store != nullptr && !job.usage.is_preparation) job.worker_store->record_cached_block(key);
  const bool is_shared = memory != BlockMemory::kBypass && job.is_scan_shared();
  SharedBuffer kept;
  if (job.is_persistent()) {
    kept = job.keep_block(key, std::make_shared<Buffer>(std::move(content)), memory);
    const bool is_written = job.write_block(key, kept);
    if (memory != BlockMemory::kKeep) {
      kept = job.keep_block(
          key, kept, is_written ? job.resolve_memory(key, kept->size(), memory, /*is_new=*/true) : BlockMemory::kKeep);
    }
  } else {
    // A shared scan displaces blocks from memory without spilling them.
    const SpillPolicy spill_policy = is_shared ? SpillPolicy::kAlways : SpillPolicy::kAllowed;
    kept = job.cache.insert_buffer(get_cache_key(key), std::move(content),
                                   job.is_memory_only() ? SpillPolicy::kNever : spill_policy);
  }
  if (is_shared) job.worker_store->get_shared_scans().retain_block(job.cache, get_cache_key(key), kept);
  job.mark_block_new(key);
  record_block(key, kept->size(), /*is_new=*/true, kept);
  return kept;
}

SharedBuffer JobBlocks::find_block(const BlockKey& key, BlockMemory memory) {
  Implementation& job = *implementation_;
  SharedBuffer content = job.find_local_block(key, memory);
  if (const std::shared_ptr<BlockArchive> archive = content ? nullptr : job.find_archive(key)) {
    if (current_recording != nullptr) current_recording->requested_key = &key;
    archive->import_group(key, [&](const ArchivedBlock& block) {
      Buffer buffer = job.cache.allocate_buffer(block.content.size());
      std::memcpy(buffer.data(), block.content.data(), block.content.size());
      SharedBuffer kept = insert_block(block.key, std::move(buffer));
      if (is_same_block(block.key, key)) content = std::move(kept);
    });
    if (current_recording != nullptr) current_recording->requested_key = nullptr;
  }
  // Another thread may have imported it meanwhile.
  if (!content && job.get_archive()) content = job.find_local_block(key, memory);
  if (!content) return nullptr;
  job.read_bytes += content->size();
  job.record_existing_block(key, content->size());
  return content;
}

void JobBlocks::record_read(uint64_t size_bytes) { implementation_->read_bytes += size_bytes; }

bool JobBlocks::is_block_in_memory(const BlockKey& key) const {
  return implementation_->cache.find_object<const Buffer>(get_cache_key(key)) != nullptr;
}

bool JobBlocks::would_spill_block(uint64_t size_bytes) const {
  return !implementation_->is_persistent() && !implementation_->cache.can_keep_in_memory(size_bytes);
}

void JobBlocks::prefetch_block(const BlockKey& key) {
  Implementation& job = *implementation_;
  const CacheKey cache_key = get_cache_key(key);
  if (job.is_scan_shared() && job.worker_store->get_shared_scans().is_claimed(cache_key.name)) return;
  if (job.cache.contains_entry(cache_key)) return job.cache.prefetch_buffer(cache_key);
  if (job.use_stored_block(key)) {
    if (!job.usage.is_preparation) job.store->prefetch_block(job.usage, key, job.cache);
  } else if (const std::shared_ptr<BlockArchive> archive = job.find_archive(key)) {
    archive->prefetch_group(key);
  }
}

void JobBlocks::start_prefetches() {
  if (implementation_->store != nullptr) implementation_->store->start_prefetches(implementation_->cache);
}

bool JobBlocks::contains_block(const BlockKey& key) {
  if (const std::optional<uint64_t> size_bytes = implementation_->use_stored_block(key)) {
    implementation_->record_existing_block(key, *size_bytes);
    return true;
  }
  if (current_recording != nullptr) return find_block(key) != nullptr;
  return implementation_->cache.contains_entry(get_cache_key(key)) || implementation_->find_archive(key);
}

void JobBlocks::erase_block(const BlockKey& key) {
  Implementation& job = *implementation_;
  job.cache.erase_entry(get_cache_key(key));
  if (job.store != nullptr) job.store->erase_block(key);
  if (current_recording == nullptr) return;
  std::erase_if(current_recording->blocks, [&](const RecordedBlock& block) { return is_same_block(block.key, key); });
}

void JobBlocks::announce_stripe(const std::string& stripe) {
  Implementation& job = *implementation_;
  if (job.store != nullptr) job.store->announce_stripe(job.usage, stripe);
}

void JobBlocks::mark_exported(uint32_t column_group) {
  Implementation& job = *implementation_;
  if (job.store != nullptr) job.store->mark_exported(job.usage, column_group);
}

void JobBlocks::retain_group(uint32_t column_group) {
  Implementation& job = *implementation_;
  if (job.store != nullptr) job.store->retain_group(job.usage, column_group);
}

bool JobBlocks::can_store_block(uint64_t size_bytes) {
  Implementation& job = *implementation_;
  return job.store != nullptr && job.store->can_insert_block(job.usage, size_bytes, /*evicts_expendable_blocks=*/false);
}

bool JobBlocks::can_keep_block(uint64_t size_bytes) { return implementation_->can_keep_block(size_bytes); }

void JobBlocks::start_streaming(double seconds) {
  implementation_->streaming_end_time =
      Clock::now() + std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

bool JobBlocks::is_streaming() const { return Clock::now() < implementation_->streaming_end_time.load(); }

bool JobBlocks::is_block_written(const BlockKey& key) const {
  return implementation_->store != nullptr && implementation_->store->is_block_written(key);
}

void JobBlocks::wait_for_writes() {
  if (implementation_->store != nullptr) implementation_->store->wait_for_writes(kPreparationWriteTimeout);
}

bool JobBlocks::is_shared_with_later_workers() const {
  return implementation_->store != nullptr && implementation_->store->is_temporary();
}

bool JobBlocks::is_worker_temporary() const {
  return implementation_->worker_store != nullptr && implementation_->worker_store->is_temporary();
}

BlockCounters JobBlocks::get_counters() const { return {implementation_->read_bytes, implementation_->written_bytes}; }

}  // namespace exactsplit
