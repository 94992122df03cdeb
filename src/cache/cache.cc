#include "cache/cache.h"

#include <fmt/format.h>

#include <future>
#include <mutex>
#include <unordered_map>

#include "cache/adaptive_mutex.h"
#include "cache/disk_tier.h"
#include "cache/entry_table.h"
#include "cache/heap.h"
#include "cache/memory_limit.h"
#include "cache/page_pool.h"
#include "cache/scratch_limiter.h"
#include "common/io_thread_pool.h"

namespace exactsplit {
namespace {

// The heap memory of one entry, without its key.
constexpr uint64_t kEntryOverheadBytes = 384;
// Each thread has one S3 request in flight.
constexpr size_t kBackgroundThreadCount = 64;
// The slack in the process's memory covers such a state.
constexpr uint64_t kMaxUndeniableStateBytes = kMebibyte;

// The sum of the calling thread's results of reserve_input_memory.
thread_local uint64_t held_input_bytes = 0;

}  // namespace

struct Cache::Implementation {
  explicit Implementation(const CacheOptions& options)
      : memory_bytes(options.memory_bytes), page_pool(memory_bytes), memory(memory_bytes), disk(options, page_pool) {}

  // Returns the buffer that the memory tier holds for `key`, or null if there is no room.
  SharedBuffer keep_in_memory(uint64_t job_number, const std::string& key, const SharedBuffer& buffer,
                              SpillPolicy spill_policy, bool displaces_buffers = false) {
    const SpaceRequest request{.job_number = job_number,
                               .size_bytes = buffer->capacity() + key.size() + kEntryOverheadBytes,
                               .is_spillable = spill_policy != SpillPolicy::kNever,
                               .displaces_buffers = displaces_buffers};
    return std::static_pointer_cast<const Buffer>(
        memory.insert_entry(request, key, std::const_pointer_cast<Buffer>(buffer)));
  }

  void spill_evicted_buffers(uint64_t job_number) {
    for (const auto& [key, value] : memory.take_evicted_entries(job_number)) {
      disk.write_buffer(job_number, key, std::static_pointer_cast<const Buffer>(value));
    }
  }

  std::optional<Reservation> reserve_memory(uint64_t job_number, uint64_t size_bytes) {
    std::shared_ptr<void> charge = memory.reserve_space({job_number, size_bytes, EntryPriority::kHigh});
    if (!charge) return std::nullopt;
    spill_evicted_buffers(job_number);
    return Reservation(std::move(charge));
  }

  // Objects and reservations are on the heap, so the pages of the buffers that they replace must leave the process.
  void release_replaced_pages(uint64_t size_bytes) {
    page_pool.release_free_pages(size_bytes, memory_bytes - std::min(memory_bytes, memory.get_used_bytes()));
  }

  void finish_creation(const std::string& key, std::promise<std::shared_ptr<void>>& promise,
                       std::shared_ptr<void> object) {
    const std::lock_guard lock(creation_mutex);
    creations.erase(key);
    promise.set_value(std::move(object));
  }

  const uint64_t memory_bytes;
  PagePool page_pool;
  EntryTable memory;
  DiskTier disk;
  ScratchLimiter scratch_limiter{memory_bytes / 4};
  ScratchLimiter input_limiter{memory_bytes / 2};
  std::atomic<uint64_t> total_state_bytes = 0;
  std::mutex commitment_mutex;
  std::atomic<uint64_t> committed_bytes = 0;
  AdaptiveMutex creation_mutex;
  // The objects that are being created, by key. A failed creation yields null.
  std::unordered_map<std::string, std::shared_future<std::shared_ptr<void>>> creations;
  std::atomic<uint64_t> started_job_count = 0;
  std::atomic<uint64_t> memory_hit_count = 0;
  std::atomic<uint64_t> disk_hit_count = 0;
  std::atomic<uint64_t> miss_count = 0;
  IoThreadPool background_threads{kBackgroundThreadCount};
};

Cache::Cache(const CacheOptions& options) : implementation_(std::make_unique<Implementation>(options)) {}

Cache::~Cache() = default;

CacheStatistics Cache::get_statistics() const {
  const EntryTable& memory = implementation_->memory;
  const EntryTable& disk = implementation_->disk.get_table();
  return {.memory_bytes = memory.get_used_bytes(),
          .reserved_bytes = memory.get_reserved_bytes(),
          .disk_bytes = disk.get_used_bytes(),
          .memory_hit_count = implementation_->memory_hit_count,
          .disk_hit_count = implementation_->disk_hit_count,
          .miss_count = implementation_->miss_count,
          .eviction_count = memory.get_eviction_count() + disk.get_eviction_count()};
}

uint64_t Cache::get_committed_bytes() const { return implementation_->committed_bytes; }

DiskTier& Cache::get_disk_tier() { return implementation_->disk; }

void Cache::lower_entry_limit(uint64_t size_bytes) {
  size_bytes -= std::min(size_bytes, implementation_->page_pool.release_free_pages(size_bytes, /*kept_bytes=*/0));
  if (size_bytes == 0) return;
  implementation_->memory.lower_entry_limit(size_bytes);
  implementation_->page_pool.release_free_pages(size_bytes, /*kept_bytes=*/0);
}

void Cache::raise_entry_limit(uint64_t size_bytes) { implementation_->memory.raise_entry_limit(size_bytes); }

JobCache::JobCache(Cache& cache) : cache_(*cache.implementation_), job_number_(++cache_.started_job_count) {
  cache_.memory.start_job(job_number_);
  cache_.disk.get_table().start_job(job_number_);
}

JobCache::~JobCache() {
  erase_entries_with_prefix({"", CacheScope::kJob});
  trim_heap(state_bytes_, cache_.memory_bytes);
  resize_state_reservation(0);
  cache_.committed_bytes -= committed_bytes_;
  cache_.memory.finish_job(job_number_);
  cache_.disk.get_table().finish_job(job_number_);
}

Buffer JobCache::allocate_buffer(size_t size) { return {cache_.page_pool, size}; }

Buffer JobCache::allocate_scratch_buffer(size_t size) {
  if (size <= kMaxUnchargedScratchBytes) return allocate_buffer(size);
  const auto try_reserve = [&] { return cache_.reserve_memory(job_number_, size); };
  return {cache_.page_pool, size, cache_.scratch_limiter.acquire_permit(size, try_reserve)};
}

bool JobCache::prefault_page(uint64_t total_bytes) {
  const uint64_t unused_bytes = cache_.memory_bytes - std::min(cache_.memory_bytes, cache_.memory.get_used_bytes());
  return cache_.page_pool.prefault_page(total_bytes, unused_bytes / 4);
}

SharedBuffer JobCache::insert_buffer(const CacheKey& key, Buffer buffer, SpillPolicy spill_policy) {
  const std::string qualified_key = qualify_key(key);
  SharedBuffer content = std::make_shared<Buffer>(std::move(buffer));
  const SharedBuffer kept = cache_.keep_in_memory(job_number_, qualified_key, content, spill_policy);
  if (spill_policy == SpillPolicy::kAlways || (spill_policy == SpillPolicy::kAllowed && !kept))
    cache_.disk.queue_write(job_number_, qualified_key, content);
  return kept ? kept : content;
}

SharedBuffer JobCache::keep_buffer(const CacheKey& key, const SharedBuffer& content) {
  const SharedBuffer kept = cache_.keep_in_memory(job_number_, qualify_key(key), content, SpillPolicy::kNever);
  return kept ? kept : content;
}

SharedBuffer JobCache::displace_buffers(const CacheKey& key, const SharedBuffer& content) {
  return cache_.keep_in_memory(job_number_, qualify_key(key), content, SpillPolicy::kNever, /*displaces_buffers=*/true);
}

bool JobCache::insert_result(const CacheKey& key, SizedObject<void> result) {
  const std::string qualified_key = qualify_key(key);
  const SpaceRequest request{job_number_, result.size_bytes + qualified_key.size() + kEntryOverheadBytes,
                             EntryPriority::kResult};
  if (!cache_.memory.insert_entry(request, qualified_key, std::move(result.object))) return false;
  cache_.spill_evicted_buffers(job_number_);
  return true;
}

SharedBuffer JobCache::find_buffer(const CacheKey& key) {
  const std::string qualified_key = qualify_key(key);
  if (auto found = cache_.memory.find_entry(job_number_, qualified_key)) {
    ++cache_.memory_hit_count;
    return std::static_pointer_cast<const Buffer>(std::move(found));
  }
  SharedBuffer content = cache_.disk.read_buffer(job_number_, qualified_key);
  ++(content ? cache_.disk_hit_count : cache_.miss_count);
  if (!content) return nullptr;
  SharedBuffer kept = cache_.keep_in_memory(job_number_, qualified_key, content, SpillPolicy::kAllowed);
  return kept ? kept : content;
}

void JobCache::prefetch_buffer(const CacheKey& key) {
  const std::string qualified_key = qualify_key(key);
  if (!cache_.memory.find_entry(job_number_, qualified_key)) cache_.disk.prefetch_buffer(job_number_, qualified_key);
}

uint64_t JobCache::get_capacity_bytes() const { return cache_.memory_bytes; }

void JobCache::run_in_background(std::function<void()> task) {
  std::ignore = cache_.background_threads.try_submit_task(std::move(task));
}

bool JobCache::contains_entry(const CacheKey& key) {
  const std::string qualified_key = qualify_key(key);
  return cache_.memory.find_entry(job_number_, qualified_key) ||
         cache_.disk.get_table().find_entry(job_number_, qualified_key);
}

void JobCache::erase_entry(const CacheKey& key) {
  const std::string qualified_key = qualify_key(key);
  cache_.memory.erase_entry(qualified_key);
  cache_.disk.get_table().erase_entry(qualified_key);
}

void JobCache::erase_entries_with_prefix(const CacheKey& prefix) {
  const std::string qualified_prefix = qualify_key(prefix);
  cache_.memory.erase_entries_with_prefix(qualified_prefix);
  cache_.disk.get_table().erase_entries_with_prefix(qualified_prefix);
}

bool JobCache::can_keep_in_memory(uint64_t size_bytes, bool evicts_running_jobs) const {
  // The additional page covers the key and overhead of one buffer.
  return size_bytes <= cache_.memory_bytes &&
         cache_.memory.can_make_room(
             {.job_number = job_number_,
              .size_bytes = round_up_to_pages(size_bytes + Buffer::kPaddingBytes) + round_up_to_pages(1),
              .evicts_running_jobs = evicts_running_jobs});
}

bool JobCache::can_keep_on_disk(uint64_t size_bytes) const {
  return cache_.disk.can_make_room({job_number_, size_bytes});
}

std::optional<Reservation> JobCache::try_reserve(uint64_t size_bytes) {
  std::optional<Reservation> reservation = cache_.reserve_memory(job_number_, size_bytes);
  if (reservation) cache_.release_replaced_pages(size_bytes);
  return reservation;
}

std::optional<Reservation> JobCache::try_charge_buffer(const Buffer& buffer) {
  return cache_.reserve_memory(job_number_, buffer.capacity());
}

bool JobCache::has_room_for_state(uint64_t size_bytes) const {
  // The last eighth remains for partial sums.
  return cache_.total_state_bytes + size_bytes <= cache_.memory_bytes / 8 * 7;
}

bool JobCache::try_resize_commitment(uint64_t size_bytes) {
  const std::lock_guard lock(cache_.commitment_mutex);
  if (size_bytes > committed_bytes_ &&
      cache_.committed_bytes + (size_bytes - committed_bytes_) > compute_max_committed_bytes(cache_.memory_bytes))
    return false;
  cache_.committed_bytes += size_bytes - committed_bytes_.exchange(size_bytes);
  return true;
}

bool JobCache::try_commit_memory(uint64_t size_bytes, uint64_t state_bytes) {
  const std::lock_guard lock(state_mutex_);
  if (!try_resize_commitment(size_bytes - state_bytes + std::max(state_bytes, requested_state_bytes_))) return false;
  fixed_bytes_ = size_bytes - state_bytes;
  guaranteed_state_bytes_ = state_bytes;
  return true;
}

void JobCache::release_commitment() {
  const std::lock_guard lock(state_mutex_);
  fixed_bytes_ = std::min(fixed_bytes_, overhead_.file_list_bytes);
  guaranteed_state_bytes_ = 0;
  try_resize_commitment(fixed_bytes_ + requested_state_bytes_);
}

void JobCache::resize_state_reservation(uint64_t size_bytes) {
  const uint64_t previous_bytes = state_bytes_.exchange(size_bytes);
  cache_.total_state_bytes += size_bytes - previous_bytes;
  cache_.memory.resize_reservation(job_number_, previous_bytes, size_bytes);
  if (size_bytes <= previous_bytes) return;
  cache_.spill_evicted_buffers(job_number_);
  cache_.release_replaced_pages(size_bytes - previous_bytes);
}

void JobCache::set_state_overhead(const StateOverhead& overhead) {
  const std::lock_guard lock(state_mutex_);
  overhead_ = overhead;
}

void JobCache::reserve_state(uint64_t size_bytes, uint64_t max_size_bytes) {
  std::unique_lock lock(state_mutex_);
  const StateOverhead overhead = overhead_;
  size_bytes += overhead.file_list_bytes;
  max_state_bytes_ = std::max(size_bytes, max_size_bytes + overhead.file_list_bytes);
  if (!can_hold_state(cache_.memory_bytes, size_bytes, overhead))
    throw create_state_refusal(max_state_bytes_, overhead);
  const uint64_t requested_bytes = std::max(size_bytes - overhead.file_list_bytes, min_state_bytes_.load());
  if (!try_resize_commitment(fixed_bytes_ + std::max(guaranteed_state_bytes_, requested_bytes)) &&
      requested_bytes > kMaxUndeniableStateBytes) {
    denied_state_bytes_ = std::max(denied_state_bytes_.load(), requested_bytes);
    throw Error(ErrorKind::kRefused,
                fmt::format("cannot reserve a state of {} bytes: the job is admitted with {}, and others use the rest",
                            requested_bytes, guaranteed_state_bytes_),
                ErrorCause::kMemoryLimit);
  }
  requested_state_bytes_ = requested_bytes;
  current_state_bytes_ = size_bytes;
  lock.unlock();
  resize_state_reservation(requested_bytes + overhead.file_list_bytes + overhead.worker_bytes);
}

void JobCache::check_input_memory(const InputMemoryRequest& request) {
  const std::lock_guard lock(state_mutex_);
  const uint64_t size_bytes = current_state_bytes_ + held_input_bytes + request.size_bytes;
  if (can_hold_state(cache_.memory_bytes, size_bytes, overhead_)) return;
  throw create_state_refusal(max_state_bytes_ + held_input_bytes + std::max(request.size_bytes, request.max_size_bytes),
                             overhead_, request.subject, request.remedy);
}

Reservation JobCache::reserve_input_memory(const InputMemoryRequest& request) {
  check_input_memory(request);
  const uint64_t size_bytes = request.size_bytes;
  uint64_t forced_bytes = size_bytes;
  std::shared_ptr<void> permit;
  if (held_input_bytes == 0) {
    permit = cache_.input_limiter.acquire_permit(size_bytes, [&] {
      std::optional<Reservation> reservation = cache_.reserve_memory(job_number_, size_bytes);
      if (reservation) forced_bytes = 0;
      return reservation;
    });
  }
  cache_.memory.resize_reservation(job_number_, 0, forced_bytes);
  cache_.spill_evicted_buffers(job_number_);
  cache_.release_replaced_pages(size_bytes);
  held_input_bytes += size_bytes;
  return Reservation({nullptr, [this, size_bytes, forced_bytes, permit](void*) {
                        held_input_bytes -= size_bytes;
                        cache_.memory.resize_reservation(job_number_, forced_bytes, 0);
                      }});
}

uint64_t JobCache::get_state_bytes() const {
  const std::lock_guard lock(state_mutex_);
  return current_state_bytes_;
}

std::shared_ptr<void> JobCache::find_untyped(const CacheKey& key) {
  std::shared_ptr<void> found = cache_.memory.find_entry(job_number_, qualify_key(key));
  ++(found ? cache_.memory_hit_count : cache_.miss_count);
  return found;
}

std::shared_ptr<void> JobCache::find_or_create_untyped(const CacheKey& key,
                                                       const std::function<SizedObject<void>()>& create) {
  const std::string qualified_key = qualify_key(key);
  std::promise<std::shared_ptr<void>> promise;
  while (true) {
    std::unique_lock lock(cache_.creation_mutex);
    if (auto found = find_untyped(key)) return found;
    const auto [position, is_creator] = cache_.creations.try_emplace(qualified_key);
    if (is_creator) {
      position->second = promise.get_future();
      break;
    }
    const auto creation = position->second;
    lock.unlock();
    if (creation.get()) return creation.get();
  }

  try {
    auto [object, size_bytes] = create();
    const SpaceRequest request{job_number_, size_bytes + qualified_key.size() + kEntryOverheadBytes,
                               EntryPriority::kHigh};
    if (auto kept = cache_.memory.insert_entry(request, qualified_key, object)) {
      object = std::move(kept);
      cache_.spill_evicted_buffers(job_number_);
      cache_.release_replaced_pages(size_bytes);
    }
    cache_.finish_creation(qualified_key, promise, object);
    return object;
  } catch (...) {
    cache_.finish_creation(qualified_key, promise, nullptr);
    throw;
  }
}

std::string JobCache::qualify_key(const CacheKey& key) const {
  return key.scope == CacheScope::kJob ? fmt::format("{}/{}", job_number_, key.name) : "0/" + key.name;
}

}  // namespace exactsplit
