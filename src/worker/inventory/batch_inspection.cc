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

uint64_t estimate_max_inspection_bytes(std::span<const InputFile> files) {
  uint64_t size_bytes = 0;
  for (const InputFile& file : files)
    size_bytes = std::max(size_bytes, estimate_inspection_bytes(file.uri, file.size_bytes));
  return size_bytes;
}

bool are_s3_objects(std::span<const InputFile> files) {
  return std::ranges::all_of(files, [](const InputFile& file) { return file.uri.starts_with(kS3Scheme); });
}

// Listed files that receive their results. Each is used by one thread at a time.
struct InspectionResults {
  // Keeps the listed strings, because replacing a million of them on other threads fragments the heap.
  void set_result(size_t index, InputFile result) {
    InputFile& file = files[index];
    result.uri.swap(file.uri);
    if (result.version == file.version) result.version.swap(file.version);
    file = std::move(result);
    has_result[index] = 1;
  }

  void inspect_listed_entry(size_t index, const CsvOptions& csv_options, const InputStorage& storage,
                            TaskRunner& block_runner, LocalPin pin) {
    const InputFile listed{
        .uri = files[index].uri, .version = files[index].version, .size_bytes = files[index].size_bytes};
    const auto scope = continue_reading_scope(ReadingScope::get_current(), listed.uri);
    set_result(index, listed.version.empty()
                          ? inspect_file(listed.uri, csv_options, storage, block_runner, pin)
                          : inspect_listed_file(storage, listed.uri, {listed.version, listed.size_bytes}, csv_options,
                                                block_runner));
  }

  std::vector<InputFile> files;
  std::vector<uint8_t> has_result = std::vector<uint8_t>(files.size());
};

// Only its content shows that an object such as Hive's 000000_0 is Parquet. Returns whether the first of `files` is
// one.
bool has_parquet_without_suffix(const InputStorage& storage, std::span<const InputFile> files,
                                const CsvOptions& csv_options, TaskRunner& task_runner) {
  if (files.size() < 2 || !are_s3_objects(files) || std::filesystem::path(files.front().uri).has_extension())
    return false;
  std::optional<InputFile> file;
  task_runner.run_parallel(1,
                           [&](size_t) { file = try_inspect_parquet_object(storage, files.front().uri, csv_options); });
  return file && !file->csv;
}

// Inspects the claimed ones of such objects, with threads that reserve no memory for a CSV block. It stops at CSV,
// which it omits.
void inspect_parquet_without_suffix(const InputStorage& storage, const CsvOptions& csv_options, TaskRunner& task_runner,
                                    size_t thread_count, const std::function<size_t()>& claim_index,
                                    InspectionResults& results) {
  const size_t file_count = results.files.size();
  std::atomic<bool> has_csv = false;
  IoTaskRunner(thread_count).run_parallel(file_count, [&](size_t) {
    const size_t index = has_csv ? file_count : claim_index();
    if (index >= file_count) return;
    std::optional<InputFile> file;
    // This loop throws once the job has ended.
    task_runner.run_parallel(
        1, [&](size_t) { file = try_inspect_parquet_object(storage, results.files[index].uri, csv_options); });
    if (file) {
      results.set_result(index, std::move(*file));
    } else {
      has_csv = true;
    }
  });
}

// Throws kRefused if one of `files` has a crashing version.
void check_crashing_versions(std::span<const InputFile> files, const InputStorage& storage) {
  std::vector<std::string> refused_uris;
  for (const InputFile& file : files) {
    if (has_crashing_version(file.uri, storage)) refused_uris.push_back(file.uri);
  }
  if (!refused_uris.empty()) throw_refused("{}", describe_crashing_files(refused_uris));
}

// A queue of files from which this worker's threads and the peers take work.
struct SharedInspection {
  // Returns the next `min_count` files, and the rest of their batch of footers.
  Range claim_files(size_t min_count) {
    for (size_t begin = next_index;;) {
      const size_t end = recorder.round_up_to_batch(std::min(file_count, begin + min_count));
      if (next_index.compare_exchange_weak(begin, end)) return {begin, end};
    }
  }

  // Returns the index of this worker's next file, or the file count.
  size_t claim_own_index() {
    const std::scoped_lock lock(own_mutex);
    if (own_indices.empty()) own_indices = claim_files(1);
    return own_indices.empty() ? file_count : own_indices.begin++;
  }

  const InputStorage& storage;
  const InspectionPool& pool;
  const nlohmann::json& job_document;
  InspectionResults results;
  const size_t file_count = results.files.size();
  const uint64_t max_inspection_bytes = estimate_max_inspection_bytes(results.files);
  // Batches would divide large CSV files unevenly.
  const bool stores_footers = file_count >= kMinBatchedFileCount && max_inspection_bytes == 0;
  FooterRecorder recorder{storage, results.files, stores_footers};
  std::atomic<size_t> next_index = 0;
  std::mutex own_mutex;
  Range own_indices;
  InspectionDeadline peer_deadline = steady_clock::time_point::max();
};

InspectFilesRequest create_batch_request(const nlohmann::json& job_document, std::span<const InputFile> files) {
  InspectFilesRequest request{.job = job_document};
  for (const InputFile& file : files) {
    request.uris.push_back(file.uri);
    request.versions.push_back(file.version);
    request.sizes.push_back(file.size_bytes);
  }
  return request;
}

void delegate_batches(SharedInspection& inspection, const WorkerIdentity& peer, size_t batch_size,
                      size_t worker_count) {
  try {
    for (Range indices = inspection.claim_files(batch_size); !indices.empty();
         indices = inspection.claim_files(batch_size)) {
      const auto batch = std::span(inspection.results.files).subspan(indices.begin, indices.size());
      InspectFilesRequest request = create_batch_request(inspection.job_document, batch);
      request.is_optional = true;
      request.stores_footers = inspection.stores_footers;
      request.worker_count = worker_count;
      std::vector<InputFile> files =
          inspection.pool.send_request(peer, InspectionPool::encode_request(request), &inspection.peer_deadline).files;
      if (!std::ranges::equal(files, batch, {}, &InputFile::uri, &InputFile::uri))
        throw_unavailable("it lacks some of the files");
      for (size_t index = 0; index < files.size(); ++index)
        inspection.results.set_result(indices.begin + index, std::move(files[index]));
      log_debug({}, "worker={} inspected file_count={}", peer.api_address, batch.size());
    }
  } catch (const std::exception& error) {
    log_info({}, "cannot inspect files on worker={}, inspecting them here: {}", peer.api_address, error.what());
  }
}

void share_inspection(SharedInspection& inspection) {
  std::vector<WorkerIdentity> peers = inspection.pool.list_peers(kMaxListingAge);
  peers.resize(std::min(peers.size(), kMaxPeerCount));
  const size_t batch_size = std::clamp<size_t>(inspection.file_count / (4 * peers.size() + 4), 1, kMaxBatchSize);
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

std::vector<InputFile> create_listed_files(const std::vector<std::string>& uris, const ListedStatuses& statuses) {
  std::vector<InputFile> files;
  files.reserve(uris.size());
  for (const std::string& uri : uris) {
    const auto entry = statuses.find(uri);
    const FileStatus status = entry != statuses.end() ? entry->second : FileStatus{.size_bytes = UINT64_MAX};
    files.push_back({.uri = uri, .version = status.version, .size_bytes = status.size_bytes});
  }
  return files;
}

std::vector<InputFile> inspect_batch(std::vector<InputFile> files, const CsvOptions& csv_options,
                                     const InputStorage& storage, LocalPin pin, bool stores_footers) {
  check_crashing_versions(files, storage);
  constexpr size_t kThreadCount = IoTaskRunner::kDefaultThreadCount;
  IoTaskRunner file_runner(kThreadCount, estimate_max_inspection_bytes(files), are_s3_objects(files));
  IoTaskRunner block_runner(kThreadCount, kMaxCsvTaskBytes, are_s3_objects(files));
  InspectionResults results{std::move(files)};
  FooterRecorder recorder(storage, results.files, stores_footers);
  if (has_parquet_without_suffix(storage, results.files, csv_options, block_runner)) {
    std::atomic<size_t> next_index = 0;
    inspect_parquet_without_suffix(
        storage, csv_options, block_runner, kThreadCount, [&] { return next_index++; }, results);
  }
  file_runner.run_parallel(results.files.size(), [&](size_t index) {
    if (results.has_result[index] != 0) return;
    results.inspect_listed_entry(index, csv_options, storage, block_runner, pin);
    recorder.record_file(index);
  });
  return std::move(results.files);
}

std::vector<InputFile> inspect_with_peers(const InputStorage& storage, const InspectionPool& pool,
                                          const nlohmann::json& job_document, const CsvOptions& csv_options,
                                          std::vector<InputFile> files, TaskRunner& task_runner) {
  check_crashing_versions(files, storage);
  const bool lacks_suffixes = has_parquet_without_suffix(storage, files, csv_options, task_runner);
  const bool has_only_objects = are_s3_objects(files);
  const size_t file_count = files.size();
  // S3 needs more requests in flight than there are cores. A CSV block needs megabytes, unlike most footers.
  const bool is_remote = file_count > 0 && files.back().uri.starts_with(kS3Scheme);
  const size_t request_count = is_remote && files.back().uri.ends_with(".parquet")
                                   ? kMaxRequestCount
                                   : std::min(8 * task_runner.get_thread_count(), kMaxRequestCount);
  // Only the engine's threads have scratch memory for a CSV block.
  const bool uses_io_threads = is_remote || dynamic_cast<IoTaskRunner*>(&task_runner) != nullptr;
  const size_t thread_count = task_runner.get_thread_count();
  SharedInspection inspection{storage, pool, job_document, {std::move(files)}};
  InspectionResults& results = inspection.results;
  IoTaskRunner io_file_runner(is_remote ? request_count : thread_count, inspection.max_inspection_bytes,
                              has_only_objects);
  IoTaskRunner io_block_runner(
      is_remote ? request_count / std::clamp<size_t>(file_count, 1, request_count) : thread_count, kMaxCsvTaskBytes,
      has_only_objects);
  TaskRunner& file_runner = uses_io_threads ? io_file_runner : task_runner;
  TaskRunner& block_runner = uses_io_threads ? io_block_runner : task_runner;
  const auto inspect_missing_file = [&](size_t index) {
    if (index >= file_count || results.has_result[index] != 0) return;
    // This loop throws once the job has ended.
    task_runner.run_parallel(1, [&](size_t) {
      results.inspect_listed_entry(index, csv_options, storage, block_runner, LocalPin::kContent);
    });
    inspection.recorder.record_file(index);
  };
  std::packaged_task<void()> own_share([&] {
    if (lacks_suffixes) {
      inspect_parquet_without_suffix(
          storage, csv_options, task_runner, request_count, [&] { return inspection.claim_own_index(); }, results);
    }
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
  if (std::ranges::count(results.has_result, 0) > 0) file_runner.run_parallel(file_count, inspect_missing_file);
  return std::move(results.files);
}

std::vector<InputFile> collect_from_peers(const InspectionPool& pool, const nlohmann::json& job_document,
                                          std::span<const InputFile> listed_files) {
  const std::vector<WorkerIdentity> peers = pool.list_peers();
  std::vector<InputFile> files;
  for (size_t begin = 0; begin < listed_files.size(); begin += kMaxBatchSize) {
    const auto batch = listed_files.subspan(begin, std::min(kMaxBatchSize, listed_files.size() - begin));
    const auto request = InspectionPool::encode_request(create_batch_request(job_document, batch));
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
