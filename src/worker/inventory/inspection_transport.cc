#include "worker/inventory/inspection_transport.h"

#include <future>
#include <memory>

#include "common/error_json.h"
#include "common/job_id.h"
#include "common/reading_scope.h"
#include "common/release.h"
#include "input/inventory/blocked_paths.h"
#include "input/io/file_operation.h"
#include "input/paths/file_uri.h"
#include "protocol/core/timeouts.h"
#include "worker/membership/worker_directory.h"

namespace exactsplit {
namespace {

using std::chrono::milliseconds;

// An inspection can take minutes, so its response starts with a space at this interval to show that the peer is alive.
constexpr milliseconds kKeepAliveInterval{250};
// A request may hold the listing of 2,000,000 files. The server reserves the memory of its body.
constexpr uint64_t kMaxRequestBytes = uint64_t{1} << 30;

std::string get_route(std::string_view name) { return fmt::format("/internal/inspections/{}", name); }

Bytes encode_cbor(const nlohmann::json& document) {
  Bytes bytes;
  nlohmann::json::to_cbor(document, bytes);
  return bytes;
}

Bytes encode_error(const Error& error) {
  return encode_cbor({{"error", error.what()},
                      {"kind", error.get_kind()},
                      {"cause", error.get_cause()},
                      {"release", get_release()},
                      {"is_memory_refusal", error.get_cause() == ErrorCause::kMemoryLimit}});
}

// `sender_scope` names the sender's job, for which this worker records a crash.
Bytes run_task(const InspectionTask& task, const nlohmann::json& sender_scope,
               const FileListMemoryFactory& create_memory) {
  const auto job_id = sender_scope.value("job_id", std::string());
  const auto crashing_versions = sender_scope.value("crashing_versions", CrashingVersions());
  std::optional<ReadingScope> scope;
  if (is_job_id(job_id)) {
    scope.emplace(job_id, RowRange{}, sender_scope.at("record_checksum").get<uint64_t>(), std::string_view(),
                  sender_scope.contains("crashing_versions") ? &crashing_versions : nullptr);
  }
  FileListMemory memory = create_memory();
  nlohmann::json response;
  try {
    memory.run_attempts(task.waits_for_memory ? kHttpMemoryTimeout : milliseconds(0),
                        [&] { response["response"] = task.answer_request(memory); });
  } catch (const Error& error) {
    return encode_error(error);
  }
  return encode_cbor(response);
}

}  // namespace

EarlierReleaseError::EarlierReleaseError(const Error& error)
    : Error(ErrorKind::kUnavailable,
            fmt::format("{}; if it runs an earlier release, finish the upgrade", error.what())) {}

const WorkerIdentity& InspectionPool::get_identity() const { return worker_directory_.get_identity(); }

std::vector<WorkerIdentity> InspectionPool::list_workers(milliseconds max_age) const {
  return worker_directory_.list_workers(max_age);
}

std::vector<WorkerIdentity> InspectionPool::list_peers(milliseconds max_age) const {
  std::vector<WorkerIdentity> peers = list_workers(max_age);
  std::erase(peers, get_identity());
  return peers;
}

HttpRequest InspectionPool::encode_document(std::string_view name, nlohmann::json request) {
  nlohmann::json document = {{"request", std::move(request)}, {"scope", nlohmann::json::object()}};
  if (const ReadingScope* scope = ReadingScope::get_current()) {
    document["scope"] = {{"job_id", scope->get_job_id()}, {"record_checksum", scope->get_record_checksum()}};
    if (const CrashingVersions* versions = scope->get_crashing_versions())
      document["scope"]["crashing_versions"] = *versions;
  }
  return {.method = "POST", .path = get_route(name), .body = encode_cbor(document)};
}

nlohmann::json InspectionPool::send_document(const WorkerIdentity& peer, const HttpRequest& request,
                                             const InspectionDeadline* deadline) const {
  Bytes body;
  const auto append_chunk = [&](ByteView chunk) {
    if (deadline != nullptr && std::chrono::steady_clock::now() > deadline->load())
      throw_unavailable("the inspection has exceeded its timeout");
    ReadingScope::record_operation();  // A peer whose input blocks ends its response.
    body.append(chunk);
  };
  try {
    peer_client_.download_response(peer, request, append_chunk, kKeepAliveInterval);
  } catch (const Error& error) {
    // A route reports its own refusals in the body.
    if (error.get_kind() == ErrorKind::kRefused) throw EarlierReleaseError(error);
    throw;
  }
  auto document = nlohmann::json::from_cbor(body.erase(0, body.find_first_not_of(' ')));
  if (!document.contains("error")) return std::move(document.at("response"));
  if (document.at("is_memory_refusal")) throw PeerMemoryRefusal(document.at("error"));
  const auto kind = document.at("kind").get<ErrorKind>();
  const auto cause = document.at("cause").get<ErrorCause>();
  // This worker has validated the job. A peer of another release may lack its keys or its reader version.
  if (kind == ErrorKind::kRefused && cause == ErrorCause::kUnspecified &&
      document.value("release", "") != get_release())
    throw EarlierReleaseError(Error(kind, document.at("error")));
  throw Error(kind, document.at("error"), cause);
}

milliseconds compute_stall_timeout(milliseconds failure_timeout) {
  const Timeouts timeouts{std::chrono::duration<double>(failure_timeout).count()};
  return std::chrono::round<milliseconds>(std::chrono::duration<double>(timeouts.get_stall_timeout()));
}

std::optional<Error> find_blocked_local_error(milliseconds timeout) {
  for (const std::string& uri : list_blocked_uris(timeout)) {
    if (is_local_uri(uri)) return Error(ErrorKind::kUnavailable, describe_blocked_uri(uri, timeout));
  }
  return std::nullopt;
}

void add_inspection_route(HttpServer& server, std::string_view name, FileListMemoryFactory create_memory,
                          std::function<InspectionTask(const nlohmann::json& request)> create_task) {
  const auto handler = [create_memory = std::move(create_memory),
                        create_task = std::move(create_task)](const HttpRequest& request) {
    const auto document = nlohmann::json::from_cbor(request.body);
    const auto task = std::make_shared<const InspectionTask>(create_task(document.at("request")));
    // A further inspection would block its threads too.
    if (const std::optional<Error> error = task->find_blocked_error())
      return HttpResponse{.body = encode_error(*error)};
    const auto body = std::make_shared<std::future<Bytes>>(std::async(
        std::launch::async,
        [task, create_memory, scope = document.at("scope")] { return run_task(*task, scope, create_memory); }));
    return HttpResponse{.read_chunk = [body, task]() -> std::optional<Bytes> {
      if (!body->valid()) return std::nullopt;
      while (body->wait_for(kKeepAliveInterval) != std::future_status::ready) {
        if (!task->find_blocked_error()) return " ";
      }
      return body->get();
    }};
  };
  server.add_route({"POST", get_route(name), handler, kMaxRequestBytes});
}

}  // namespace exactsplit
