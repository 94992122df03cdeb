#include "blocks/block_reader.h"

#include <memory>
#include <utility>

#include "input/io/read_statistics.h"

namespace exactsplit {
namespace {

constexpr std::chrono::seconds kReadTimeout{10};
// A younger prefetch is probably about to be used, so replacing it would read its block twice.
constexpr std::chrono::seconds kPrefetchLifetime{2};
constexpr int64_t kAdviceCountPerMiss = 512;
constexpr size_t kMaxWaitingCount = 4096;

}  // namespace

BlockReader::Result BlockReader::start_read(const BlockLocation& location, IoMode mode, JobCache& cache) {
  const auto promise = std::make_shared<std::promise<SharedBuffer>>();
  const auto read = [=, content = std::make_shared<Buffer>(cache.allocate_buffer(location.entry.size))]() mutable {
    if (!read_stored_block(location.segment->path, location.entry, *content, mode)) content.reset();
    promise->set_value(std::move(content));
  };
  Result result = promise->get_future();
  if (!threads_.try_submit_task(read)) std::function<void()>{read}();
  return result;
}

SharedBuffer BlockReader::read_block(const BlockLocation& location, IoMode mode, JobCache& cache) {
  if (is_stalled()) return nullptr;
  Result result;
  std::unique_lock lock(mutex_);
  if (const auto found = prefetches_by_checksum_.find(location.entry.checksum); found != prefetches_by_checksum_.end())
    result = take_prefetch(found->second);
  lock.unlock();
  if (!result.valid() && mode == IoMode::kBuffered) {
    // A copy on this thread leaves the block in its CPU's cache.
    Buffer content = cache.allocate_buffer(location.entry.size);
    if (read_cached_block(location.segment->path, location.entry, content))
      return std::make_shared<const Buffer>(std::move(content));
    advice_count_ = kAdviceCountPerMiss;
  }
  if (!result.valid()) result = start_read(location, mode, cache);
  lock.lock();
  start_prefetches(cache);
  lock.unlock();
  const InputWaitScope wait_scope;
  if (result.wait_for(kReadTimeout) == std::future_status::ready) return result.get();
  lock.lock();
  stalled_read_ = std::move(result);
  return nullptr;
}

void BlockReader::prefetch_block(const BlockLocation& location, IoMode mode, JobCache& cache) {
  if (is_stalled()) return;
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
  start_prefetches(cache);
}

void BlockReader::start_prefetches(JobCache& cache) {
  while (!waiting_prefetches_.empty()) {
    Prefetch& next = waiting_prefetches_.front();
    const Clock::time_point now = Clock::now();
    while (!started_prefetches_.empty() && started_bytes_ + next.location.entry.size > max_prefetch_bytes_) {
      const Prefetch& oldest = started_prefetches_.front();
      if (now < oldest.start_time + kPrefetchLifetime ||
          oldest.result.wait_for(Clock::duration::zero()) != std::future_status::ready) {
        return;
      }
      take_prefetch(started_prefetches_.begin());
    }
    next.result = start_read(next.location, IoMode::kDirect, cache);
    next.start_time = now;
    started_bytes_ += next.location.entry.size;
    started_prefetches_.splice(started_prefetches_.end(), waiting_prefetches_, waiting_prefetches_.begin());
  }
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

bool BlockReader::is_stalled() {
  const std::lock_guard lock(mutex_);
  if (stalled_read_.valid() && stalled_read_.wait_for(Clock::duration::zero()) == std::future_status::ready)
    stalled_read_ = {};
  return stalled_read_.valid();
}

}  // namespace exactsplit
