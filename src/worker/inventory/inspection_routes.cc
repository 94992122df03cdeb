// FileInspector's side of the requests in inspection_requests.h.

#include <algorithm>
#include <numeric>

#include "common/io_task_runner.h"
#include "input/inspection/column_order.h"
#include "input/paths/file_uri.h"
#include "store/s3_client.h"
#include "worker/inventory/batch_inspection.h"
#include "worker/inventory/file_inspector.h"
#include "worker/inventory/held_files.h"
#include "worker/inventory/inspection_requests.h"

namespace exactsplit {
namespace {

// Returns the job's input with only its local:// paths, or with only the others.
JobInput select_paths(const nlohmann::json& job_document, bool is_local) {
  JobInput input = parse_job(job_document).input;
  std::erase_if(input.paths, [&](const std::string& path) { return is_local_uri(path) != is_local; });
  return input;
}

JobInput list_compared_paths(ByteView encoded_listing) {
  const PathListing listing = decode_path_listing(encoded_listing);
  JobInput input{.reader_version = listing.reader_version};
  for (const ListedRoot& root : listing.roots) input.paths.push_back(root.directory);
  listing.indirect_files.visit_entries([&](const ListedEntry& file) { input.paths.push_back(file.path); });
  return input;
}

InspectedFiles inspect_requested_files(const InspectFilesRequest& request, const InputStorage& storage,
                                       FileListMemory& memory) {
  memory.reserve_bytes(kReportedFileMemoryFactor * std::transform_reduce(request.uris.begin(), request.uris.end(),
                                                                         uint64_t{0}, std::plus(),
                                                                         estimate_file_memory));
  std::vector<InputFile> files;
  for (size_t index = 0; index < request.uris.size(); ++index) {
    const std::string& uri = request.uris[index];
    const bool has_version = index < request.versions.size();
    if (has_version && is_plain_path(uri) && !has_listed_version(storage, uri, request.versions[index])) continue;
    files.push_back({.uri = uri,
                     .version = has_version ? request.versions[index] : "",
                     .size_bytes = index < request.sizes.size() ? request.sizes[index] : UINT64_MAX});
  }
  const auto rate_share = storage.s3_client ? storage.s3_client->divide_request_rate(request.worker_count) : nullptr;
  return {inspect_batch(std::move(files), parse_job(request.job).input.csv, storage, LocalPin::kContent,
                        request.stores_footers)};
}

}  // namespace

// The sender of a comparison or an optional batch does without the response. Other requests wait for blocked input as
// long as a job waits for a member.
void FileInspector::add_routes(HttpServer& server, const FileListMemoryFactory& create_memory) const {
  const auto find_blocked_path_error = [this](const auto& request) {
    return find_blocked_error(get_stall_timeout(), [&] { return select_paths(request.job, /*is_local=*/true); });
  };
  add_request_route<CompareViewRequest>(
      server, create_memory,
      [this](const CompareViewRequest& request, FileListMemory& memory) {
        // The request, the decoded listing, and the checksums of its paths.
        memory.reserve_bytes(3 * request.listing.size());
        const auto scope = PathScope::create_scope(request.allowed_prefixes, storage_.data_directory);
        return compare_view(decode_path_listing(request.listing), request.listing_time, request.is_outline,
                            scope.get());
      },
      [this](const CompareViewRequest& request) {
        return find_blocked_error(pool_.get_failure_timeout(), [&] { return list_compared_paths(request.listing); });
      });
  add_request_route<BuildInventoryRequest>(
      server, create_memory,
      [this](const BuildInventoryRequest& request, FileListMemory& memory) {
        IoTaskRunner task_runner;
        if (request.listing.empty()) {
          const PathView view = view_paths(parse_job(request.job).input, memory);
          return encode_inventory(build_viewed_inventory(request.job, view, task_runner, memory));
        }
        const PathListing listing = decode_path_listing(request.listing);
        return encode_inventory(build_own_inventory(request.job, &listing, task_runner, memory));
      },
      [this](const BuildInventoryRequest& request) {
        return find_blocked_error(get_stall_timeout(), [&] { return select_paths(request.job, /*is_local=*/false); });
      });
  add_request_route<InspectFilesRequest>(
      server, create_memory,
      [this](const InspectFilesRequest& request, FileListMemory& memory) {
        return inspect_requested_files(request, get_job_storage(request.job), memory);
      },
      [this](const InspectFilesRequest& request) {
        return find_blocked_error(request.is_optional ? pool_.get_failure_timeout() : get_stall_timeout(), [&] {
          return select_paths(request.job, std::ranges::any_of(request.uris, is_local_uri));
        });
      });
  add_request_route<ColumnOrderRequest>(
      server, create_memory,
      [this](const ColumnOrderRequest& request, FileListMemory& /*memory*/) {
        return read_column_order(get_job_storage(request.job), {&request.file, 1},
                                 parse_job(request.job).input.reader_version);
      },
      [this](const ColumnOrderRequest& request) {
        return find_blocked_error(get_stall_timeout(),
                                  [&] { return select_paths(request.job, is_local_uri(request.file.uri)); });
      });
  add_request_route<LiteralPathsRequest>(
      server, create_memory,
      [this](const LiteralPathsRequest& request, FileListMemory& /*memory*/) {
        return list_literal_paths(parse_job(request.job).input, get_job_storage(request.job));
      },
      find_blocked_path_error);
  add_request_route<HeldFilesRequest>(
      server, create_memory,
      [this](const HeldFilesRequest& request, FileListMemory& memory) {
        return inspect_held_files(request, get_job_storage(request.job), memory);
      },
      find_blocked_path_error);
}

}  // namespace exactsplit
