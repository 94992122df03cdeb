#include <fmt/ranges.h>

#include "blocks/archive_records.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "common/release.h"
#include "jobs/memory/memory_demand.h"
#include "model/job.h"
#include "model/json_field.h"
#include "model/json_memory.h"
#include "step/job_context.h"
#include "step/program_traits.h"
#include "store/unreadable_object.h"
#include "worker/api/access_rules.h"
#include "worker/api/apply_submission.h"
#include "worker/api/handler.h"
#include "worker/api/job_status.h"
#include "worker/api/request_memory.h"
#include "worker/api/streamed_response.h"
#include "worker/api/submission_forwarding.h"
#include "worker/api/submission_scan.h"
#include "worker/api/submitted_listing.h"
#include "worker/api/submitted_policies.h"
#include "worker/api/unconfirmed_status.h"
#include "worker/engine/apply_outcome.h"
#include "worker/inventory/inventory_service.h"
#include "worker/job_store/audit_log.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/retention/store_space.h"
#include "worker/runtime/log.h"
#include "worker/runtime/not_found_error.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxWorkerCount = 65536;
constexpr size_t kListingBatchSize = 128;
constexpr IntegerParameter kWaitParameter{"wait_ms", 0, 0, 60000};
constexpr IntegerParameter kUnconfirmedParameter{"allow_unconfirmed", 0, 0, 1};
constexpr IntegerParameter kLimitParameter{"limit", 100, 1, 10000};

JobRecord parse_submission(ByteView body) {
  const nlohmann::json document = parse_strict_json(body, "submission");
  const JsonField submission(document, "submission");
  submission.check_keys({"job", "kind", "parameters", "priority", "request_id", "worker_count"});
  JobRecord record{.kind = "train"};
  set_job_document(submission.get_member("job").get_json(), kLatestResultFormat, record);
  // Records name the format of the result, so that earlier releases can read those that need no later one.
  if (record.job_document.at("format") == kLatestResultFormat)
    record.job_document["format"] = parse_job(record.job_document).settings.format;
  if (const auto kind = submission.find_member("kind")) record.kind = kind->get_string();
  if (const auto parameters = submission.find_member("parameters")) {
    if (!parameters->get_json().is_object()) parameters->throw_unexpected("an object");
    record.parameters = parameters->get_json();
  }
  if (const auto request_id = submission.find_member("request_id")) {
    record.request_id = request_id->get_string();
    if (record.request_id.size() > kMaxRequestIdSize) {
      request_id->throw_invalid(
          fmt::format("expected at most {} bytes, found {}", kMaxRequestIdSize, record.request_id.size()));
    }
  }
  if (const auto worker_count = submission.find_member("worker_count")) {
    record.worker_count = worker_count->get_integer(0, kMaxWorkerCount);
  }
  if (const auto priority = submission.find_member("priority"))
    record.priority = static_cast<JobPriority>(priority->get_name_index(kPriorityNames));
  if (!record.request_id.empty()) record.request_digest = compute_sha256(body);
  return record;
}

// Throws kRefused for every error that can be found without reading the input. Sets record.output_volume and
// record.archive_uri.
void validate_submission(ApiContext& context, const HttpRequest& request, JobRecord& record, SubmissionMemory& memory) {
  const Job job = parse_job(record.job_document);
  check_grouped_literals(record.job_document, job);
  // Of a job that freezes its edges, all input is read anyway.
  std::future<std::string> archive_uri;
  if (job.manifest && get_program_traits(record.kind).freezes_columns) {
    archive_uri = std::async(std::launch::async | std::launch::deferred, find_archive_uri,
                             std::ref(context.services.store), *job.manifest, create_input_label(job.input.paths).id);
  }
  auto manifest = job.manifest ? memory.load_manifest(*job.manifest, ManifestContent::kWithoutEdges) : nullptr;
  validate_request(record.kind, record.parameters, job, manifest.get());
  manifest.reset();  // Releases its memory, which the policies' manifests may need.
  check_submitted_policies(context, request, record.parameters, memory);
  if (const ProgramTraits& traits = get_program_traits(record.kind);
      traits.writes_output || (traits.moves_blocks && record.parameters.contains("output")))
    record.output_volume = validate_apply_output(context, request, job, record.parameters.at("output"));
  memory.run_with_file_list(
      [&](FileListMemory& list_memory) { context.services.inventory_service.validate_input(job, list_memory); });
  if (archive_uri.valid()) record.archive_uri = archive_uri.get();
}

std::shared_ptr<const JobRecord> find_record(ApiContext& context, const std::string& job_id,
                                             RecordContent content = RecordContent::kWithoutDocuments) {
  auto record = context.services.job_store.load_or_restore_record(job_id, content);
  if (!record) throw NotFoundError(fmt::format("cannot find job_id={} in the store", job_id));
  return record;
}

// A RecordLoader for resolve_outcome.
std::shared_ptr<const JobRecord> load_reserved_record(ApiContext& context, const JobRecord& record) {
  JobStore& job_store = context.services.job_store;
  auto stored = job_store.load_record(record.id, RecordContent::kComplete, /*max_policy_bytes=*/0);
  const uint64_t size_bytes =
      stored ? get_program_traits(record.kind).parameter_copy_count * stored->omitted_policy_bytes : 0;
  if (size_bytes == 0 || size_bytes > compute_max_request_bytes(context)) return stored;
  const std::shared_ptr<void> reservation = reserve_request_memory(context, size_bytes);
  stored = job_store.load_record(record.id);
  return {stored.get(), [stored, reservation](const JobRecord*) {}};
}

const std::string& get_job_id(const HttpRequest& request) { return request.path_parameters.at("job_id"); }

std::shared_ptr<const Outcome> find_outcome(ApiContext& context, const HttpRequest& request) {
  const auto record = find_record(context, get_job_id(request));
  auto outcome = context.services.job_store.load_outcome(*record);
  if (!outcome) throw_unavailable("job_id={} has not finished; wait for its status to be final", record->id);
  refuse_removed_job(record->id, outcome.get());
  return outcome;
}

nlohmann::json describe_stored_job(ApiContext& context, const std::string& job_id) {
  return describe_current_state(context, *find_record(context, job_id));
}

// One corrupt, unreadable or newer object must not hide the other jobs.
nlohmann::json describe_listed_job(ApiContext& context, const std::string& job_id) {
  std::string message;
  try {
    return read_unless_defective(context.services.store, [&] { return describe_stored_job(context, job_id); });
  } catch (const NotFoundError& error) {
    message = error.what();
    // An interrupted `gc` may have left the record.
    if (!context.services.job_store.probe_record(job_id))
      throw_unavailable("cannot list the jobs: job_id={} was removed during the listing; retry", job_id);
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    message = error.what();
  }
  nlohmann::json status = describe_job({.id = job_id}, nullptr);
  status.update({{"state", "unreadable"}, {"error", message}});
  return status;
}

HttpResponse create_repetition_response(ApiContext& context, const HttpRequest& request, const JobRecord& stored) {
  authorize_job(request, stored);
  nlohmann::json status = describe_job(stored, context.services.job_store.load_outcome(stored).get());
  status["is_repeated"] = true;
  return create_json_response(status);
}

// Returns false for a repetition. Validation depends on the worker and on the store's present content, so it does not
// apply to that.
bool validate_unless_repeated(ApiContext& context, const HttpRequest& request, JobRecord& record,
                              SubmissionMemory& memory, JobStore::Submission& submission) {
  JobStore& job_store = context.services.job_store;
  const bool may_repeat = !record.request_id.empty();
  if (may_repeat) submission = job_store.begin_submission(record);
  if (submission.has_record && job_store.repeat_submission(record)) return false;
  try {
    check_queue_memory(context, request.body);
    validate_submission(context, request, record, memory);
    attach_listing(context, request, record);
    return true;
  } catch (const Error& error) {
    if (may_repeat && error.get_kind() == ErrorKind::kRefused && job_store.repeat_submission(record)) return false;
    throw;
  }
}

HttpResponse accept_submission(ApiContext& context, const HttpRequest& request, SubmissionMemory& memory) {
  const ByteView body = request.body;
  JobStore& job_store = context.services.job_store;
  JobRecord record = parse_submission(body);
  authorize_submission(context, request, record);
  record.id = create_job_id(record.request_id, record.submitter);
  record.acceptor = context.options.identity.incarnation;
  record.submission_time_ms = get_unix_time_ms();
  record.release = get_release();
  record.pool_id = job_store.get_pool_id();
  if (JobStore::Submission submission{}; validate_unless_repeated(context, request, record, memory, submission)) {
    // The job's first use of the workers' listing, in check_peer_views, then needs no round trip.
    [[maybe_unused]] const auto worker_listing = std::async(std::launch::async | std::launch::deferred, [&] {
      if (!record.listing.empty()) context.services.worker_directory.list_workers({});
    });
    attach_table_commit(context, record);
    const uint64_t checksum = compute_checksum(encode_job_record(record));
    const bool is_pinned = pin_table_snapshot(context, record, checksum);
    const auto start_job = [&] {
      ++context.accepted_job_count;
      log_info(record.id, "accepted the job: kind={}", record.kind);
      context.engine.start_job(record.id, checksum, /*is_new=*/!is_pinned);
    };
    if (job_store.submit_job(record, start_job, std::move(submission))) {
      return create_json_response(describe_job(record, nullptr), 201);
    }
  }
  // The client repeats a request when it got no response, so the first acceptor may have died before it made a plan.
  const auto stored = job_store.load_record(record.id, RecordContent::kWithoutDocuments);
  if (!stored) throw_unavailable("cannot repeat job_id={}: a restore of the store has removed its record", record.id);
  if (!job_store.has_outcome(*stored) && context.engine.load_members(*stored).empty()) {
    context.engine.start_job(record.id, stored->checksum, /*is_new=*/false);
  }
  return create_repetition_response(context, request, *stored);
}

// Handles a submission that exceeds this worker's memory, as `refusal` states.
HttpResponse handle_oversized_submission(ApiContext& context, const HttpRequest& request, const Error& refusal) {
  JobStore& job_store = context.services.job_store;
  const std::string request_id = scan_string_member(request.body, "request_id");
  const auto stored = request_id.empty()
                          ? nullptr
                          : job_store.load_record(create_job_id(request_id, get_request_owner(request).name),
                                                  RecordContent::kWithoutDocuments);
  if (stored && stored->request_digest == compute_sha256(request.body)) {
    job_store.complete_submission(*stored);
    return create_repetition_response(context, request, *stored);
  }
  if (std::optional<HttpResponse> response = forward_submission(context, request)) return std::move(*response);
  if (!stored) throw Error(refusal);
  throw_unavailable("cannot compare the submission with job_id={}, which has its request_id: {}", stored->id,
                    refusal.what());
}

HttpResponse submit_job(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  try {
    SubmissionMemory memory(context, request.body);
    return memory.run_attempts([&] { return accept_submission(context, request, memory); });
  } catch (const BlockedInputError& error) {
    return create_early_error_response(error, error.blocked_call);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kMemoryLimit) throw;
    return handle_oversized_submission(context, request, error);
  }
}

// Returns the batch of `job_ids` that starts at `begin`, as a part of the listing's text.
Bytes format_job_batch(ApiContext& context, const std::vector<std::string>& job_ids, size_t begin,
                       const RecordsById& records = {}) {
  std::vector<Bytes> statuses = context.services.job_store.describe_finished_jobs(
      std::span(job_ids).subspan(begin, std::min(kListingBatchSize, job_ids.size() - begin)), records,
      [](const JobRecord& record, const Outcome& outcome) {
        return create_json_response(describe_job(record, &outcome)).body;
      });
  IoTaskRunner().run_parallel(statuses.size(), [&](size_t index) {
    if (statuses[index].empty())
      statuses[index] = create_json_response(describe_listed_job(context, job_ids[begin + index])).body;
    statuses[index].pop_back();  // The newline.
  });
  return fmt::format("{}{}{}", begin == 0 ? R"({"jobs":[)" : ",", fmt::join(statuses, ","),
                     begin + statuses.size() == job_ids.size() ? "]}\n" : "");
}

HttpResponse list_jobs(ApiContext& context, const HttpRequest& request) {
  const size_t limit = get_query_integer(request, kLimitParameter);
  RecordsById records;
  auto job_ids = may_read_all(request) ? context.services.job_store.list_jobs(limit, &records)
                                       : list_readable_jobs(context, request, limit);
  Bytes first_batch = format_job_batch(context, job_ids, 0, records);
  if (job_ids.size() <= kListingBatchSize) return {.body = std::move(first_batch)};
  return {.read_chunk = [&context, job_ids = std::move(job_ids), first_batch = std::move(first_batch),
                         next_index = size_t{0}]() mutable -> std::optional<Bytes> {
    const size_t begin = std::exchange(next_index, next_index + kListingBatchSize);
    if (begin >= job_ids.size()) return std::nullopt;
    return begin == 0 ? std::move(first_batch) : format_job_batch(context, job_ids, begin);
  }};
}

HttpResponse get_status(ApiContext& context, const HttpRequest& request) {
  const std::chrono::milliseconds timeout(get_query_integer(request, kWaitParameter));
  if (get_query_integer(request, kUnconfirmedParameter) != 0) {
    if (timeout.count() != 0)
      throw_refused("invalid query parameter wait_ms={}: expected 0 with allow_unconfirmed=1", timeout.count());
    return create_status_response(context, get_job_id(request), [&context, job_id = get_job_id(request)] {
      return wait_for_status(context, *find_record(context, job_id), {}, [] { return false; });
    });
  }
  try {
    return create_json_response(
        wait_for_status(context, *find_record(context, get_job_id(request)), timeout, request.is_client_closed));
  } catch (const Error& error) {
    const std::optional<JobProgress> progress = context.engine.get_progress(get_job_id(request));
    if (error.get_kind() != ErrorKind::kUnavailable || !progress) throw;
    // Other workers may have stored an outcome, so the progress is not a valid status.
    throw_unavailable("{}; job {} was last seen in phase \"{}\"", error.what(), get_job_id(request), progress->phase);
  }
}

HttpResponse get_result(ApiContext& context, const HttpRequest& request) {
  auto outcome = find_outcome(context, request);
  if (outcome->state != OutcomeState::kSucceeded)
    return create_error_response(outcome->state == OutcomeState::kRefused ? 400 : 500, outcome->error);
  if (!outcome->large_object) {
    HttpResponse response{.body = outcome->result};
    if (!outcome->result.starts_with('{')) response.content_type = "text/plain";  // The digest from a freeze job.
    return response;
  }
  const VerifiedObject object = *outcome->large_object;
  const uint64_t header_size = outcome->header_size;
  outcome.reset();  // A request that waits must hold no memory.
  auto memory = std::make_shared<RequestMemory>(context);
  reserve_stream_memory(context, *memory);
  return stream_object(context, object, header_size, std::move(memory));
}

HttpResponse get_outcome(ApiContext& context, const HttpRequest& request) {
  // The parsed header, the outcome and its description.
  constexpr uint64_t kHeaderCopyCount = 3;
  auto outcome = find_outcome(context, request);
  // The client may request the objects that the outcome names next.
  if (!may_read_all(request))
    context.services.job_store.restore_owner_entries(*find_record(context, get_job_id(request)), *outcome);
  if (!outcome->large_object) return create_json_response(describe_outcome(*outcome));
  ObjectReader reader(context.services.store, *outcome->large_object, get_stream_chunk_size(context));
  const uint64_t header_size = outcome->header_size;
  outcome.reset();
  const auto memory = std::make_shared<RequestMemory>(context);
  reserve_stream_memory(context, *memory);
  memory->add_bytes(header_size);
  Bytes header = reader.read_bytes(header_size);
  reader.skip_bytes(reader.get_remaining_size());  // Detects a changed object.
  memory->add_bytes(kHeaderCopyCount * estimate_json_memory(header));
  HttpResponse response = create_json_response(describe_outcome(decode_outcome(std::move(header))));
  response.reservation = memory;
  return response;
}

HttpResponse get_report(ApiContext& context, const HttpRequest& request) {
  return create_json_response(find_outcome(context, request)->run_report);
}

HttpResponse post_cancellation(ApiContext& context, const HttpRequest& request) {
  write_with_freed_space(context.services.store, /*keeps_reserve=*/true, [&] {
    cancel_job(context, get_job_id(request), "a client cancelled the job", get_request_owner(request).name);
  });
  return create_json_response(describe_stored_job(context, get_job_id(request)));
}

}  // namespace

void cancel_job(ApiContext& context, const std::string& job_id, const std::string& reason,
                const std::string& token_name) {
  const auto record = find_record(context, job_id, RecordContent::kWithoutPolicies);
  JobStore& job_store = context.services.job_store;
  if (!job_store.load_outcome(*record)) {
    put_audit_entry(context.services.store, "cancellation", token_name,
                    {{"job_id", job_id}, {"submitter", record->submitter}});
    const Outcome cancellation{.state = OutcomeState::kCancelled, .error = reason};
    const auto build_inventory = [&](const nlohmann::json& job_document) {
      IoTaskRunner task_runner;
      FileListMemory memory = create_file_list_memory(context);
      std::string digest;
      memory.run_attempts(kHttpMemoryTimeout, [&] {
        digest = context.services.inventory_service.create_inventory(job_document, task_runner, memory)->digest;
      });
      return digest;
    };
    job_store.save_outcome(*record,
                           resolve_outcome(
                               context.services.store, context.options.storage, job_store, *record, cancellation,
                               [&] { return load_reserved_record(context, *record); }, build_inventory));
  }
  context.engine.stop_job(*record);
}

void add_job_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"POST", "/v1/jobs", bind_handler(context, submit_job, /*body_copy_count=*/std::nullopt)});
  server.add_route({"GET", "/v1/jobs", bind_handler(context, list_jobs)});
  server.add_route({"GET", "/v1/jobs/:job_id", bind_handler(context, get_status)});
  server.add_route({"GET", "/v1/jobs/:job_id/result", bind_handler(context, get_result)});
  server.add_route({"GET", "/v1/jobs/:job_id/outcome", bind_handler(context, get_outcome)});
  server.add_route({"GET", "/v1/jobs/:job_id/report", bind_handler(context, get_report)});
  server.add_route({"POST", "/v1/jobs/:job_id/cancel", bind_handler(context, post_cancellation)});
  add_policy_route(server, context);
  add_progress_route(server, context);
  add_unconfirmed_status_route(server, context);
  add_volume_route(server, context);
}

}  // namespace exactsplit
