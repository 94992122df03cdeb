#include "blocks/block_archive.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "blocks/segment_format.h"
#include "common/file.h"
#include "common/hash.h"
#include "input/io/read_statistics.h"
#include "input/paths/confined_directory.h"
#include "store/object_format.h"

namespace exactsplit {
namespace {

constexpr ByteView kObjectFormat = "blocks 2\n";
constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::chrono::seconds kArchivePrefetchLifetime{5};
constexpr int kMaxFailureCount = 3;
// Of the cache, for each prefetched group of about 3 MiB.
constexpr uint64_t kCacheBytesPerPrefetch = 96 * kMebibyte;
constexpr uint64_t kMaxPrefetchCount = 32;
constexpr uint64_t kMaxObjectBytesPerRow = 16;  // Of 8 columns.
constexpr uint64_t kCopyCount = 2;              // With and without the store's envelope.

std::string get_stripe_prefix(const BlockKey& key) { return fmt::format("{:016x}/", hash_key_part(key.stripe)); }

std::string get_group_prefix(const BlockKey& key) {
  return fmt::format("{}rows{}-{}-group{}-", get_stripe_prefix(key), key.coverage.first_row, key.coverage.end_row,
                     key.column_group);
}

std::string get_object_name(std::span<const BlockKey> keys) {
  uint64_t checksum = 0;
  for (const BlockKey& key : keys) checksum += hash_key_part(key.column);
  return fmt::format("{}{:016x}", get_group_prefix(keys.front()), checksum);
}

// Writes the file that Store::overwrite would.
void write_confined_object(const PathScope& scope, const std::filesystem::path& path, ByteView object) {
  const ConfinedDirectory directory(scope, path.parent_path(), ConfinedDirectory::Creation::kIfAbsent);
  if (const int error_number = directory.get_error_number()) {
    throw_unavailable("cannot create directory {:?}: {}", path.parent_path().string(),
                      std::generic_category().message(error_number));
  }
  try {
    replace_file(directory.get_path() / path.filename(), encode_object(object), {.is_durable = false});
  } catch (const Error& error) {
    throw directory.translate_error(error);
  }
}

bool is_ready(const auto& future, std::chrono::seconds timeout = {}) {
  const InputWaitScope wait_scope;
  return future.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

Bytes encode_block_object(std::span<const ArchivedBlock> blocks) {
  ByteWriter writer;
  writer.write_raw(kObjectFormat);
  for (const ArchivedBlock& block : blocks) {
    writer.write_string(block.key.stripe);
    writer.write_string(block.key.column);
    writer.write_fixed(block.key.column_group);
    writer.write_fixed(block.key.coverage.first_row);
    writer.write_fixed(block.key.coverage.end_row);
    writer.write_fixed(block.key.coverage.column_tag);
    writer.write_string(block.content);
  }
  return writer.take_bytes();
}

std::vector<ArchivedBlock> decode_block_object(ByteView bytes) {
  if (!bytes.starts_with(kObjectFormat))
    throw_internal("cannot decode blocks: expected the format {:?}", kObjectFormat);
  std::vector<ArchivedBlock> blocks;
  for (ByteReader reader(bytes.substr(kObjectFormat.size())); !reader.is_at_end();) {
    BlockKey key;
    key.stripe = reader.read_string();
    key.column = reader.read_string();
    key.column_group = reader.read_fixed<uint32_t>();
    key.coverage = {reader.read_fixed<uint32_t>(), reader.read_fixed<uint32_t>(), reader.read_fixed<uint16_t>()};
    const ByteView content = reader.read_string();
    blocks.push_back({std::move(key), content});
  }
  return blocks;
}

struct BlockArchive::Remote {
  [[nodiscard]] bool is_usable() const { return failure_count < kMaxFailureCount; }

  void report_failure(std::string_view reason, int count) {
    failure_count += count;
    if (has_logged_failure.exchange(true)) return;
    spdlog::warn("cannot read prepared data at {}: {}; its bins are computed from the input", uri, reason);
  }

  void list_stripe(const std::string& prefix) {
    try {
      const std::vector<StoreEntry> entries = store->probe_prefix(prefix);
      const std::lock_guard lock(mutex);
      for (const StoreEntry& entry : entries) names.insert(entry.key);
      ++(entries.empty() ? absent_stripe_count : present_stripe_count);
    } catch (const std::exception& error) {
      report_failure(error.what(), 1);
    }
  }

  std::vector<std::string> find_names(const std::string& prefix) {
    const std::lock_guard lock(mutex);
    std::vector<std::string> found;
    for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix); ++name)
      found.push_back(*name);
    return found;
  }

  std::optional<NamedObject> download_object(const std::string& prefix, const std::string& previous_name) {
    for (const std::string& name : find_names(prefix)) {
      if (name <= previous_name) continue;
      try {
        if (std::optional<Bytes> object = store->get_without_barrier(name)) {
          decode_block_object(*object);
          return NamedObject{name, std::move(*object)};
        }
      } catch (const std::exception& error) {
        report_failure(error.what(), convert_to_error(error).get_kind() == ErrorKind::kUnavailable ? 1 : 0);
      }
      const std::lock_guard lock(mutex);
      names.erase(name);
    }
    return std::nullopt;
  }

  const std::string uri;
  const std::unique_ptr<Store> store = open_store(uri);
  std::mutex mutex;
  std::set<std::string> names;
  std::atomic<uint64_t> present_stripe_count = 0;
  std::atomic<uint64_t> absent_stripe_count = 0;
  std::atomic<int> failure_count = 0;
  std::atomic<bool> has_logged_failure = false;
};

BlockArchive::BlockArchive(const std::string& uri, JobCache& cache) : cache_(cache), remote_(new Remote{uri}) {}

std::shared_future<void> BlockArchive::start_listing(const std::string& stripe_prefix) {
  std::shared_future<void>& listing = listings_[stripe_prefix];
  if (listing.valid()) return listing;
  const auto task = std::make_shared<std::packaged_task<void()>>(
      [remote = remote_, stripe_prefix] { remote->list_stripe(stripe_prefix); });
  listing = task->get_future();
  cache_.run_in_background([task] { (*task)(); });
  return listing;
}

std::optional<Reservation> BlockArchive::try_reserve_object(const BlockKey& key) {
  const uint64_t row_count = key.coverage.end_row - key.coverage.first_row;
  return cache_.try_reserve(row_count * (key.column_group == kNoColumnGroup ? 1 : kMaxObjectBytesPerRow) * kCopyCount);
}

// Background tasks start in order, so the listing never waits for a thread behind the download.
BlockArchive::Download BlockArchive::start_download(const BlockKey& key, std::optional<Reservation> reservation,
                                                    const std::string& previous_name) {
  const std::string prefix = get_group_prefix(key);
  const auto task = std::make_shared<std::packaged_task<std::optional<NamedObject>()>>(
      [remote = remote_, prefix, previous_name, listing = start_listing(get_stripe_prefix(key))] {
        return is_ready(listing, kRequestTimeout) ? remote->download_object(prefix, previous_name) : std::nullopt;
      });
  Download download{prefix, Clock::now(), task->get_future(), std::move(reservation)};
  cache_.run_in_background([task] { (*task)(); });
  return download;
}

bool BlockArchive::may_contain_block(const BlockKey& key) {
  const std::string prefix = get_group_prefix(key);
  const std::lock_guard lock(mutex_);
  if (!remote_->is_usable() || imported_prefixes_.contains(prefix)) return false;
  if (is_ready(start_listing(get_stripe_prefix(key)))) return !remote_->find_names(prefix).empty();
  return remote_->present_stripe_count >= remote_->absent_stripe_count;
}

void BlockArchive::prefetch_group(const BlockKey& key) {
  if (!may_contain_block(key)) return;
  const std::string prefix = get_group_prefix(key);
  const std::lock_guard lock(mutex_);
  if (imports_.contains(prefix) || std::ranges::count(prefetches_, prefix, &Download::prefix) != 0) return;
  if (prefetches_.size() >=
      std::clamp<uint64_t>(cache_.get_capacity_bytes() / kCacheBytesPerPrefetch, 1, kMaxPrefetchCount)) {
    if (Clock::now() < prefetches_.front().start_time + kArchivePrefetchLifetime) return;
    prefetches_.pop_front();
  }
  if (std::optional<Reservation> reservation = try_reserve_object(key))
    prefetches_.push_back(start_download(key, std::move(reservation)));
}

void BlockArchive::import_group(const BlockKey& key, const Importer& import_block) {
  const std::string prefix = get_group_prefix(key);
  std::unique_lock lock(mutex_);
  if (!remote_->is_usable()) return;
  if (is_ready(start_listing(get_stripe_prefix(key))) && remote_->find_names(prefix).empty()) {
    prefetches_.remove_if([&](const Download& download) { return download.prefix == prefix; });
    return;
  }
  std::once_flag& import = imports_[prefix];
  lock.unlock();
  std::call_once(import, [&] {
    lock.lock();
    const auto prefetch = std::ranges::find(prefetches_, prefix, &Download::prefix);
    std::optional<Download> download =
        prefetch != prefetches_.end() ? *prefetch : start_download(key, try_reserve_object(key));
    if (prefetch != prefetches_.end()) prefetches_.erase(prefetch);
    lock.unlock();
    try {
      while (download) {
        if (!is_ready(download->object, kRequestTimeout))
          throw_unavailable("no response within {} s", kRequestTimeout.count());
        const std::optional<NamedObject>& object = download->object.get();
        if (!object) break;
        std::ranges::for_each(decode_block_object(object->content), import_block);
        const std::string name = object->name;
        download.reset();
        const std::vector<std::string> names = remote_->find_names(prefix);
        const std::lock_guard download_lock(mutex_);
        if (!names.empty() && names.back() > name) download = start_download(key, try_reserve_object(key), name);
      }
    } catch (const std::exception& error) {
      remote_->report_failure(error.what(), 1);
    }
    lock.lock();
    imported_prefixes_.insert(prefix);
  });
}

bool BlockArchive::contains_object(std::span<const BlockKey> keys) {
  std::unique_lock lock(mutex_);
  const std::shared_future<void> listing = start_listing(get_stripe_prefix(keys.front()));
  lock.unlock();
  return is_ready(listing, kRequestTimeout) && !remote_->find_names(get_object_name(keys)).empty();
}

std::function<void()> BlockArchive::create_upload(std::span<const ArchivedBlock> blocks,
                                                  std::shared_ptr<const PathScope> scope) {
  std::vector<BlockKey> keys;
  for (const ArchivedBlock& block : blocks) keys.push_back(block.key);
  return [remote = remote_, name = get_object_name(keys), scope = std::move(scope),
          object = std::make_shared<const Bytes>(encode_block_object(blocks))] {
    if (scope && parse_store_directory(remote->uri)) {
      write_confined_object(*scope, std::filesystem::path(remote->uri) / name, *object);
    } else {
      remote->store->overwrite(name, *object);
    }
    const std::lock_guard names_lock(remote->mutex);
    remote->names.insert(name);
  };
}

}  // namespace exactsplit
