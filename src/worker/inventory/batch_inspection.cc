#include "worker/inventory/batch_inspection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <span>

#include "common/io_task_runner.h"
#include "common/reading_scope.h"
#include "input/inventory/csv_limits.h"
#include "input/inventory/inspection_reservation.h"
#include "input/parquet/footer_batch.h"
#include "input/paths/file_uri.h"
#include "store/s3_client.h"
#include "worker/inventory/footer_recorder.h"
#include "worker/inventory/inspection_requests.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

// An inspection that is less than half done after this delay is shared. So cached and small files involve no peer.
constexpr milliseconds kSharingDelay{150};
constexpr milliseconds kMaxListingAge{5000};
constexpr size_t kMaxRequestCount = 32;
constexpr size_t kMaxPeerCount = 128;
constexpr size_t kMaxBatchSize = 1024;

uint64_t estimate_max_inspection_bytes(const std::vector<std::string>& uris, const ListedStatuses& statuses) {
  uint64_t size_bytes = 0;
  for (const std::string& uri : uris) {
    const auto status = statuses.find(uri);
    size_bytes = std::max(
        size_bytes, estimate_inspection_bytes(uri, status != statuses.end() ? status->second.size_bytes : UINT64_MAX));
  }
  return size_bytes;
}

bool are_s3_objects(const std::vector<std::string>& uris) {
  return std::ranges::all_of(uris, [](const std::string& uri) { return uri.starts_with(kS3Scheme); });
}

// Only its content shows that an object such as Hive's 000000_0 is Parquet. If the first of `uris` is one, this fills
// the claimed `files`, with threads that reserve no memory for a CSV block. It stops at CSV, which it omits.
void inspect_parquet_without_suffix(const InputStorage& storage, const std::vector<std::string>& uris,
                                    const CsvOptions& csv_options, TaskRunner& task_runner, size_t thread_count,
                                    const std::function<size_t()>& claim_index, std::vector<InputFile>& files) {
  if (uris.size() < 2 || !are_s3_objects(uris) || std::filesystem::path(uris.front()).has_extension()) return;
  const auto try_inspect_object = [&](size_t index) {
    std::optional<InputFile> file;
    // This loop throws once the job has ended.
    task_runner.run_parallel(1, [&](size_t) { file = try_inspect_parquet_object(storage, uris[index], csv_options); });
    return file;
  };
  const std::optional<InputFile> first_file = try_inspect_object(0);
  if (!first_file || first_file->csv) return;
  std::atomic<bool> has_csv = false;
  IoTaskRunner(thread_count).run_parallel(uris.size(), [&](size_t) {
    const size_t index = has_csv ? uris.size() : claim_index();
    if (index >= uris.size()) return;
    if (std::optional<InputFile> file = try_inspect_object(index)) {
      files[index] = std::move(*file);
    } else {
      has_csv = true;
    }
  });
}

// Throws kRefused if one of `uris` has a crashing version.
void check_crashing_versions(const std::vector<std::string>& uris, const InputStorage& storage) {
  std::vector<std::string> refused_uris;
  for (const std::string& uri : uris) {
    if (has_crashing_version(uri, storage)) refused_uris.push_back(uri);
  }
  if (!refused_uris.empty()) throw_refused("{}", describe_crashing_files(refused_uris));
}

// A queue of files from which this worker's threads and the peers take work.
struct SharedInspection {
  // Returns the next `min_count` files, and the rest of their batch of footers.
  Range claim_files(size_t min_count) {
    for (size_t begin = next_index;;) {
      const size_t end = recorder.round_up_to_batch(std::min(uris.size(), begin + min_count));
      if (next_index.compare_exchange_weak(begin, end)) return {begin, end};
    }
  }

  // Returns the index of this worker's next file, or the file count.
  size_t claim_own_index() {
    const std::scoped_lock lock(own_mutex);
    if (own_indices.empty()) own_indices = claim_files(1);
    return own_indices.empty() ? uris.size() : own_indices.begin++;
  }

  const InputStorage& storage;
  const InspectionPool& pool;
  const nlohmann::json& job_document;
  const std::vector<std::string>& uris;
  const ListedStatuses& statuses;
  std::vector<InputFile> files = std::vector<InputFile>(uris.size());  // An empty `uri` marks a missing result.
  // Batches would divide large CSV files unevenly.
  const bool stores_footers = uris.size() >= kMinBatchedFileCount && estimate_max_inspection_bytes(uris, {}) == 0;
  FooterRecorder recorder{storage, uris, files, stores_footers};
  std::atomic<size_t> next_index = 0;
  std::mutex own_mutex;
  Range own_indices;
  InspectionDeadline peer_deadline = steady_clock::time_point::max();
};

InspectFilesRequest create_batch_request(const nlohmann::json& job_document, std::span<const std::string> uris,
                                         const ListedStatuses& statuses) {
  InspectFilesRequest request{.job = job_document, .uris = {uris.begin(), uris.end()}};
  if (!is_plain_path(uris.front())) return request;
  for (const std::string& uri : uris) request.versions.push_back(statuses.at(uri).version);
  return request;
}

void delegate_batches(SharedInspection& inspection, const WorkerIdentity& peer, size_t batch_size,
                      size_t worker_count) {
  const std::span<const std::string> uris = inspection.uris;
  try {
    for (Range indices = inspection.claim_files(batch_size); !indices.empty();
         indices = inspection.claim_files(batch_size)) {
      const auto batch = uris.subspan(indices.begin, indices.size());
      InspectFilesRequest request = create_batch_request(inspection.job_document, batch, inspection.statuses);
      request.is_optional = true;
      request.stores_footers = inspection.stores_footers;
      request.worker_count = worker_count;
      std::vector<InputFile> files =
          inspection.pool.send_request(peer, InspectionPool::encode_request(request), &inspection.peer_deadline).files;
      if (!std::ranges::equal(files, batch, {}, &InputFile::uri)) throw_unavailable("it lacks some of the files");
      std::ranges::move(files, inspection.files.begin() + static_cast<ptrdiff_t>(indices.begin));
      log_debug({}, "worker={} inspected file_count={}", peer.api_address, batch.size());
    }
  } catch (const std::exception& error) {
    log_info({}, "cannot inspect files on worker={}, inspecting them here: {}", peer.api_address, error.what());
  }
}

void share_inspection(SharedInspection& inspection) {
  std::vector<WorkerIdentity> peers = inspection.pool.list_peers(kMaxListingAge);
  peers.resize(std::min(peers.size(), kMaxPeerCount));
  const size_t batch_size = std::clamp<size_t>(inspection.uris.size() / (4 * peers.size() + 4), 1, kMaxBatchSize);
  const std::shared_ptr<S3Client>& s3_client = inspection.storage.s3_client;
  const auto rate_share = s3_client ? s3_client->divide_request_rate(peers.size() + 1) : nullptr;
  IoTaskRunner(peers.size()).run_parallel(peers.size(), [&](size_t index) {
    delegate_batches(inspection, peers[index], batch_size, peers.size() + 1);
  });
}

}  // namespace

bool has_crashing_version(const std::string& uri, const InputStorage& storage) {
  const ReadingScope* scope = ReadingScope::get_current();
  if (scope == nullptr || scope->get_crashing_versions() == nullptr) return false;
  return std::ranges::any_of(*scope->get_crashing_versions(), [&](const auto& entry) {
    return entry.first == uri && is_same_version(fetch_file_status(uri, storage).version, entry.second);
  });
}

std::string describe_crashing_files(const std::vector<std::string>& uris) {
  return fmt::format(
      "cannot read the files {}: workers crashed while reading them in the last {} minutes; rewrite or remove the "
      "files",
      uris, kRequestCrashRetention.count());
}

bool has_listed_version(const InputStorage& storage, const std::string& uri, const std::string& version) {
  try {
    return is_same_version(fetch_file_status(uri, storage).version, version);
  } catch (const Error&) {
    return false;
  }
}

std::vector<InputFile> inspect_batch(const std::vector<std::string>& uris, const ListedStatuses& statuses,
                                     const CsvOptions& csv_options, const InputStorage& storage, LocalPin pin,
                                     bool stores_footers) {
  check_crashing_versions(uris, storage);
  std::vector<InputFile> files(uris.size());
  constexpr size_t kThreadCount = IoTaskRunner::kDefaultThreadCount;
  IoTaskRunner file_runner(kThreadCount, estimate_max_inspection_bytes(uris, statuses), are_s3_objects(uris));
  IoTaskRunner block_runner(kThreadCount, kMaxCsvTaskBytes, are_s3_objects(uris));
  FooterRecorder recorder(storage, uris, files, stores_footers);
  std::atomic<size_t> next_index = 0;
  inspect_parquet_without_suffix(
      storage, uris, csv_options, block_runner, kThreadCount, [&] { return next_index++; }, files);
  file_runner.run_parallel(uris.size(), [&](size_t index) {
    if (!files[index].uri.empty()) return;
    const std::string& uri = uris[index];
    const auto scope = continue_reading_scope(ReadingScope::get_current(), uri);
    const auto status = statuses.find(uri);
    files[index] = status != statuses.end()
                       ? inspect_listed_file(storage, uri, status->second, csv_options, block_runner)
                       : inspect_file(uri, csv_options, storage, block_runner, pin);
    recorder.record_file(index);
  });
  return files;
}

std::vector<InputFile> inspect_with_peers(const InputStorage& storage, const InspectionPool& pool,
                                          const nlohmann::json& job_document, const CsvOptions& csv_options,
                                          const std::vector<std::string>& uris, const ListedStatuses& statuses,
                                          TaskRunner& task_runner) {
  check_crashing_versions(uris, storage);
  SharedInspection inspection{storage, pool, job_document, uris, statuses};
  const size_t file_count = uris.size();
  // S3 needs more requests in flight than there are cores. A CSV block needs megabytes, unlike most footers.
  const bool is_remote = file_count > 0 && uris.back().starts_with(kS3Scheme);
  const size_t request_count = is_remote && uris.back().ends_with(".parquet")
                                   ? kMaxRequestCount
                                   : std::min(8 * task_runner.get_thread_count(), kMaxRequestCount);
  // Only the engine's threads have scratch memory for a CSV block.
  const bool uses_io_threads = is_remote || dynamic_cast<IoTaskRunner*>(&task_runner) != nullptr;
  const size_t thread_count = task_runner.get_thread_count();
  IoTaskRunner io_file_runner(is_remote ? request_count : thread_count, estimate_max_inspection_bytes(uris, statuses),
                              are_s3_objects(uris));
  IoTaskRunner io_block_runner(
      is_remote ? request_count / std::clamp<size_t>(file_count, 1, request_count) : thread_count, kMaxCsvTaskBytes,
      are_s3_objects(uris));
  TaskRunner& file_runner = uses_io_threads ? io_file_runner : task_runner;
  TaskRunner& block_runner = uses_io_threads ? io_block_runner : task_runner;
  const auto inspect_missing_file = [&](size_t index) {
    if (index >= file_count || !inspection.files[index].uri.empty()) return;
    // This loop throws once the job has ended.
    task_runner.run_parallel(1, [&](size_t) {
      const std::string& uri = uris[index];
      const auto scope = continue_reading_scope(ReadingScope::get_current(), uri);
      const auto status = statuses.find(uri);
      inspection.files[index] = status != statuses.end()
                                    ? inspect_listed_file(storage, uri, status->second, csv_options, block_runner)
                                    : inspect_file(uri, csv_options, storage, block_runner);
    });
    inspection.recorder.record_file(index);
  };
  std::packaged_task<void()> own_share([&] {
    inspect_parquet_without_suffix(
        storage, uris, csv_options, task_runner, request_count, [&] { return inspection.claim_own_index(); },
        inspection.files);
    file_runner.run_parallel(file_count, [&](size_t) { inspect_missing_file(inspection.claim_own_index()); });
  });
  const std::shared_future<void> own_result = own_share.get_future();
  auto peer_result = std::async(std::launch::async, [&, own_result, caller_scope = ReadingScope::get_current()] {
    const auto scope = continue_reading_scope(caller_scope);
    if (own_result.wait_for(kSharingDelay) == std::future_status::timeout && 2 * inspection.next_index < file_count) {
      share_inspection(inspection);
    }
  });
  const steady_clock::time_point start_time = steady_clock::now();
  own_share();
  inspection.next_index = file_count;  // Stops the peers after an error.
  // A peer's batch is usually a fraction of this worker's share. The files of a late one are inspected below.
  const steady_clock::time_point end_time = steady_clock::now();
  inspection.peer_deadline = end_time + (end_time - start_time) + pool.get_failure_timeout();
  peer_result.wait();
  own_result.get();
  file_runner.run_parallel(file_count, inspect_missing_file);
  return std::move(inspection.files);
}

std::vector<InputFile> collect_from_peers(const InspectionPool& pool, const nlohmann::json& job_document,
                                          const std::vector<std::string>& uris, const ListedStatuses& statuses) {
  const std::vector<WorkerIdentity> peers = pool.list_peers();
  std::vector<InputFile> files;
  for (size_t begin = 0; begin < uris.size(); begin += kMaxBatchSize) {
    const auto batch = std::span(uris).subspan(begin, std::min(kMaxBatchSize, uris.size() - begin));
    const auto request = InspectionPool::encode_request(create_batch_request(job_document, batch, statuses));
    std::mutex mutex;
    std::map<std::string, InputFile> files_by_uri;
    std::atomic<bool> is_complete = false;
    IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
      if (is_complete) return;
      try {
        InspectedFiles response = pool.send_request(peers[index], request);
        const std::scoped_lock lock(mutex);
        for (InputFile& file : response.files) files_by_uri.try_emplace(std::string(file.uri), std::move(file));
        is_complete = files_by_uri.size() == batch.size();
      } catch (const Error& error) {
        if (error.get_cause() == ErrorCause::kInputContent) throw;
        log_info({}, "cannot inspect files on worker={}: {}", peers[index].api_address, error.what());
      }
    });
    for (auto& [uri, file] : files_by_uri) files.push_back(std::move(file));
    if (!is_complete) break;
  }
  return files;
}

}  // namespace exactsplit
