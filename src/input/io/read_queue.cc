#include "input/io/read_queue.h"

#include "cache/page_pool.h"

namespace exactsplit {
namespace {

// A read that is not taken within this time was mispredicted, and may be replaced.
constexpr std::chrono::seconds kReadTimeout{5};

// Whole pages let direct I/O write to the buffer without a copy.
Range align_to_pages(Range bytes) {
  return {bytes.begin - bytes.begin % round_up_to_pages(1), round_up_to_pages(bytes.end)};
}

uint64_t get_buffer_capacity(const FileRange& range) {
  return round_up_to_pages(align_to_pages(range.bytes).size() + Buffer::kPaddingBytes);
}

}  // namespace

class ReadQueue::Read {
 public:
  Read(std::shared_ptr<const FileReader> reader, Range bytes, JobCache& cache)
      : reader_(std::move(reader)), bytes_(bytes), result_{cache.allocate_buffer(align_to_pages(bytes).size())} {}

  // The first call reads. Concurrent calls wait for it.
  void complete_read() {
    const std::lock_guard lock(mutex_);
    const std::shared_ptr<const FileReader> reader = std::exchange(reader_, nullptr);
    if (!reader) return;
    const uint64_t offset = align_to_pages(bytes_).begin;
    const std::span<char> pages = result_.buffer.get_span<char>();
    try {
      reader->run_with_version_check(
          [&] { reader->read_into(offset, pages.first(std::min(pages.size(), reader->get_size() - offset))); });
      result_.bytes = {pages.data() + (bytes_.begin - offset), bytes_.size()};
    } catch (const std::exception&) {
      result_ = {};
    }
  }

  PrefetchedBytes take_result() {
    complete_read();
    return std::move(result_);
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<const FileReader> reader_;  // Null once the read has started.
  Range bytes_;
  PrefetchedBytes result_;
};

bool ReadQueue::try_start_reads(std::span<const FileRange> ranges) {
  if (ranges.empty()) return true;
  uint64_t size_bytes = 0;
  for (const FileRange& range : ranges) size_bytes += get_buffer_capacity(range);
  const std::lock_guard lock(mutex_);
  if (!make_room(size_bytes)) return false;
  for (const FileRange& range : ranges) {
    std::shared_ptr<const FileReader> reader = files_.find_retained_reader(range.file_index);
    if (!reader || entries_.contains(range)) continue;
    const auto read = std::make_shared<Read>(std::move(reader), range.bytes, cache_);
    entries_[range] = {read, std::chrono::steady_clock::now() + kReadTimeout};
    queued_bytes_ += get_buffer_capacity(range);
    cache_.run_in_background([weak_read = std::weak_ptr(read)] {
      if (const auto queued_read = weak_read.lock()) queued_read->complete_read();
    });
  }
  return true;
}

PrefetchedBytes ReadQueue::take_bytes(const FileRange& range) {
  if (queued_bytes_ == 0) return {};
  std::unique_lock lock(mutex_);
  const auto found = entries_.find(range);
  if (found == entries_.end()) return {};
  const std::shared_ptr<Read> read = found->second.read;
  remove_entry(found);
  lock.unlock();
  return read->take_result();
}

bool ReadQueue::make_room(uint64_t size_bytes) {
  const uint64_t max_bytes = cache_.get_max_queue_bytes();
  const auto now = std::chrono::steady_clock::now();
  for (auto position = entries_.begin(); position != entries_.end() && queued_bytes_ + size_bytes > max_bytes;) {
    position = position->second.expiry_time < now ? remove_entry(position) : std::next(position);
  }
  if (queued_bytes_ + size_bytes > max_bytes) return false;
  if (!reservation_) reservation_ = cache_.try_reserve(max_bytes);
  return reservation_.has_value();
}

ReadQueue::Entries::iterator ReadQueue::remove_entry(Entries::iterator position) {
  queued_bytes_ -= get_buffer_capacity(position->first);
  if (queued_bytes_ == 0) reservation_.reset();
  return entries_.erase(position);
}

}  // namespace exactsplit
