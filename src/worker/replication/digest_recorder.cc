#include "worker/replication/digest_recorder.h"

#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/io/sequential_read.h"
#include "store/store.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;
using Digests = std::map<std::string, std::string>;

// An inventory waits for the digests of a holder with at most this many new bytes.
constexpr uint64_t kMaxAwaitedBytes = uint64_t{64} << 20;
constexpr size_t kMaxObjectEntryCount = 1024;
constexpr std::chrono::seconds kStoreInterval{10};
constexpr std::chrono::seconds kListingInterval{1};
constexpr uint64_t kCacheBytesPerEntry = 256;
constexpr int kLowestPriority = 19;

std::string format_entry_name(const std::string& uri, const std::string& version) {
  return compute_sha256(uri + '\n' + version);
}

// Groups the files by their holder and by the 24 days of their ctime, so that a lookup reads few objects.
std::string format_key_prefix(const std::string& version) {
  constexpr std::string_view kTimePrefix = "ctime=";
  const size_t time_offset = version.find(kTimePrefix);
  const uint64_t seconds = time_offset == std::string::npos
                               ? 0
                               : std::strtoull(version.c_str() + time_offset + kTimePrefix.size(), nullptr, 10);
  const std::string holder = version.substr(remove_holder_suffix(version).size());
  return fmt::format("file_digests/{:016x}/{}/", compute_checksum(holder), seconds >> 21);
}

// A corrupt object counts as empty.
Digests load_digests(Store& store, const std::string& key) {
  try {
    return nlohmann::json::parse(store.get_without_barrier(key).value_or("{}"));
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    return {};
  }
}

// Shares no lock with a job, which would otherwise wait for a thread of the lowest priority.
std::optional<std::string> try_hash_copy(const PinnedVersion& file, const InputStorage& storage,
                                         const std::stop_token& stop_token) {
  try {
    const FileStatus status = fetch_file_status(file.uri, storage);
    if (!file.version.starts_with(status.version + ',')) return std::nullopt;
    const std::unique_ptr<FileReader> reader = open_file(file.uri, status, storage);
    ContentHasher hasher;
    reader->run_with_version_check([&] {
      read_sequentially(*reader, [&](ByteView part) {
        if (stop_token.stop_requested()) throw_unavailable("the worker is stopping");
        hasher.append_bytes(part);
      });
    });
    return hasher.finish_digest();
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

DigestRecorder::DigestRecorder(Store& store, InputStorage storage, uint64_t cache_bytes)
    : store_(store), storage_(std::move(storage)), cache_bytes_(cache_bytes) {
  set_recorded_digest_finder(std::bind_front(&DigestRecorder::find_digest, this));
}

DigestRecorder::~DigestRecorder() { set_recorded_digest_finder(nullptr); }

std::optional<std::string> DigestRecorder::find_digest(const std::string& uri, const std::string& version) {
  const std::string name = format_entry_name(uri, version);
  const std::string prefix = format_key_prefix(version);
  std::unique_lock lock(cache_mutex_);
  if (const auto entry = digests_.find(name); entry != digests_.end()) return entry->second;
  const auto listing = listing_times_.find(prefix);
  if (listing != listing_times_.end() && Clock::now() < listing->second + kListingInterval) return std::nullopt;
  if (digests_.size() * kCacheBytesPerEntry > cache_bytes_) clear_cache();
  lock.unlock();
  const std::vector<StoreEntry> objects = store_.list(prefix);
  lock.lock();
  for (const StoreEntry& object : objects) {
    if (loaded_keys_.contains(object.key)) continue;
    lock.unlock();
    Digests digests = load_digests(store_, object.key);
    lock.lock();
    digests_.merge(digests);
    loaded_keys_.insert(object.key);
  }
  listing_times_[prefix] = Clock::now();
  const auto entry = digests_.find(name);
  return entry == digests_.end() ? std::nullopt : std::optional(entry->second);
}

void DigestRecorder::clear_cache() {
  digests_.clear();
  loaded_keys_.clear();
  listing_times_.clear();
}

void DigestRecorder::validate_cache(const std::vector<PinnedVersion>& files) {
  std::set<std::string> prefixes;
  for (const PinnedVersion& file : files) prefixes.insert(format_key_prefix(file.version));
  std::vector<std::string> keys;
  std::unique_lock lock(cache_mutex_);
  std::ranges::copy_if(loaded_keys_, std::back_inserter(keys),
                       [&](const std::string& key) { return prefixes.contains(key.substr(0, key.rfind('/') + 1)); });
  lock.unlock();
  std::set<std::string> stored_keys;
  for (const std::string& prefix : keys.empty() ? std::set<std::string>() : prefixes) {
    for (StoreEntry& object : store_.list(prefix)) stored_keys.insert(std::move(object.key));
  }
  if (std::ranges::includes(stored_keys, keys)) return;
  lock.lock();
  clear_cache();
}

void DigestRecorder::record_digests(const std::vector<PinnedVersion>& files, const std::stop_token& stop_token) {
  std::map<std::string, Digests> digests_by_prefix;
  Clock::time_point store_time = Clock::now();
  const auto store_digests = [&] {
    for (auto& [prefix, digests] : std::exchange(digests_by_prefix, {})) {
      const Bytes bytes = nlohmann::json(digests).dump();
      const std::string key = prefix + compute_sha256(bytes);
      store_.put_if_absent(key, bytes);
      const std::scoped_lock lock(cache_mutex_);
      loaded_keys_.insert(key);
      digests_.merge(digests);
    }
    store_time = Clock::now();
  };
  for (const PinnedVersion& file : files) {
    if (stop_token.stop_requested()) break;
    if (find_digest(file.uri, file.version)) continue;
    const std::optional<std::string> digest = try_hash_copy(file, storage_, stop_token);
    if (!digest) continue;
    Digests& digests = digests_by_prefix[format_key_prefix(file.version)];
    digests[format_entry_name(file.uri, file.version)] = *digest;
    if (digests.size() >= kMaxObjectEntryCount || Clock::now() > store_time + kStoreInterval) store_digests();
  }
  store_digests();
}

void DigestRecorder::enqueue_files(const std::vector<PinnedVersion>& files) {
  const std::scoped_lock lock(queue_mutex_);
  for (const PinnedVersion& file : files) queued_files_[file.uri] = file;
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&DigestRecorder::process_queue, this));
  queue_condition_.notify_one();
}

void DigestRecorder::process_queue(const std::stop_token& stop_token) {
  ::setpriority(PRIO_PROCESS, 0, kLowestPriority);  // On Linux, of this thread alone.
  std::unique_lock lock(queue_mutex_);
  while (!stop_token.stop_requested() &&
         queue_condition_.wait(lock, stop_token, [&] { return !queued_files_.empty(); })) {
    std::vector<PinnedVersion> files;
    for (auto& [uri, file] : std::exchange(queued_files_, {})) files.push_back(std::move(file));
    lock.unlock();
    try {
      record_digests(files, stop_token);
      if (!stop_token.stop_requested())
        log_info({}, "recorded the digests of local:// files: file_count={}", files.size());
      lock.lock();
    } catch (const std::exception& exception) {
      log_warning({}, "cannot record the digests of local:// files, and will retry: {}", exception.what());
      lock.lock();
      for (const PinnedVersion& file : files) queued_files_.try_emplace(file.uri, file);
      queue_condition_.wait_for(lock, stop_token, kStoreInterval, [] { return false; });
    }
  }
}

void DigestRecorder::add_routes(HttpServer& server, const FileListMemoryFactory& create_memory,
                                std::chrono::milliseconds stall_timeout) {
  add_request_route<RecordDigestsRequest>(
      server, create_memory,
      [this](const RecordDigestsRequest& request, FileListMemory& /*memory*/) {
        std::vector<PinnedVersion> files = request.files;
        validate_cache(files);
        std::erase_if(files,
                      [&](const PinnedVersion& file) { return find_digest(file.uri, file.version).has_value(); });
        const uint64_t size_bytes = std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus(),
                                                          std::mem_fn(&PinnedVersion::size_bytes));
        if (size_bytes <= kMaxAwaitedBytes) {
          record_digests(files, {});
        } else {
          enqueue_files(files);
        }
        return nullptr;
      },
      [stall_timeout](const RecordDigestsRequest& /*request*/) { return find_blocked_local_error(stall_timeout); });
}

}  // namespace exactsplit
