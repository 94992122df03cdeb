#include "blocks/block_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <utility>

#include "blocks/segment_file.h"
#include "cache/adaptive_mutex.h"
#include "cache/disk_space.h"
#include "input/csv/temporary_file_pool.h"
#include "input/io/read_statistics.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMemoryDivisor = 32;
constexpr uint64_t kMaxQueueBytes = 128 * kMebibyte;
// A segment is the unit of eviction, so it holds at most 1/32 of the limit, or one block.
constexpr uint64_t kMinSegmentCount = 32;
constexpr uint64_t kMaxSegmentBytes = 256 * kMebibyte;
constexpr uint64_t kMaxFileBytes = 1024 * kMebibyte;
constexpr uint64_t kMaxWriteBytes = 8 * kMebibyte;
constexpr uint64_t kMinWriterLoadBytes = 4 * kMebibyte;
constexpr size_t kMaxWriteBlockCount = 512;
constexpr std::chrono::seconds kWriteRetryDelay{10};
constexpr std::chrono::seconds kStallTimeout{10};
constexpr std::chrono::seconds kMaxReadFailureDuration{60};
constexpr std::chrono::seconds kReadWarningInterval{60};
// A segment's allocation may exceed its blocks by this much without any lost table entry.
constexpr uint64_t kMaxPaddingBytes = kSegmentDataOffset;
constexpr std::chrono::seconds kStopTimeout{1};
constexpr std::chrono::seconds kDropTimeout{2};

// A write past RLIMIT_FSIZE would terminate the process with SIGXFSZ.
uint64_t find_max_file_bytes() {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  return std::min<uint64_t>(limit.rlim_cur, kMaxFileBytes);
}

int64_t get_time_ms() {
  return std::chrono::duration_cast<std::chrono::milliseconds>(std::chrono::system_clock::now().time_since_epoch())
      .count();
}

uint64_t compute_content_checksum(const BlockKey& key, const Buffer& content) {
  return compute_block_checksum(key, {content.get_span<char>().data(), content.size()});
}

uint64_t subtract_or_zero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

BlockStore::BlockStore(const BlockStoreOptions& options, Cache& cache)
    : options_(options),
      max_queue_bytes_(std::min(options.memory_bytes / kMemoryDivisor, kMaxQueueBytes)),
      max_file_bytes_(find_max_file_bytes()),
      cache_(cache),
      directory_(options.owner) {
  if (!is_enabled()) return;
  TemporaryFilePool::get_instance().set_sharer({[this] { return sum_cached_bytes(); }, [this] { evict_excess(); }});
  const std::lock_guard lock(mutex_);
  if (!directory_.get_path().empty()) load_directory(directory_.get_path(), /*is_own=*/true);
  if (options_.is_temporary) {
    for (const fs::path& directory : list_block_directories(options_.owner)) {
      if (directory != directory_.get_path()) load_directory(directory, /*is_own=*/false);
    }
  } else if (index_.get_disk_bytes() != 0) {
    make_room(nullptr, 0);  // The limits may be lower than before.
  }
  update_page_cache_share();
  cache_.get_disk_tier().set_sharer(this);
  std::ignore =
      cleanup_thread_.try_submit_task([this] { remove_abandoned_directories(options_.owner.cache_directory); });
}

BlockStore::~BlockStore() {
  TemporaryFilePool::get_instance().set_sharer({});
  cache_.get_disk_tier().set_sharer(nullptr);
  if (is_enabled()) wait_for_writes(kStopTimeout);
}

void BlockStore::load_directory(const fs::path& directory, bool is_own) {
  for (const fs::path& path : list_segment_files(directory)) {
    const std::optional<LoadedSegment> loaded = load_segment_file(path);
    if (!loaded) continue;
    const auto segment = std::make_shared<Segment>(Segment{
        .path = path, .label = loaded->table.label, .is_own = is_own, .use_time_ms = loaded->modification_time_ms});
    index_.add_segment(segment);
    // A power loss leaves blocks without entries, and restores the entries of blocks that were replaced.
    for (const TableEntry& entry : loaded->table.entries) {
      if (!index_.add_block({segment, entry}) && is_own) erase_stored_block(path, entry);
    }
    uint64_t allocated_bytes = loaded->allocated_bytes;
    if (is_own && segment->block_count != 0 && allocated_bytes > segment->size_bytes + kMaxPaddingBytes)
      allocated_bytes = release_unused_space(path, loaded->table.entries).value_or(allocated_bytes);
    index_.add_padding(*segment, subtract_or_zero(allocated_bytes, segment->size_bytes));
    if (segment->block_count == 0 && is_own) remove_segment(segment);
    if (segment->block_count == 0 && loaded->table.entries.empty()) index_.remove_segment(segment);
  }
}

void BlockStore::update_page_cache_share() {
  // A temporary worker counts the blocks of all directories itself.
  const size_t worker_count = options_.is_temporary ? 1 : list_block_directories(options_.owner).size();
  page_cache_share_bytes_ = options_.page_cache_bytes / std::max<size_t>(worker_count, 1);
}

void BlockStore::start_job(BlockUsage& usage) {
  const std::lock_guard lock(mutex_);
  index_.start_job(usage);
}

void BlockStore::finish_job(BlockUsage& usage, const JobCache& cache) {
  reader_.cancel_prefetches(cache);
  const std::lock_guard lock(mutex_);
  // Only another preparation would return a lost block of local files to its holder. Nothing waits for these tasks.
  if (usage.is_preparation && !is_temporary() && !usage.segments.empty()) {
    for (const SegmentPointer& segment : usage.segments)
      std::ignore = cleanup_thread_.try_submit_task(std::bind_front(sync_segment_path, segment->path));
    std::ignore = cleanup_thread_.try_submit_task(std::bind_front(sync_segment_path, directory_.get_path()));
  }
  index_.finish_job(usage);
}

std::optional<BlockLocation> BlockStore::find_and_use(BlockUsage& usage, BlockId id) {
  usage.stripes.insert(id.stripe);
  std::optional<BlockLocation> location = index_.use_block(id);
  if (location && BlockIndex::mark_used(usage, location->segment)) {
    location->segment->use_time_ms = get_time_ms();
    std::ignore = try_submit_change(*location->segment, [segment = location->segment] {
      ::utimensat(AT_FDCWD, segment->path.c_str(), nullptr, 0);
    });
  }
  return location;
}

IoMode BlockStore::choose_io_mode(const Segment& segment) const {
  return index_.get_input_bytes(segment.label.id) < page_cache_share_bytes_ ? IoMode::kBuffered : IoMode::kDirect;
}

BlockInsertion BlockStore::insert_block(BlockUsage& usage, const BlockKey& key, const SharedBuffer& content,
                                        const InputLabel& label, std::chrono::nanoseconds timeout) {
  const TableEntry entry{.id = compute_block_id(key),
                         .checksum = compute_content_checksum(key, *content),
                         .size = static_cast<uint32_t>(content->size()),
                         .column_group = key.is_expendable ? kExpendableGroup : key.column_group,
                         .coverage = key.coverage};
  const auto has_queue_room = [&] {
    return queued_write_bytes_ == 0 || queued_write_bytes_ + get_charged_size(entry.size) <= max_queue_bytes_;
  };
  std::unique_lock lock(mutex_);
  usage.surplus.retain_group(key.column_group);
  if (find_and_use(usage, entry.id) || !accepts_block(content->size())) return {};
  const Clock::time_point start_time = Clock::now();
  const uint64_t written_bytes = statistics_.written_bytes;
  std::optional<InputWaitScope> wait_scope(std::in_place);
  const bool has_room = write_finished_.wait_for(lock, timeout, has_queue_room);
  wait_scope.reset();
  const Clock::duration wait_time = Clock::now() - start_time;
  if (!has_room) check_write_progress(wait_time, written_bytes);
  return {has_room && !find_and_use(usage, entry.id) && queue_write(usage, entry, content, label), wait_time};
}

bool BlockStore::queue_write(BlockUsage& usage, TableEntry entry, const SharedBuffer& content,
                             const InputLabel& label) {
  while (!make_room(&usage, get_charged_size(entry.size) + kSegmentOverheadBytes)) {
    if (entry.column_group == kExpendableGroup || !evict_block(index_.select_expendable_block())) return false;
  }
  const size_t writer_index = choose_writer();
  Writer& writer = writers_.at(writer_index);
  if (!writer.thread.try_submit_task([this, &writer] { write_next_blocks(writer); })) return false;
  OpenSegment* open = open_segment(writer_index, label, entry.size);
  if (open == nullptr) return false;
  entry.offset = std::exchange(open->end_offset, open->end_offset + pad_block_size(entry.size));
  entry.table_index = open->entry_count++;
  open->segment->use_time_ms = get_time_ms();
  index_.add_block({open->segment, entry});
  index_.use_block(entry.id);
  BlockIndex::mark_used(usage, open->segment);
  // New pages of the page cache cost four times the CPU time of a direct write, which a search must not spend.
  writer.queue.push_back(
      {{open->segment, entry}, content, usage.is_preparation ? choose_io_mode(*open->segment) : IoMode::kDirect});
  writer.queued_bytes += get_charged_size(entry.size);
  unwritten_blocks_[entry.checksum] = content;
  queued_write_bytes_ += get_charged_size(entry.size);
  return true;
}

// Further writers start only under load, so that small jobs create one file.
size_t BlockStore::choose_writer() const {
  const auto get_load = [&](const Writer& writer) {
    return writer.queued_bytes / std::max(kMinWriterLoadBytes, max_queue_bytes_ / (2 * writers_.size()));
  };
  return std::ranges::min_element(writers_, {}, get_load) - writers_.begin();
}

bool BlockStore::try_submit_change(const Segment& segment, std::function<void()> change) {
  return writers_.at(segment.writer_index).thread.try_submit_task(std::move(change));
}

bool BlockStore::accepts_block(uint64_t size_bytes) const {
  return !is_write_stalled_ && Clock::now() >= write_retry_time_ &&
         kSegmentDataOffset + pad_block_size(size_bytes) <= max_file_bytes_ &&
         get_charged_size(size_bytes) + kSegmentOverheadBytes <= options_.disk_bytes;
}

BlockStore::OpenSegment* BlockStore::open_segment(size_t writer_index, const InputLabel& label, uint64_t size_bytes) {
  auto& open_segments = writers_.at(writer_index).open_segments;
  const uint64_t max_end_offset = std::min(
      max_file_bytes_, kSegmentDataOffset + std::min(options_.disk_bytes / kMinSegmentCount, kMaxSegmentBytes));
  if (const auto found = open_segments.find(label.id); found != open_segments.end()) {
    OpenSegment& open = found->second;
    if (open.entry_count < kMaxSegmentBlockCount && open.end_offset + pad_block_size(size_bytes) <= max_end_offset)
      return &open;
  }
  if (!directory_.ensure_directory()) {
    report_write_failure("cannot create and lock a private subdirectory");
    return nullptr;
  }
  update_page_cache_share();
  const auto segment = std::make_shared<Segment>(
      Segment{.path = directory_.create_segment_path(), .label = label, .writer_index = writer_index});
  index_.add_segment(segment);
  return &(open_segments[label.id] = {segment});
}

void BlockStore::write_next_blocks(Writer& writer) {
  std::unique_lock lock(mutex_);
  if (writer.queue.empty()) return;
  const SegmentPointer segment = writer.queue.front().location.segment;
  const IoMode mode = writer.queue.front().mode;
  std::vector<TableEntry> entries;
  std::vector<SharedBuffer> contents;
  uint64_t size_bytes = 0;
  while (!writer.queue.empty() && writer.queue.front().location.segment == segment && size_bytes < kMaxWriteBytes &&
         entries.size() < kMaxWriteBlockCount) {
    entries.push_back(writer.queue.front().location.entry);
    contents.push_back(std::move(writer.queue.front().content));
    size_bytes += get_charged_size(entries.back().size);
    writer.queue.pop_front();
  }
  if (!segment->is_removed) {
    lock.unlock();
    std::error_code error;
    if (entries.front().table_index == 0) error = create_segment_file(segment->path, segment->label);
    if (!error) error = append_blocks(segment->path, entries, contents, mode);
    lock.lock();
    if (error) {
      report_write_failure(error.message());
      remove_segment(segment);
    } else {
      statistics_.written_bytes += size_bytes;
    }
  }
  for (const TableEntry& entry : entries) unwritten_blocks_.erase(entry.checksum);
  is_write_stalled_ = false;
  writer.queued_bytes -= size_bytes;
  queued_write_bytes_ -= size_bytes;
  write_finished_.notify_all();
}

void BlockStore::check_write_progress(Clock::duration wait_time, uint64_t initial_written_bytes) {
  if (wait_time < kStallTimeout || queued_write_bytes_ == 0 || statistics_.written_bytes != initial_written_bytes)
    return;
  is_write_stalled_ = true;
  report_write_failure("the disk does not respond");
}

void BlockStore::report_write_failure(const std::string& reason) {
  ++statistics_.error_count;
  write_retry_time_ = Clock::now() + kWriteRetryDelay;
  if (std::exchange(has_logged_failure_, true)) return;
  spdlog::warn("cannot write blocks in directory={}: {}; their bins are computed from the input again",
               options_.owner.cache_directory.string(), reason);
}

void BlockStore::wait_for_writes(std::chrono::nanoseconds timeout) {
  const Clock::time_point start_time = Clock::now();
  std::unique_lock lock(mutex_);
  if (is_write_stalled_) return;
  const uint64_t written_bytes = statistics_.written_bytes;
  std::vector<std::future<void>> completions;
  for (Writer& writer : writers_) {
    if (writer.queued_bytes == 0 && queued_removal_bytes_ == 0) continue;
    const auto promise = std::make_shared<std::promise<void>>();
    if (writer.thread.try_submit_task([promise] { promise->set_value(); }))
      completions.push_back(promise->get_future());
  }
  lock.unlock();
  const InputWaitScope wait_scope;
  for (const std::future<void>& completion : completions) completion.wait_until(start_time + timeout);
  lock.lock();
  check_write_progress(Clock::now() - start_time, written_bytes);
}

SharedBuffer BlockStore::read_block(BlockUsage& usage, const BlockKey& key, JobCache& cache) {
  const BlockId id = compute_block_id(key);
  std::unique_lock lock(mutex_);
  const std::optional<BlockLocation> location = find_and_use(usage, id);
  if (!location) return nullptr;
  const auto unwritten = unwritten_blocks_.find(location->entry.checksum);
  BlockRead read{.content = unwritten != unwritten_blocks_.end() ? unwritten->second : nullptr};
  const IoMode mode = choose_io_mode(*location->segment);
  lock.unlock();
  if (!read.content) read = reader_.read_block(*location, mode, cache, usage.can_rebuild_blocks);
  const bool is_valid = read.content && compute_content_checksum(key, *read.content) == location->entry.checksum;
  lock.lock();
  if (is_valid) {
    statistics_.read_bytes += read.content->size();
    first_failure_times_.erase(location->entry.checksum);
    return std::move(read.content);
  }
  if (read.status == BlockRead::Status::kLate) {
    report_read_failure("the disk does not respond");
    return nullptr;
  }
  ++statistics_.error_count;
  if (read.status != BlockRead::Status::kFailed || record_read_failure(location->entry)) erase_location(*location);
  return nullptr;
}

bool BlockStore::record_read_failure(const TableEntry& entry) {
  report_read_failure("a read has failed");
  if (first_failure_times_.size() > index_.get_block_count()) first_failure_times_.clear();  // Of evicted blocks.
  const Clock::time_point now = Clock::now();
  if (now - first_failure_times_.try_emplace(entry.checksum, now).first->second < kMaxReadFailureDuration) return false;
  first_failure_times_.erase(entry.checksum);
  return true;
}

void BlockStore::report_read_failure(std::string_view reason) {
  if (Clock::now() < next_read_warning_time_) return;
  next_read_warning_time_ = Clock::now() + kReadWarningInterval;
  spdlog::warn("cannot read blocks in directory={}: {}; their bins are computed from the input meanwhile",
               options_.owner.cache_directory.string(), reason);
}

void BlockStore::prefetch_block(BlockUsage& usage, const BlockKey& key, JobCache& cache) {
  const BlockId id = compute_block_id(key);
  std::unique_lock lock(mutex_);
  const std::optional<BlockLocation> location = find_and_use(usage, id);
  if (!location || unwritten_blocks_.contains(location->entry.checksum)) return;
  const IoMode mode = choose_io_mode(*location->segment);
  lock.unlock();
  reader_.prefetch_block(*location, mode, cache);
}

std::optional<uint64_t> BlockStore::use_block(BlockUsage& usage, const BlockKey& key) {
  const BlockId id = compute_block_id(key);
  const std::unique_lock lock = lock_adaptively(mutex_);
  const std::optional<BlockLocation> location = find_and_use(usage, id);
  return location ? std::optional<uint64_t>(location->entry.size) : std::nullopt;
}

bool BlockStore::is_block_written(const BlockKey& key) const {
  const std::lock_guard lock(mutex_);
  const std::optional<BlockLocation> location = index_.find_block(compute_block_id(key));
  return location && !unwritten_blocks_.contains(location->entry.checksum);
}

bool BlockStore::is_block_buffered(const BlockKey& key) const {
  const std::lock_guard lock(mutex_);
  const std::optional<BlockLocation> location = index_.find_block(compute_block_id(key));
  return location && choose_io_mode(*location->segment) == IoMode::kBuffered;
}

void BlockStore::erase_block(const BlockKey& key) {
  const std::lock_guard lock(mutex_);
  if (const std::optional<BlockLocation> location = index_.find_block(compute_block_id(key))) erase_location(*location);
}

void BlockStore::erase_location(const BlockLocation& location) {
  if (!index_.erase_block(location)) return;
  if (location.segment->block_count == 0 && location.segment->is_own) return remove_segment(location.segment);
  const uint64_t size_bytes = pad_block_size(location.entry.size);
  const auto erase_content = [this, location, size_bytes] {
    erase_stored_block(location.segment->path, location.entry);
    const std::lock_guard lock(mutex_);
    queued_removal_bytes_ -= size_bytes;
  };
  if (try_submit_change(*location.segment, erase_content)) queued_removal_bytes_ += size_bytes;
}

void BlockStore::announce_stripe(BlockUsage& usage, ByteView stripe) {
  const std::lock_guard lock(mutex_);
  usage.stripes.insert(hash_key_part(stripe));
}

void BlockStore::set_surplus_groups(BlockUsage& usage, const std::vector<uint32_t>& column_groups) {
  const std::lock_guard lock(mutex_);
  usage.surplus.set_groups(column_groups);
}

void BlockStore::mark_exported(BlockUsage& usage, uint32_t column_group) {
  const std::lock_guard lock(mutex_);
  usage.surplus.mark_exported(column_group);
}

void BlockStore::retain_group(BlockUsage& usage, uint32_t column_group) {
  const std::lock_guard lock(mutex_);
  usage.surplus.retain_group(column_group);
}

void BlockStore::remove_segment(const SegmentPointer& segment) {
  if (segment->is_removed) return;
  const uint64_t size_bytes = segment->size_bytes;
  const auto remove_file = [this, segment, size_bytes] {
    ::unlink(segment->path.c_str());
    const std::lock_guard lock(mutex_);
    queued_removal_bytes_ -= size_bytes;
  };
  if (try_submit_change(*segment, remove_file)) {
    queued_removal_bytes_ += size_bytes;
  } else {
    ::unlink(segment->path.c_str());
  }
  auto& open_segments = writers_.at(segment->writer_index).open_segments;
  const auto open = open_segments.find(segment->label.id);
  if (open != open_segments.end() && open->second.segment == segment) open_segments.erase(open);
  index_.remove_segment(segment);
}

uint64_t BlockStore::compute_excess_bytes(uint64_t size_bytes, uint64_t available_bytes) const {
  const uint64_t used_bytes = index_.get_disk_bytes() + cache_.get_disk_tier().get_table().get_used_bytes() +
                              TemporaryFilePool::get_instance().get_charged_bytes();
  return std::max({subtract_or_zero(used_bytes + size_bytes, options_.disk_bytes),
                   subtract_or_zero(queued_write_bytes_ + size_bytes, available_bytes + queued_removal_bytes_)});
}

void BlockStore::evict_idle_files(uint64_t size_bytes) {
  TemporaryFilePool& pool = TemporaryFilePool::get_instance();
  const uint64_t other_bytes =
      index_.get_disk_bytes() + cache_.get_disk_tier().get_table().get_used_bytes() + size_bytes;
  if (pool.get_charged_bytes() > subtract_or_zero(options_.disk_bytes, other_bytes)) pool.evict_files(other_bytes);
}

bool BlockStore::make_room(BlockUsage* usage, uint64_t size_bytes) {
  const fs::path& directory = options_.owner.cache_directory;
  uint64_t available_bytes = measure_available_bytes(directory);
  if (const uint64_t excess_bytes = compute_excess_bytes(size_bytes, available_bytes)) {
    cache_.get_disk_tier().get_table().evict_finished_entries(excess_bytes);
    evict_idle_files(size_bytes);
    available_bytes = measure_available_bytes(directory);
  }
  while (compute_excess_bytes(size_bytes, available_bytes) != 0 || is_index_full()) {
    if (usage != nullptr && evict_block(index_.select_surplus_block(*usage))) continue;
    if (!evict_segment(usage) && !evict_block(index_.select_stale_block())) return false;
  }
  return true;
}

bool BlockStore::is_index_full() const {
  return index_.estimate_memory_bytes() >= std::max(options_.memory_bytes / kMemoryDivisor, kMebibyte);
}

// A segment mixes column groups, so its blocks are erased singly.
bool BlockStore::evict_block(const std::optional<BlockLocation>& victim) {
  if (!victim) return false;
  statistics_.evicted_bytes += victim->entry.size;
  erase_location(*victim);
  return true;
}

bool BlockStore::evict_segment(BlockUsage* usage) {
  const SegmentPointer victim = index_.select_victim(usage);
  if (!victim) return false;
  statistics_.evicted_bytes += victim->size_bytes;
  remove_segment(victim);
  return true;
}

bool BlockStore::can_insert_block(BlockUsage& usage, uint64_t size_bytes, bool evicts_expendable_blocks) {
  const uint64_t available_bytes = measure_available_bytes(options_.owner.cache_directory);
  const std::lock_guard lock(mutex_);
  if (!accepts_block(size_bytes)) return false;
  evict_idle_files(get_charged_size(size_bytes) + kSegmentOverheadBytes);
  const uint64_t excess_bytes =
      compute_excess_bytes(get_charged_size(size_bytes) + kSegmentOverheadBytes, available_bytes);
  return (!is_index_full() && excess_bytes <= cache_.get_disk_tier().get_table().sum_finished_bytes()) ||
         index_.select_surplus_block(usage) || index_.select_victim(&usage) != nullptr || index_.select_stale_block() ||
         (evicts_expendable_blocks && index_.select_expendable_block());
}

uint64_t BlockStore::get_used_bytes() const {
  const std::lock_guard lock(mutex_);
  return index_.get_disk_bytes() + TemporaryFilePool::get_instance().get_charged_bytes();
}

uint64_t BlockStore::sum_cached_bytes() const {
  const std::lock_guard lock(mutex_);
  return index_.get_disk_bytes() + cache_.get_disk_tier().get_table().get_used_bytes();
}

// Without its decoded file, each read would decode the input again. So even the data of running jobs yields.
void BlockStore::evict_excess() {
  EntryTable& spilled_entries = cache_.get_disk_tier().get_table();
  std::unique_lock lock(mutex_);
  const auto get_excess_bytes = [this] { return compute_excess_bytes(0, /*available_bytes=*/queued_write_bytes_); };
  if (get_excess_bytes() == 0) return;
  spilled_entries.evict_finished_entries(get_excess_bytes());
  while (get_excess_bytes() != 0 && evict_segment(nullptr)) {
  }
  for (const SegmentPointer& segment : std::vector(index_.get_segments().begin(), index_.get_segments().end())) {
    if (get_excess_bytes() == 0) break;
    if (!segment->is_own) continue;
    statistics_.evicted_bytes += segment->size_bytes;
    remove_segment(segment);
  }
  if (get_excess_bytes() != 0) spilled_entries.evict_running_entries(get_excess_bytes());
  lock.unlock();
  wait_for_writes(kStopTimeout);
}

uint64_t BlockStore::sum_evictable_bytes(uint64_t max_bytes) const {
  const std::lock_guard lock(mutex_);
  return index_.sum_evictable_bytes(max_bytes) + TemporaryFilePool::get_instance().sum_evictable_bytes();
}

void BlockStore::evict_bytes(uint64_t size_bytes) {
  std::unique_lock lock(mutex_);
  const TemporaryFilePool& pool = TemporaryFilePool::get_instance();
  const uint64_t file_bytes = pool.get_charged_bytes();
  evict_idle_files(size_bytes);
  const uint64_t released_bytes = subtract_or_zero(file_bytes, pool.get_charged_bytes());
  const uint64_t max_bytes = subtract_or_zero(index_.get_disk_bytes() + released_bytes, size_bytes);
  while (index_.get_disk_bytes() > max_bytes && evict_segment(nullptr)) {
  }
  lock.unlock();
  wait_for_writes(kStopTimeout);
}

ColumnGroupSet BlockStore::get_column_groups(ByteView stripe, ByteView group_sizes) const {
  const uint64_t stripe_hash = hash_key_part(stripe);
  const std::lock_guard lock(mutex_);
  const auto cached = cached_column_groups_.find(stripe_hash);
  ColumnGroupSet groups = cached != cached_column_groups_.end() ? cached->second : ColumnGroupSet();
  const std::vector<uint32_t> counts = index_.count_column_groups(stripe_hash);
  for (size_t group = 0; group < counts.size(); ++group) {
    const uint8_t size = group < group_sizes.size() ? group_sizes[group] : 0;
    if (counts[group] != 0) groups[group] = 2 * counts[group] >= size;
  }
  return groups;
}

std::vector<StripePart> BlockStore::list_complete_groups(ByteView stripe, ByteView group_sizes,
                                                         const ColumnTagSet& tags) const {
  const std::lock_guard lock(mutex_);
  return index_.list_complete_groups(hash_key_part(stripe), group_sizes, tags);
}

bool BlockStore::has_column_groups() const {
  const std::lock_guard lock(mutex_);
  return !cached_column_groups_.empty() || !index_.get_segments().empty();
}

void BlockStore::record_cached_block(const BlockKey& key) {
  constexpr uint64_t kMinCachedStripeBytes = uint64_t{64} << 10;
  if (key.column_group == kNoColumnGroup) return;
  const std::lock_guard lock(mutex_);
  if (cached_column_groups_.size() > options_.memory_bytes / kMinCachedStripeBytes) cached_column_groups_.clear();
  ColumnGroupSet& groups = cached_column_groups_[hash_key_part(key.stripe)];
  groups.set(key.column_group % groups.size());
}

uint64_t BlockStore::measure_capacity_bytes() const {
  return std::min(options_.disk_bytes, get_used_bytes() + measure_available_bytes(options_.owner.cache_directory));
}

std::vector<InputSummary> BlockStore::list_inputs() const {
  const std::lock_guard lock(mutex_);
  return index_.list_inputs();
}

std::vector<InputSummary> BlockStore::drop_inputs(std::optional<uint64_t> input_id) {
  std::unique_lock lock(mutex_);
  std::vector<InputSummary> inputs = index_.list_inputs();
  std::erase_if(inputs, [&](const InputSummary& input) { return input_id && input.label.id != input_id; });
  for (const SegmentPointer& segment : std::vector(index_.get_segments().begin(), index_.get_segments().end())) {
    if (!input_id || segment->label.id == input_id) remove_segment(segment);
  }
  cached_column_groups_.clear();
  lock.unlock();
  if (!input_id || !inputs.empty()) JobCache(cache_).erase_entries_with_prefix({std::string(kBlockCachePrefix)});
  wait_for_writes(kDropTimeout);
  return inputs;
}

BlockStoreStatistics BlockStore::get_statistics() const {
  const std::lock_guard lock(mutex_);
  BlockStoreStatistics statistics = statistics_;
  statistics.block_count = index_.get_block_count();
  statistics.disk_bytes = index_.get_disk_bytes();
  return statistics;
}

}  // namespace exactsplit
