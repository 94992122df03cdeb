#include "worker/inventory/file_inspector.h"

#include <algorithm>
#include <iterator>

#include "common/canonical_json.h"
#include "input/csv/decoded_file.h"
#include "input/inspection/column_order.h"
#include "input/inspection/duplicate_files.h"
#include "input/inspection/named_table_files.h"
#include "input/inspection/table_inventory.h"
#include "input/inspection/truncated_csv.h"
#include "input/inventory/blocked_paths.h"
#include "input/io/file_operation.h"
#include "input/io/input_path.h"
#include "input/listing/input_snapshot.h"
#include "input/paths/file_uri.h"
#include "worker/inventory/batch_inspection.h"
#include "worker/inventory/inspection_requests.h"
#include "worker/inventory/local_files.h"
#include "worker/inventory/view_check.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// Returns the inventory of the first of `peers` that builds it. Throws a refusal for which `is_final` holds at once.
// Otherwise it returns nothing, and sets `error` to one of the peers', preferring kUnavailable.
std::optional<Inventory> delegate_inventory(const InspectionPool& pool, const std::vector<WorkerIdentity>& peers,
                                            const BuildInventoryRequest& request, FileListMemory& memory,
                                            const std::function<bool(const Error&)>& is_final,
                                            std::optional<Error>& error) {
  const auto encoded_request = InspectionPool::encode_request(request);
  for (const WorkerIdentity& peer : peers) {
    log_info({}, "worker={} builds an inventory, because this one cannot read all of its files", peer.api_address);
    Bytes bytes;
    try {
      bytes = pool.send_request(peer, encoded_request);
    } catch (const Error& peer_error) {
      const bool is_unavailable = peer_error.get_kind() == ErrorKind::kUnavailable;
      if (!is_unavailable && dynamic_cast<const PeerMemoryRefusal*>(&peer_error) == nullptr && is_final(peer_error))
        throw;
      if (!error || is_unavailable) {
        error = Error(peer_error.get_kind(), fmt::format("worker={}: {}", peer.api_address, peer_error.what()),
                      peer_error.get_cause());
      }
      continue;
    }
    memory.reserve_bytes(estimate_encoded_file_list_memory(bytes));
    return decode_inventory(bytes);
  }
  return std::nullopt;
}

// Returns the pinned files of `listing`, sorted by URI.
std::vector<InputFile> pin_listed_files(const InputStorage& storage, const InspectionPool& pool,
                                        const nlohmann::json& job_document, const JobInput& input,
                                        const PathListing& listing, TaskRunner& task_runner, bool lacks_files) {
  size_t file_count = 0;
  listing.visit_files([&](const ListedEntry& /*entry*/) { ++file_count; });
  std::vector<InputFile> own_files;
  own_files.reserve(file_count);
  std::vector<InputFile> absent_files;
  listing.visit_files([&](const ListedEntry& entry) {
    check_uri_encoding(entry.path);
    InputFile file{.uri = entry.path, .version = entry.status.format_version(), .size_bytes = entry.status.size_bytes};
    (lacks_files && !has_listed_version(storage, file.uri, file.version) ? absent_files : own_files)
        .push_back(std::move(file));
  });
  std::vector<InputFile> files;
  if (!absent_files.empty()) files = collect_from_peers(pool, job_document, absent_files);
  std::ranges::sort(files, {}, &InputFile::uri);
  for (InputFile& file : absent_files) {
    if (std::ranges::binary_search(files, file.uri, {}, &InputFile::uri)) continue;
    try {
      check_read_permission(file.uri, {});
      check_same_version(file.uri, fetch_file_status(file.uri, storage).version, file.version);
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) throw;
      throw_unavailable("{}; no other reachable worker has its listed version", error.what());
    }
    own_files.push_back(std::move(file));
  }
  if (!std::ranges::is_sorted(own_files, {}, &InputFile::uri)) std::ranges::sort(own_files, {}, &InputFile::uri);
  own_files = inspect_with_peers(storage, pool, job_document, input.csv, std::move(own_files), task_runner);
  if (files.empty()) return own_files;
  std::ranges::move(own_files, std::back_inserter(files));
  std::ranges::sort(files, {}, &InputFile::uri);
  return files;
}

// Asks the peers if this worker lacks the file that has the order.
std::vector<std::string> fetch_column_order(const InputStorage& storage, const InspectionPool& pool,
                                            const nlohmann::json& job_document, std::span<const InputFile> files,
                                            uint32_t reader_version) {
  const InputFile* const file = find_ordering_file(files, reader_version);
  if (file != nullptr && is_plain_path(file->uri) && !has_listed_version(storage, file->uri, file->version)) {
    const auto request = InspectionPool::encode_request(ColumnOrderRequest{job_document, *file});
    for (const WorkerIdentity& peer : pool.list_peers()) {
      try {
        return pool.send_request(peer, request);
      } catch (const Error& error) {
        log_debug({}, "cannot read the column order on worker={}: {}", peer.api_address, error.what());
      }
    }
  }
  return read_column_order(storage, files, reader_version);
}

}  // namespace

PathView FileInspector::view_paths(const JobInput& input, FileListMemory& memory) const {
  if (const auto error = find_blocked_job_error(input)) throw Error(*error);
  return view_plain_paths(input, "worker=" + pool_.get_identity().api_address, &memory, storage_.data_directory);
}

Inventory FileInspector::build_inventory(const nlohmann::json& job_document, const PathView* view,
                                         TaskRunner& task_runner, FileListMemory& memory,
                                         const std::optional<TableCommit>& s3_commit) const {
  const JobInput input = parse_job(job_document).input;
  if (const auto error = find_blocked_job_error(input)) throw Error(*error);
  // A peer of another release has another default.
  nlohmann::json document = job_document;
  document["input"]["reader_version"] = input.reader_version;
  if (!has_plain_paths(input))
    return build_own_inventory(document, nullptr, task_runner, memory, /*lacks_files=*/false, s3_commit);
  if (view != nullptr) return build_viewed_inventory(document, *view, task_runner, memory);
  std::optional<PathView> own_view;
  try {
    own_view = view_paths(input, memory);
  } catch (const Error& own_error) {
    if (own_error.get_kind() != ErrorKind::kRefused || own_error.get_cause() == ErrorCause::kMemoryLimit ||
        own_error.get_cause() == ErrorCause::kForbidden)
      throw;
    std::optional<Error> error = own_error;
    const auto is_final = [](const Error& peer_error) { return peer_error.get_cause() == ErrorCause::kInputContent; };
    if (auto inventory = delegate_inventory(pool_, pool_.list_peers(), {.job = document}, memory, is_final, error))
      return std::move(*inventory);
    if (error->get_kind() != ErrorKind::kUnavailable) throw;
    throw_unavailable("{}; waiting for a worker that has the path: {}", own_error.what(), error->what());
  }
  return build_viewed_inventory(document, *own_view, task_runner, memory);
}

Inventory FileInspector::build_viewed_inventory(const nlohmann::json& job_document, const PathView& view,
                                                TaskRunner& task_runner, FileListMemory& memory) const {
  const std::vector<std::string> allowed_prefixes = parse_job(job_document).input.allowed_prefixes;
  const bool has_all_files = check_own_view(pool_, view, get_job_storage(job_document).scope.get());
  std::optional<std::vector<WorkerIdentity>> holders;
  if (!has_all_files || !view.listing.is_on_network) holders = check_peer_views(pool_, view, allowed_prefixes);
  const auto is_final = [](const Error& error) {
    return error.get_cause() != ErrorCause::kAccessDenied && !is_disk_limit_refusal(error);
  };
  std::optional<Error> error;
  try {
    if (has_all_files) return build_own_inventory(job_document, &view.listing, task_runner, memory);
  } catch (const Error& own_error) {
    if (own_error.get_kind() != ErrorKind::kRefused || is_final(own_error)) throw;
    error = own_error;
  }
  if (!holders) holders = check_peer_views(pool_, view, allowed_prefixes);
  if (auto inventory = delegate_inventory(pool_, *holders, {job_document, encode_path_listing(view.listing)}, memory,
                                          is_final, error))
    return std::move(*inventory);
  if (error && error->get_kind() == ErrorKind::kRefused && is_final(*error)) throw PeerMemoryRefusal(error->what());
  if (error) throw Error(*error);
  if (view.listing.is_table) {
    throw_unavailable("cannot read the table {}: no reachable worker has the one that {} listed",
                      quote_text(parse_job(job_document).input.paths.front()), view.origin.viewer);
  }
  return build_own_inventory(job_document, &view.listing, task_runner, memory, /*lacks_files=*/true);
}

Inventory FileInspector::build_own_inventory(const nlohmann::json& job_document, const PathListing* listing,
                                             TaskRunner& task_runner, FileListMemory& memory, bool lacks_files,
                                             const std::optional<TableCommit>& s3_commit) const {
  const JobInput input = parse_job(job_document).input;
  const InputStorage storage = get_job_storage(job_document);
  const std::optional<TableCommit> last_commit = listing != nullptr ? listing->find_table_commit() : s3_commit;
  if (std::optional<Inventory> inventory = find_table_inventory(storage, input, last_commit, memory))
    return std::move(*inventory);
  std::vector<std::string> remote_paths = input.paths;
  std::erase_if(remote_paths, [](const std::string& path) { return is_plain_path(path) || is_local_uri(path); });
  const auto pin_files = [&](const std::vector<std::string>& uris, const ListedStatuses& statuses) {
    return inspect_with_peers(storage, pool_, job_document, input.csv, create_listed_files(uris, statuses),
                              task_runner);
  };
  std::vector<InputFile> files;
  if (!remote_paths.empty())
    files = pin_input_snapshot(remote_paths, storage, input.reader_version, pin_files, {.memory = &memory});
  if (listing != nullptr) {
    uint64_t size_bytes = estimate_file_list_memory(files);
    listing->visit_files([&](const ListedEntry& file) { size_bytes += estimate_file_memory(file.path); });
    memory.reserve_bytes(size_bytes);
    // Plain paths precede all URIs.
    std::vector<InputFile> remote_files =
        std::exchange(files, pin_listed_files(storage, pool_, job_document, input, *listing, task_runner, lacks_files));
    std::ranges::move(remote_files, std::back_inserter(files));
  }
  check_table_file_list(storage, files, input, memory);
  std::vector<std::string> column_order = fetch_column_order(storage, pool_, job_document, files, input.reader_version);
  LocalFiles local_files;
  if (std::ranges::any_of(input.paths, is_local_uri))
    local_files = collect_local_files(storage, pool_, job_document, input, files, memory);
  if (column_order.empty()) column_order = std::move(local_files.column_order);
  check_no_duplicates(storage, files, input.reader_version, task_runner);
  check_no_truncated_csv(files, input);
  try {
    return assemble_inventory(std::move(files), input, std::move(column_order));
  } catch (const Error& error) {
    if (local_files.unreachable_addresses.empty()) throw;
    throw_unreachable_holders(error.what(), local_files.unreachable_addresses);
  }
}

InputStorage FileInspector::get_job_storage(const nlohmann::json& job_document) const {
  return confine_storage(storage_, job_document.at("input").value("allowed_prefixes", std::vector<std::string>()));
}

std::chrono::milliseconds FileInspector::get_stall_timeout() const {
  return compute_stall_timeout(pool_.get_failure_timeout());
}

std::optional<Error> FileInspector::find_blocked_error(std::chrono::milliseconds timeout,
                                                       const std::function<JobInput()>& get_input) {
  const std::vector<std::string> blocked_uris = list_blocked_uris(timeout);
  if (blocked_uris.empty()) return std::nullopt;
  const JobInput input = get_input();
  const auto uri = find_blocked_uri(blocked_uris, input.paths, input.reader_version);
  if (!uri) return std::nullopt;
  return Error(ErrorKind::kUnavailable, "cannot inspect the input: " + describe_blocked_uri(*uri, timeout));
}

std::optional<Error> FileInspector::find_blocked_job_error(const JobInput& input) const {
  return find_blocked_error(get_stall_timeout(), [&] {
    JobInput shared_input = input;
    std::erase_if(shared_input.paths, is_local_uri);
    return shared_input;
  });
}

}  // namespace exactsplit
