#include "worker/api/submitted_listing.h"

#include <future>

#include "input/inspection/table_inventory.h"
#include "input/io/input_path.h"
#include "input/listing/path_listing.h"
#include "input/tables/table_root.h"
#include "store/connection_queue.h"
#include "worker/api/request_memory.h"
#include "worker/inventory/file_inspector.h"
#include "worker/inventory/inventory_service.h"
#include "worker/runtime/log.h"

namespace exactsplit {

void run_unless_blocked(ApiContext& context, const JobInput& input, std::function<void()> function) {
  constexpr std::chrono::milliseconds kCheckInterval{250};
  // The call is deferred at the process's thread limit.
  const auto result =
      std::make_shared<std::future<void>>(std::async(std::launch::async | std::launch::deferred, std::move(function)));
  while (result->wait_for(kCheckInterval) == std::future_status::timeout) {
    if (const auto error = context.services.inventory_service.get_file_inspector().find_blocked_job_error(input))
      throw BlockedInputError(*error, result);
  }
  result->get();
}

void attach_listing(ApiContext& context, const HttpRequest& request, JobRecord& record) {
  const auto input = std::make_shared<JobInput>(parse_job(record.job_document).input);
  if (!record.input_prefixes.empty()) input->allowed_prefixes = record.input_prefixes;
  if (input->inventory || !has_plain_paths(*input)) return;
  InventoryService& service = context.services.inventory_service;
  const uint64_t request_bytes = estimate_request_memory(request.body);
  if (const auto parameter = request.query.find("listing"); parameter != request.query.end()) {
    FileListMemory memory = create_listing_memory(context, request_bytes);
    memory.run_attempts(kHttpMemoryTimeout, [&] { service.validate_listing(parameter->second, *input, memory); });
    record.listing = parameter->second;
    return;
  }
  const auto token = std::make_shared<std::string>();
  try {
    run_unless_blocked(context, *input, [&context, &service, input, token, request_bytes] {
      FileListMemory memory = create_listing_memory(context, request_bytes);
      memory.run_attempts(kHttpMemoryTimeout, [&] { *token = service.create_listing(*input, memory); });
    });
    record.listing = *token;
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused || error.get_cause() == ErrorCause::kMemoryLimit ||
        error.get_cause() == ErrorCause::kForbidden)
      throw;
    record.listing_refusal = error.what();
  }
}

void attach_table_commit(ApiContext& context, JobRecord& record) {
  const JobInput input = parse_job(record.job_document).input;
  if (!may_select_current_s3_table(input)) return;
  const std::string& uri = input.paths.front();
  const InputStorage storage = confine_storage(
      context.options.storage, record.input_prefixes.empty() ? input.allowed_prefixes : record.input_prefixes);
  // The requests of running jobs may fill the queue of a limited request rate for long.
  const ConnectionPriorityScope priority_scope;
  std::optional<TableFormat> format;
  try {
    format = find_table_format(storage, uri);
  } catch (const Error& error) {
    // Objects may be readable without the permission to list them.
    if (error.get_kind() == ErrorKind::kUnavailable && error.get_cause() != ErrorCause::kAccessDenied) {
      throw_unavailable("cannot submit the job: S3 must first show whether {:?} is a table: {}; retry later", uri,
                        error.what());
    }
    log_info(record.id, "cannot look for a table at submission: {}", error.what());
  }
  if (format) record.table_commit = fetch_last_commit(storage, uri, *format);
}

bool pin_table_snapshot(ApiContext& context, const JobRecord& record, uint64_t record_checksum) {
  if (record.listing.empty()) return false;
  // A table's listing has two entries, so its token holds it.
  const ListingToken token = parse_listing_token(record.listing);
  if (!token.digest.empty() || !decode_path_listing(token.content).is_table) return false;
  const auto stored = std::make_shared<JobRecord>(JobRecord{.id = record.id,
                                                            .input_prefixes = record.input_prefixes,
                                                            .job_document = record.job_document,
                                                            .release = record.release,
                                                            .listing = record.listing,
                                                            .checksum = record_checksum});
  const auto job = std::make_shared<const Job>(parse_job(record.job_document));
  try {
    run_unless_blocked(context, job->input, [&context, stored, job] {
      FileListMemory memory = create_file_list_memory(context);
      run_inventory_attempts(context, stored->job_document, memory, [&](TaskRunner& task_runner) {
        context.services.inventory_service.pin_inventory(*stored, *job, task_runner, memory, /*is_new_job=*/true);
      });
    });
    return true;
  } catch (const BlockedInputError&) {
    throw;
  } catch (const Error& error) {
    if (error.get_cause() == ErrorCause::kForbidden) throw;
    log_info(record.id, "cannot pin the table's snapshot at submission: {}", error.what());
    return false;
  }
}

}  // namespace exactsplit
