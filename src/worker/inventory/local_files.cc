#include "worker/inventory/local_files.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <exception>
#include <map>
#include <mutex>
#include <set>
#include <unordered_set>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inspection/column_order.h"
#include "input/inspection/duplicate_files.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/path_index.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/paths/staged_partitions.h"
#include "model/reader_rules.h"
#include "worker/inventory/batch_inspection.h"
#include "worker/inventory/inspection_requests.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// A worker's listing skips only the staged partitions whose siblings that worker holds.
void remove_staged_local_files(const JobInput& input, std::vector<InputFile>& files) {
  const auto is_candidate = [](const InputFile& file) { return is_local_uri(file.uri) && may_be_staged(file.uri); };
  if (!reader_rules::kStagedPartitions.applies_to(input.reader_version) || std::ranges::none_of(files, is_candidate))
    return;
  const std::vector<bool> is_selected = PathIndex(input.paths, input.reader_version).find_selected_files(files);
  std::vector<InputFile> remaining_files;
  for (size_t index = 0; index < files.size(); ++index) {
    if (is_selected[index] || !is_candidate(files[index])) remaining_files.push_back(std::move(files[index]));
  }
  files = std::move(remaining_files);
}

// Replicas count once, except for their entries.
uint64_t estimate_collected_memory(const std::vector<InputFile>& files) {
  constexpr uint64_t kEntriesPerFile = 4;
  std::unordered_set<std::string_view> uris;
  uint64_t size_bytes = 0;
  for (const InputFile& file : files)
    size_bytes += kReportedFileMemoryFactor * estimate_file_memory(file.uri) /
                  (uris.insert(file.uri).second ? 1 : kEntriesPerFile);
  return size_bytes;
}

class LocalFileCollector {
 public:
  LocalFileCollector(const InputStorage& storage, const InspectionPool& pool, const nlohmann::json& job_document,
                     const JobInput& input, std::vector<InputFile>& files)
      : storage_(storage), pool_(pool), job_document_(job_document), input_(input), files_(files) {}

  LocalFiles collect_files(FileListMemory& memory) {
    HeldFilesRequest request{.job = job_document_,
                             .literal_paths = find_literal_paths(),
                             .defers_staged_files = reader_rules::kStagedPartitions.applies_to(input_.reader_version)};
    request_held_files(request, memory);
    request.staged_uris = find_staged_uris();
    if (request.staged_uris.size() < deferred_uris_.size()) {
      request.defers_staged_files = false;
      request_held_files(request, memory);
    }
    check_replicas_of_unreadable_files();
    hash_possible_replicas();
    request_digest_records();
    std::vector<std::string> column_order = request_column_order();
    std::erase_if(files_, [](const InputFile& file) { return file.uri.empty(); });
    remove_staged_local_files(input_, files_);
    check_paths_have_files();
    return {std::move(unreachable_addresses_), std::move(column_order)};
  }

 private:
  // Returns an empty response for an unreachable worker, or one whose whole request fails for a permission.
  template <typename Request>
  Request::Response ask_worker(size_t worker_index, const EncodedInspection<Request>& request) {
    const std::string& address = workers_[worker_index].api_address;
    try {
      return pool_.send_request(workers_[worker_index], request);
    } catch (const Error& error) {
      const std::scoped_lock lock(mutex_);
      if (error.get_cause() == ErrorCause::kAccessDenied) {
        listing_denial_ = fmt::format("worker={}: {}", address, error.what());
        return {};
      }
      if (error.get_cause() == ErrorCause::kForbidden) throw;
      if (error.get_kind() == ErrorKind::kRefused) throw_refused("worker={}: {}", address, error.what());
      log_warning({}, "cannot get the local:// files of worker={}: {}", address, error.what());
      const bool is_earlier_release = dynamic_cast<const EarlierReleaseError*>(&error) != nullptr;
      unreachable_addresses_.push_back(is_earlier_release ? fmt::format("{} ({})", address, error.what()) : address);
      return {};
    }
  }

  // A path that exists on any worker is a pattern on none. A replay names the files of its bundle.
  std::set<std::string> find_literal_paths() {
    std::set<std::string> literal_paths;
    if (!(reader_rules::kLiteralLocalPaths.applies_to(input_.reader_version) || input_.is_replay) ||
        std::ranges::none_of(input_.paths, [](const auto& path) { return is_local_uri(path) && has_wildcard(path); }))
      return literal_paths;
    const auto request = InspectionPool::encode_request(LiteralPathsRequest{.job = job_document_});
    task_runner_.run_parallel(workers_.size(), [&](size_t index) {
      std::set<std::string> paths = ask_worker(index, request);
      const std::scoped_lock lock(mutex_);
      literal_paths.merge(paths);
    });
    return literal_paths;
  }

  // Replaces the results of an earlier call.
  void request_held_files(const HeldFilesRequest& request, FileListMemory& memory) {
    files_.resize(shared_file_count_);
    holder_indices_.resize(shared_file_count_);
    crashing_uris_.clear();
    denied_holders_by_uri_.clear();
    const auto encoded_request = InspectionPool::encode_request(request);
    uint64_t omitted_bytes = 0;
    uint64_t size_bytes = estimate_file_list_memory(files_);  // Counts replicas in full until that finds no room.
    task_runner_.run_parallel(workers_.size(), [&](size_t index) {
      HeldFiles held = ask_worker(index, encoded_request);
      const std::scoped_lock lock(mutex_);
      const uint64_t added_bytes = kReportedFileMemoryFactor * estimate_file_list_memory(held.inspected.files);
      if (omitted_bytes != 0) {
        omitted_bytes += added_bytes;
        return;
      }
      add_held_files(index, std::move(held));
      size_bytes += added_bytes;
      if (memory.try_reserve(size_bytes)) return;
      size_bytes = estimate_collected_memory(files_);
      if (!memory.try_reserve(size_bytes)) omitted_bytes = added_bytes;
    });
    if (omitted_bytes != 0) memory.throw_shortage(size_bytes, size_bytes + omitted_bytes);
  }

  void add_held_files(size_t worker_index, HeldFiles held) {
    const std::string& address = workers_[worker_index].api_address;
    std::ranges::move(held.inspected.files, std::back_inserter(files_));
    holder_indices_.resize(files_.size(), worker_index);
    deferred_uris_.merge(held.deferred_uris);
    crashing_uris_.merge(held.crashing_uris);
    for (const std::string& uri : held.denied_uris) denied_holders_by_uri_.emplace(uri, address);
    if (!held.listing_denial.empty()) listing_denial_ = fmt::format("worker={}: {}", address, held.listing_denial);
  }

  // Returns the deferred URIs that the files of all workers show to be staged.
  [[nodiscard]] std::set<std::string> find_staged_uris() const {
    if (deferred_uris_.empty()) return {};
    std::vector<InputFile> files;
    files.reserve(deferred_uris_.size() + files_.size());
    for (const std::string& uri : deferred_uris_) files.push_back({.uri = uri});
    for (const std::string& uri : crashing_uris_) files.push_back({.uri = uri});
    for (const auto& [uri, address] : denied_holders_by_uri_) files.push_back({.uri = uri});
    for (const InputFile& file : files_) files.push_back({.uri = file.uri});
    const std::vector<bool> is_selected = PathIndex(input_.paths, input_.reader_version).find_selected_files(files);
    std::set<std::string> staged_uris;
    for (size_t index = 0; index < deferred_uris_.size(); ++index) {
      if (!is_selected[index]) staged_uris.insert(files[index].uri);
    }
    return staged_uris;
  }

  [[noreturn]] void throw_refusal(const std::string& message) const {
    if (unreachable_addresses_.empty()) throw_refused("{}", message);
    throw_unreachable_holders(message, unreachable_addresses_);
  }

  void check_replicas_of_unreadable_files() {
    if (crashing_uris_.empty() && denied_holders_by_uri_.empty() && listing_denial_.empty()) return;
    std::unordered_set<std::string_view> uris;
    uint64_t row_count = 0;
    for (const InputFile& file : files_) {
      if (uris.insert(file.uri).second) row_count += file.row_count;
      crashing_uris_.erase(file.uri);
      denied_holders_by_uri_.erase(file.uri);
    }
    if (!crashing_uris_.empty()) throw_refusal(describe_crashing_files({crashing_uris_.begin(), crashing_uris_.end()}));
    if (!denied_holders_by_uri_.empty()) {
      const auto& [uri, address] = *denied_holders_by_uri_.begin();
      throw_refusal(fmt::format("worker={}: cannot read file {}: Permission denied", address, quote_text(uri)));
    }
    // A denied directory hides files as an unreachable worker does, so only the row count shows their absence.
    if (!listing_denial_.empty() && row_count != input_.expected_row_count) throw_refusal(listing_denial_);
  }

  void hash_possible_replicas() {
    std::vector<std::vector<size_t>> indices_by_holder(workers_.size());
    for (const size_t index : select_files_to_hash(storage_, files_, input_.reader_version))
      indices_by_holder[holder_indices_[index]].push_back(index);
    task_runner_.run_parallel(workers_.size(), [&](size_t holder_index) {
      const std::vector<size_t>& indices = indices_by_holder[holder_index];
      if (indices.empty()) return;
      InspectFilesRequest request{.job = job_document_};
      for (const size_t index : indices) request.uris.push_back(files_[index].uri);
      std::vector<InputFile> replicas = ask_worker(holder_index, InspectionPool::encode_request(request)).files;
      replicas.resize(indices.size());
      for (size_t position = 0; position < indices.size(); ++position) {
        const InputFile copy = std::exchange(files_[indices[position]], replicas[position]);
        if (!replicas[position].uri.empty() && replicas[position].partial_checksum != copy.partial_checksum)
          throw_unavailable("cannot pin file {}: it changed after it was listed", quote_text(copy.uri));
      }
    });
  }

  std::vector<std::string> request_column_order() {
    std::optional<size_t> first_index;
    for (size_t index = 0; index < files_.size(); ++index) {
      if (find_ordering_file({&files_[index], 1}, input_.reader_version) == nullptr) continue;
      if (index < shared_file_count_) return {};
      if (!first_index || files_[index].uri < files_[*first_index].uri) first_index = index;
    }
    if (!first_index) return {};
    // Any intact replica has the order. Their holders are in the order of their responses.
    std::exception_ptr first_error;
    for (size_t index = *first_index; index < files_.size(); ++index) {
      if (files_[index].uri != files_[*first_index].uri) continue;
      const WorkerIdentity& holder = workers_[holder_indices_[index]];
      try {
        return pool_.send_request(holder,
                                  InspectionPool::encode_request(ColumnOrderRequest{job_document_, files_[index]}));
      } catch (const Error& error) {
        log_warning({}, "cannot read the column order on worker={}: {}", holder.api_address, error.what());
        if (!first_error) first_error = std::current_exception();
      }
    }
    std::rethrow_exception(first_error);
  }

  // The inventory is valid without the digests.
  void request_digest_records() {
    std::vector<RecordDigestsRequest> requests(workers_.size());
    for (size_t index = shared_file_count_; index < files_.size(); ++index) {
      const InputFile& file = files_[index];
      if (has_holder_suffix(file.version))
        requests[holder_indices_[index]].files.push_back({file.uri, file.version, file.size_bytes});
    }
    task_runner_.run_parallel(workers_.size(), [&](size_t index) {
      if (requests[index].files.empty()) return;
      try {
        std::ignore = pool_.send_request(workers_[index], InspectionPool::encode_request(requests[index]));
      } catch (const Error& error) {
        log_warning({}, "worker={} cannot record its files' digests: {}", workers_[index].api_address, error.what());
      }
    });
  }

  // One worker may lack a local:// path, but not all of them.
  void check_paths_have_files() const {
    if (!reader_rules::kDirectoryChecks.applies_to(input_.reader_version)) return;
    std::vector<std::string> paths = input_.paths;
    std::erase_if(paths, std::not_fn(is_local_uri));
    if (const auto path = PathIndex(paths, input_.reader_version).find_path_without_files(files_))
      throw_refusal(fmt::format("cannot list input path {}: no worker has data files there", quote_text(*path)));
  }

  const InputStorage& storage_;
  const InspectionPool& pool_;
  const nlohmann::json& job_document_;
  const JobInput& input_;
  const std::vector<WorkerIdentity> workers_ = pool_.list_workers();
  IoTaskRunner task_runner_{workers_.size()};
  std::mutex mutex_;  // Guards the members below while requests run.
  std::vector<InputFile>& files_;
  const size_t shared_file_count_ = files_.size();
  std::vector<size_t> holder_indices_;  // For each of `files_`.
  std::set<std::string> deferred_uris_;
  std::set<std::string> crashing_uris_;
  std::map<std::string, std::string> denied_holders_by_uri_;
  std::string listing_denial_;
  std::vector<std::string> unreachable_addresses_;
};

}  // namespace

LocalFiles collect_local_files(const InputStorage& storage, const InspectionPool& pool,
                               const nlohmann::json& job_document, const JobInput& input, std::vector<InputFile>& files,
                               FileListMemory& memory) {
  return LocalFileCollector(storage, pool, job_document, input, files).collect_files(memory);
}

void throw_unreachable_holders(std::string_view refusal, const std::vector<std::string>& addresses) {
  throw_unavailable("{}; cannot get the local:// files of workers [{}]", refusal, fmt::join(addresses, ", "));
}

}  // namespace exactsplit
