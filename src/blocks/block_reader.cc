#include "blocks/block_reader.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <utility>
#include <vector>

#include "input/io/read_statistics.h"

namespace exactsplit {
namespace {

// A younger prefetch is probably about to be used, so replacing it would read its block twice.
constexpr std::chrono::seconds kPrefetchLifetime{2};
constexpr int64_t kAdviceCountPerMiss = 512;
constexpr size_t kMaxWaitingCount = 4096;
constexpr uint64_t kBatchWindowDivisor = 8;
constexpr size_t kMaxProbeBlockCount = 1024;
// Exceeds the burst that a throttled disk allows.
constexpr double kProbeSeconds = 0.25;

thread_local BlockReadTotals block_read_totals;

}  // namespace

// Reads that one thread performs together.
struct BlockReader::ReadBatch {
  explicit ReadBatch(IoMode io_mode) : mode(io_mode) {}

  Result add_read(const BlockLocation& location, JobCache& cache) {
    std::byte* const data = contents.emplace_back(cache.allocate_buffer(location.entry.size)).data();
    paths.push_back(&segments.emplace_back(location.segment)->path);
    reads.push_back({.offset = location.entry.offset, .output = {data, pad_block_size(location.entry.size)}});
    return promises.emplace_back().get_future();
  }

  void run_reads() {
    read_stored_blocks(paths, reads, mode);
    // The first read's task wakes up last, so that it finds the others complete.
    for (size_t index = reads.size(); index-- > 0;) {
      Buffer content = std::move(contents[index]);
      std::promise<BlockRead> promise = std::move(promises[index]);
      const FileRead& read = reads[index];
      if (read.is_complete) {
        promise.set_value({.content = std::make_shared<const Buffer>(std::move(content))});
      } else {
        const bool is_absent = is_file_range_missing(*paths[index], read.offset + read.output.size());
        promise.set_value({is_absent ? BlockRead::Status::kAbsent : BlockRead::Status::kFailed});
      }
    }
  }

  IoMode mode;
  std::vector<SegmentPointer> segments;  // They own the paths.
  std::vector<const std::filesystem::path*> paths;
  std::vector<FileRead> reads;
  std::vector<Buffer> contents;
  std::vector<std::promise<BlockRead>> promises;
};

void BlockReader::start_batch(const std::shared_ptr<ReadBatch>& batch) {
  const auto run_reads = [this, batch, start_time = Clock::now()] {
    batch->run_reads();
    const std::lock_guard lock(mutex_);
    timeout_.record_latency(Clock::now() - start_time);
  };
  if (!threads_.try_submit_task(run_reads)) run_reads();
}

BlockRead BlockReader::read_block(const BlockLocation& location, IoMode mode, JobCache& cache, bool can_rebuild) {
  if (is_stalled(can_rebuild ? Clock::duration::zero() : ReadTimeout::kMaxTimeout)) return {BlockRead::Status::kLate};
  Result result;
  std::unique_lock lock(mutex_);
  if (const auto found = prefetches_by_checksum_.find(location.entry.checksum); found != prefetches_by_checksum_.end())
    result = take_prefetch(found->second);
  if (recent_blocks_.size() == kMaxProbeBlockCount) recent_blocks_.pop_front();
  recent_blocks_.push_back(location);
  lock.unlock();
  if (!result.valid() && mode == IoMode::kBuffered) {
    // A copy on this thread leaves the block in its CPU's cache.
    Buffer content = cache.allocate_buffer(location.entry.size);
    if (read_cached_block(location.segment->path, location.entry, content))
      return {.content = std::make_shared<const Buffer>(std::move(content))};
    advice_count_ = kAdviceCountPerMiss;
  }
  if (!result.valid()) {
    const auto batch = std::make_shared<ReadBatch>(mode);
    result = batch->add_read(location, cache);
    start_batch(batch);
  }
  start_prefetches(cache);
  block_read_totals.size_bytes += location.entry.size;
  if (result.wait_for(Clock::duration::zero()) == std::future_status::ready) return result.get();
  const bool stays_in_memory = cache.can_keep_in_memory(location.entry.size, /*evicts_running_jobs=*/false);
  const InputWaitScope wait_scope;
  lock.lock();
  const Clock::duration timeout = can_rebuild ? timeout_.compute_timeout() : ReadTimeout::kMaxTimeout;
  lock.unlock();
  const Clock::time_point start_time = Clock::now();
  const bool is_ready = result.wait_until(start_time + timeout) == std::future_status::ready;
  if (!stays_in_memory)
    block_read_totals.wait_seconds += std::chrono::duration<double>(Clock::now() - start_time).count();
  if (is_ready) return result.get();
  lock.lock();
  stall_start_time_ = start_time;
  stalled_read_ = std::move(result);
  return {BlockRead::Status::kLate};
}

BlockReadTotals BlockReader::get_thread_totals() { return block_read_totals; }

double BlockReader::measure_read_rate() {
  std::unique_lock lock(mutex_);
  const std::vector<BlockLocation> blocks(recent_blocks_.rbegin(), recent_blocks_.rend());
  lock.unlock();
  uint64_t max_size = 0;
  for (const BlockLocation& block : blocks) max_size = std::max(max_size, pad_block_size(block.entry.size));
  // All reads share one buffer, whose content is not used.
  struct alignas(kSegmentPageBytes) Page {
    std::array<std::byte, kSegmentPageBytes> bytes;
  };
  std::vector<Page> pages(max_size / kSegmentPageBytes);
  const std::span<std::byte> buffer = std::as_writable_bytes(std::span(pages));
  const Stopwatch stopwatch;
  uint64_t size_bytes = 0;
  // Batches double, so that a slow disk exceeds kProbeSeconds by little.
  for (size_t index = 0; index < blocks.size() && stopwatch.get_seconds() < kProbeSeconds;) {
    const size_t count = std::min({index + 1, kMaxBatchedReadCount, blocks.size() - index});
    std::vector<const std::filesystem::path*> paths;
    std::vector<FileRead> reads;
    for (const BlockLocation& block : std::span(blocks).subspan(index, count)) {
      paths.push_back(&block.segment->path);
      reads.push_back({.offset = block.entry.offset, .output = buffer.first(pad_block_size(block.entry.size))});
    }
    read_stored_blocks(paths, reads, IoMode::kDirect);
    for (const FileRead& read : reads) size_bytes += read.is_complete ? read.output.size() : 0;
    index += count;
  }
  return size_bytes == 0 ? HUGE_VAL : static_cast<double>(size_bytes) / stopwatch.get_seconds();
}

void BlockReader::prefetch_block(const BlockLocation& location, IoMode mode, const JobCache& cache) {
  if (is_stalled(Clock::duration::zero())) return;
  if (mode == IoMode::kBuffered) {
    if (--advice_count_ < 0) return;
    std::ignore = threads_.try_submit_task([location] { advise_block_read(location.segment->path, location.entry); });
    return;
  }
  const std::lock_guard lock(mutex_);
  if (prefetches_by_checksum_.contains(location.entry.checksum)) return;
  if (waiting_prefetches_.size() == kMaxWaitingCount) take_prefetch(waiting_prefetches_.begin());
  prefetches_by_checksum_[location.entry.checksum] =
      waiting_prefetches_.insert(waiting_prefetches_.end(), {location, &cache});
}

bool BlockReader::try_make_room(uint64_t size_bytes) {
  while (!started_prefetches_.empty() && started_bytes_ + size_bytes > max_prefetch_bytes_) {
    const Prefetch& oldest = started_prefetches_.front();
    if (Clock::now() < oldest.start_time + kPrefetchLifetime ||
        oldest.result.wait_for(Clock::duration::zero()) != std::future_status::ready) {
      return false;
    }
    take_prefetch(started_prefetches_.begin());
  }
  return true;
}

void BlockReader::start_prefetches(JobCache& cache) {
  std::vector<std::shared_ptr<ReadBatch>> batches;
  std::unique_lock lock(mutex_);
  // Otherwise each block that is taken from a full window would start a batch of one read.
  if (waiting_prefetches_.empty() || !try_make_room(max_prefetch_bytes_ / kBatchWindowDivisor)) return;
  while (!waiting_prefetches_.empty() && try_make_room(waiting_prefetches_.front().location.entry.size)) {
    Prefetch& next = waiting_prefetches_.front();
    if (batches.empty() || batches.back()->reads.size() == kMaxBatchedReadCount)
      batches.push_back(std::make_shared<ReadBatch>(IoMode::kDirect));
    next.result = batches.back()->add_read(next.location, cache);
    next.start_time = Clock::now();
    started_bytes_ += next.location.entry.size;
    started_prefetches_.splice(started_prefetches_.end(), waiting_prefetches_, waiting_prefetches_.begin());
  }
  lock.unlock();
  for (const std::shared_ptr<ReadBatch>& batch : batches) start_batch(batch);
}

BlockReader::Result BlockReader::take_prefetch(PrefetchList::iterator prefetch) {
  Result result = std::move(prefetch->result);
  if (result.valid()) started_bytes_ -= prefetch->location.entry.size;
  prefetches_by_checksum_.erase(prefetch->location.entry.checksum);
  (result.valid() ? started_prefetches_ : waiting_prefetches_).erase(prefetch);
  return result;
}

void BlockReader::cancel_prefetches(const JobCache& cache) {
  const std::lock_guard lock(mutex_);
  for (PrefetchList* prefetches : {&waiting_prefetches_, &started_prefetches_}) {
    for (auto next = prefetches->begin(); next != prefetches->end();) {
      const auto prefetch = next++;
      if (prefetch->requester == &cache) take_prefetch(prefetch);
    }
  }
}

bool BlockReader::is_stalled(Clock::duration min_duration) {
  const std::lock_guard lock(mutex_);
  if (stalled_read_.valid() && stalled_read_.wait_for(Clock::duration::zero()) == std::future_status::ready)
    stalled_read_ = {};
  return stalled_read_.valid() && Clock::now() >= stall_start_time_ + min_duration;
}

}  // namespace exactsplit
