#include "input/io/read_ahead.h"

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <shared_mutex>
#include <utility>

#include "cache/cache.h"
#include "cache/page_pool.h"
#include "common/hash.h"
#include "input/io/cache_generation.h"

namespace exactsplit {
namespace {

// A window is written and read again, which pays only if it replaces this many requests.
constexpr uint64_t kMinReplacedRequestCount = 4;
// These three are relative to the capacity of the memory cache.
constexpr uint64_t kMaxBudgetFactor = 64;
constexpr uint64_t kWindowDivisor = 8;
constexpr uint64_t kFetchMemoryDivisor = 4;
constexpr uint64_t kMinSegmentBytes = uint64_t{16} << 10;
// A spilled segment takes about 512 bytes of memory, so one for each of these bytes of the cache takes 1/16 of it.
constexpr uint64_t kCacheBytesPerSegment = uint64_t{8} << 10;

thread_local const ReadAhead::PassScope* current_scope = nullptr;
std::atomic<uint64_t> created_object_count = 0;

// Returns, to within a sixteenth, the greatest size up to `max_bytes` that `fits` accepts.
uint64_t search_room(uint64_t max_bytes, const std::function<bool(uint64_t)>& fits) {
  if (fits(max_bytes)) return max_bytes;
  Range sizes{0, max_bytes};
  while (sizes.size() > std::max(sizes.begin / 16, kMinSegmentBytes)) {
    const uint64_t middle = sizes.begin + sizes.size() / 2;
    (fits(middle) ? sizes.begin : sizes.end) = middle;
  }
  return sizes.begin;
}

uint64_t measure_disk_room(const JobCache& cache, uint64_t max_bytes) {
  return search_room(max_bytes, [&](uint64_t size) { return cache.can_keep_on_disk(size); });
}

// Reservations will take much of the memory that is free now.
uint64_t measure_room(const JobCache& cache, uint64_t max_disk_bytes) {
  return measure_disk_room(cache, max_disk_bytes) +
         search_room(cache.get_capacity_bytes(), [&](uint64_t size) { return cache.can_keep_in_memory(size); }) / 2;
}

}  // namespace

// The access of windows to the job's cache, which background reads may outlive.
class ReadAhead::Storage {
 public:
  explicit Storage(JobCache& cache)
      : cache_(&cache), free_fetch_bytes_(cache.get_capacity_bytes() / kFetchMemoryDivisor) {}

  // Does not call `use` after close_storage.
  void use_cache(const std::function<void(JobCache&)>& use) {
    const std::shared_lock lock(cache_mutex_);
    if (cache_ != nullptr) use(*cache_);
  }

  void close_storage() {
    const std::lock_guard lock(cache_mutex_);
    cache_ = nullptr;
  }

  // Blocks until a request may hold `size_bytes`, which it may until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> acquire_fetch_permit(uint64_t size_bytes) {
    std::unique_lock lock(fetch_mutex_);
    fetch_ended_.wait(lock, [&] { return free_fetch_bytes_ >= size_bytes; });
    free_fetch_bytes_ -= size_bytes;
    lock.unlock();
    return {nullptr, [this, size_bytes](void*) {
              const std::lock_guard release_lock(fetch_mutex_);
              free_fetch_bytes_ += size_bytes;
              fetch_ended_.notify_all();
            }};
  }

 private:
  std::shared_mutex cache_mutex_;
  JobCache* cache_;
  std::mutex fetch_mutex_;
  std::condition_variable fetch_ended_;
  uint64_t free_fetch_bytes_;
};

// Its first read fetches all of its bytes, and caches them in segments.
class ReadAhead::Window final : public FileReader {
 public:
  struct Layout {
    Range bytes;
    uint64_t segment_bytes = 0;
    bool is_last = false;           // No window of the row group follows.
    bool keeps_disk_space = false;  // From blocks, until the job ends.
  };

  // The window replaces all segments whose keys begin with `group_prefix`, which identifies the file.
  Window(const std::shared_ptr<const FileReader>& source, const Layout& layout, std::shared_ptr<Storage> storage,
         std::string group_prefix)
      : FileReader(source->get_uri(), {source->get_version(), source->get_size()}),
        source_(source),
        layout_(layout),
        storage_(std::move(storage)),
        group_prefix_(std::move(group_prefix)),
        cache_generation_(get_cache_generation(get_uri())) {}

  [[nodiscard]] size_t get_efficient_read_size() const override { return source_->get_efficient_read_size(); }
  [[nodiscard]] size_t get_merged_read_size() const override { return source_->get_merged_read_size(); }
  [[nodiscard]] bool is_remote() const override { return true; }

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    const InputWaitScope scope;
    const Range bytes{offset, offset + destination.size()};
    const bool is_usable =
        layout_.bytes.compute_intersection(bytes) == bytes && get_cache_generation(get_uri()) == cache_generation_;
    if (is_usable && (try_fetch_window(bytes, destination) || try_copy_segments(bytes, destination))) return;
    source_->read_into(offset, destination);
  }

  // A key determines the bytes, whichever window of the row group has inserted them.
  [[nodiscard]] CacheKey create_key(Range segment) const {
    return {fmt::format("{}{}/{}-{}", group_prefix_, cache_generation_, segment.begin, segment.end), CacheScope::kJob};
  }

  [[nodiscard]] Range find_segment(uint64_t offset) const {
    const uint64_t begin = offset - (offset - layout_.bytes.begin) % layout_.segment_bytes;
    return {begin, std::min(begin + layout_.segment_bytes, layout_.bytes.end)};
  }

  // Returns false if an earlier call has decided about the fetch, or if there is no room.
  bool try_fetch_window(Range bytes, std::span<char> destination) const {
    const std::lock_guard lock(mutex_);
    if (std::exchange(was_fetch_attempted_, true) || bytes == layout_.bytes) return false;
    const uint64_t size_bytes = layout_.bytes.size();
    const std::shared_ptr<void> permit = storage_->acquire_fetch_permit(size_bytes);
    std::optional<Reservation> reservation;
    std::optional<Buffer> content;
    storage_->use_cache([&](JobCache& cache) {
      reservation = cache.try_reserve(size_bytes);
      if (reservation) content.emplace(cache.allocate_buffer(size_bytes));
    });
    if (!content) return false;
    try {
      source_->read_into(layout_.bytes.begin, content->get_span<char>());
    } catch (...) {
      was_fetch_attempted_ = false;
      throw;
    }
    const auto get_data = [&](Range part) { return content->data() + (part.begin - layout_.bytes.begin); };
    std::memcpy(destination.data(), get_data(bytes), bytes.size());
    storage_->use_cache([&](JobCache& cache) {
      // The previous window has kept its room until now, or else blocks would have taken it.
      cache.erase_entries_with_prefix({group_prefix_, CacheScope::kJob});
      for (Range segment = find_segment(layout_.bytes.begin);; segment = find_segment(segment.end)) {
        Buffer buffer = cache.allocate_buffer(segment.size());
        std::memcpy(buffer.data(), get_data(segment), segment.size());
        cache.insert_buffer(create_key(segment), std::move(buffer),
                            layout_.keeps_disk_space ? SpillPolicy::kAlways : SpillPolicy::kAllowed);
        if (segment.end == layout_.bytes.end) break;
      }
    });
    return true;
  }

  bool try_copy_segments(Range bytes, std::span<char> destination) const {
    uint64_t offset = bytes.begin;
    storage_->use_cache([&](JobCache& cache) {
      while (offset < bytes.end) {
        const Range segment = find_segment(offset);
        const SharedBuffer buffer = cache.find_buffer(create_key(segment));
        if (!buffer) break;
        const uint64_t size = std::min(segment.end, bytes.end) - offset;
        std::memcpy(&destination[offset - bytes.begin], buffer->data() + (offset - segment.begin), size);
        offset += size;
      }
      if (layout_.is_last && !layout_.keeps_disk_space && bytes.end == layout_.bytes.end)
        cache.erase_entries_with_prefix({group_prefix_, CacheScope::kJob});
    });
    return offset == bytes.end;
  }

  const std::shared_ptr<const FileReader> source_;
  const Layout layout_;
  const std::shared_ptr<Storage> storage_;
  const std::string group_prefix_;
  const uint32_t cache_generation_;
  mutable std::mutex mutex_;
  mutable bool was_fetch_attempted_ = false;
};

ReadAhead::PassScope::PassScope(ReadAhead& read_ahead, const ColumnPass& pass)
    : read_ahead_(read_ahead), pass_(pass), enclosing_(std::exchange(current_scope, this)) {}

ReadAhead::PassScope::~PassScope() { current_scope = enclosing_; }

const ReadAhead::PassScope* ReadAhead::PassScope::get_current() { return current_scope; }

// A cursor never moves back, so each byte is in at most one window.
std::shared_ptr<const FileReader> ReadAhead::PassScope::select_reader(const RowGroup& group,
                                                                      const std::string& column_name,
                                                                      uint64_t merge_distance) const {
  const auto entry = read_ahead_.column_indices_.find(column_name);
  if (entry == read_ahead_.column_indices_.end()) return group.reader;
  const size_t column_index = entry->second;
  const std::lock_guard lock(read_ahead_.mutex_);
  Cursor& cursor = read_ahead_.cursors_[{group.file_index, group.group_index}];
  if (column_index >= cursor.column_indices.end)
    read_ahead_.advance_cursor(cursor, group, column_index, pass_, merge_distance);
  if (cursor.has_window && column_index >= cursor.column_indices.begin) return cursor.last_window;
  return group.reader;
}

ReadAhead::JobState::JobState(JobCache& cache) : cache_(cache), storage_(std::make_shared<Storage>(cache)) {}

ReadAhead::JobState::~JobState() { storage_->close_storage(); }

ReadAhead::ReadAhead(JobState& job, std::vector<std::string> column_names)
    : job_(job),
      cache_(job.cache_),
      key_prefix_(fmt::format("read-window/{}/", ++created_object_count)),
      column_names_(std::move(column_names)) {
  for (size_t index = 0; index < column_names_.size(); ++index) column_indices_.emplace(column_names_[index], index);
}

// It may run on the protocol's thread, which must not wait for the disk.
ReadAhead::~ReadAhead() {
  if (std::ranges::none_of(cursors_, [](const auto& entry) { return entry.second.last_window != nullptr; })) return;
  cache_.run_in_background([storage = job_.storage_, prefix = CacheKey{key_prefix_, CacheScope::kJob}] {
    storage->use_cache([&](JobCache& cache) { cache.erase_entries_with_prefix(prefix); });
  });
}

bool ReadAhead::may_hold_blocks(const JobCache& cache, uint64_t cell_count) {
  return cell_count <= measure_room(cache, cell_count);
}

// A block takes 1 to 1.5 bytes for each cell. Windows leave that room if all blocks fit.
uint64_t ReadAhead::get_budget_bytes(const ColumnPass& pass) {
  if (budget_bytes_) return *budget_bytes_;
  const uint64_t cell_count = pass.block_row_count * column_names_.size();
  const uint64_t block_bytes = cell_count + cell_count / 2;
  const uint64_t max_budget_bytes = kMaxBudgetFactor * cache_.get_capacity_bytes();
  const uint64_t room_bytes = measure_room(cache_, block_bytes + 2 * max_budget_bytes);
  uint64_t budget_bytes = std::clamp(room_bytes - std::min(room_bytes, block_bytes), room_bytes / 16, room_bytes / 2);
  if (cell_count > room_bytes) {
    // The windows of an earlier pass still have their room.
    budget_bytes = std::max(job_.kept_budget_bytes_.load(), measure_disk_room(cache_, 2 * max_budget_bytes) / 2);
    keeps_disk_space_ = true;
    job_.kept_budget_bytes_ = budget_bytes;
  }
  return budget_bytes_.emplace(std::min(budget_bytes, max_budget_bytes));
}

void ReadAhead::advance_cursor(Cursor& cursor, const RowGroup& group, size_t column_index, const ColumnPass& pass,
                               uint64_t merge_distance) {
  // Row groups share the memory and the budget in proportion to their rows.
  const double group_count =
      std::max(1.0, static_cast<double>(pass.interleaved_row_count) / static_cast<double>(group.row_count));
  const auto compute_share = [&](uint64_t size) {
    return static_cast<uint64_t>(static_cast<double>(size) / group_count);
  };
  const uint64_t capacity_bytes = cache_.get_capacity_bytes();
  uint64_t max_bytes = std::min<uint64_t>(group.reader->get_merged_read_size(), capacity_bytes / kWindowDivisor);
  const bool is_only_pass = pass.column_names.size() == column_names_.size();
  if (is_only_pass && max_bytes < kMinReplacedRequestCount * compute_share(merge_distance)) {
    cursor.column_indices = {column_index, column_names_.size()};
    cursor.has_window = false;
    return;
  }
  max_bytes = std::min(max_bytes, compute_share(get_budget_bytes(pass)));
  const uint64_t max_gap_bytes = max_bytes / 64;

  Range bytes = group.find_chunk(column_names_[column_index]).value_or(Range());
  const uint64_t first_chunk_bytes = bytes.size();
  uint64_t pass_bytes = first_chunk_bytes;  // Up to the last column that `pass` reads.
  size_t end_index = column_index + 1;
  for (; end_index < column_names_.size(); ++end_index) {
    const std::optional<Range> chunk = group.find_chunk(column_names_[end_index]);
    if (!chunk) continue;
    if (chunk->begin < bytes.end || chunk->begin - bytes.end > max_gap_bytes || chunk->end - bytes.begin > max_bytes)
      break;
    bytes.end = chunk->end;
    if (pass.column_names.contains(column_names_[end_index])) pass_bytes = bytes.size();
  }
  const uint64_t request_bytes = std::clamp(compute_share(merge_distance), first_chunk_bytes, pass_bytes);
  cursor.column_indices = {column_index, end_index};
  // The row group's last columns also get a window if its earlier ones had, whose room they take.
  const uint64_t min_request_count = cursor.last_window ? 2 : kMinReplacedRequestCount;
  cursor.has_window = request_bytes > 0 && bytes.size() >= min_request_count * request_bytes;
  if (!cursor.has_window) return;
  const uint64_t max_segment_count = compute_share(capacity_bytes / kCacheBytesPerSegment) + 1;
  const uint64_t segment_bytes = std::max({kMinSegmentBytes, request_bytes, bytes.size() / max_segment_count});
  const Window::Layout layout{bytes, round_up_to_pages(segment_bytes) - Buffer::kPaddingBytes,
                              end_index == column_names_.size(), keeps_disk_space_};
  std::string group_prefix =
      fmt::format("{}{:.32}/{}/", keeps_disk_space_ ? "kept-read-window/" : key_prefix_,
                  compute_sha256(group.reader->get_version() + '\n' + group.reader->get_uri()), group.group_index);
  cursor.last_window = std::make_shared<Window>(group.reader, layout, job_.storage_, std::move(group_prefix));
}

}  // namespace exactsplit
