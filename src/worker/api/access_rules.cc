#include "worker/api/access_rules.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/io/input_path.h"
#include "input/paths/path_scope.h"
#include "jobs/apply/output_timeout.h"
#include "model/manifest.h"
#include "step/program_traits.h"
#include "store/unreadable_object.h"
#include "worker/api/handler.h"
#include "worker/job_store/audit_log.h"
#include "worker/job_store/job_store.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// What the last parameter of a route's path names.
enum class NamedObject { kNone, kJob, kManifest, kInventory };

struct RouteRule {
  std::string_view route;
  UserRole min_role;
  NamedObject object = NamedObject::kNone;
};

// Any other route needs the workers' credentials. Handlers that list objects, or read names from the body, call the
// functions of access_rules.h.
constexpr auto kRouteRules = std::to_array<RouteRule>({
    {"GET /v1/workers", UserRole::kReader},
    {"GET /v1/workers/self", UserRole::kReader},
    {"GET /v1/data-directories", UserRole::kReader},
    {"GET /v1/jobs", UserRole::kReader},
    {"GET /v1/jobs/:job_id", UserRole::kReader, NamedObject::kJob},
    {"GET /v1/jobs/:job_id/result", UserRole::kReader, NamedObject::kJob},
    {"GET /v1/jobs/:job_id/outcome", UserRole::kReader, NamedObject::kJob},
    {"GET /v1/jobs/:job_id/report", UserRole::kReader, NamedObject::kJob},
    {"GET /v1/jobs/:job_id/trace", UserRole::kReader, NamedObject::kJob},
    {"GET /v1/policies", UserRole::kReader},
    {"GET /v1/manifests", UserRole::kReader},
    {"GET /v1/manifests/:digest", UserRole::kReader, NamedObject::kManifest},
    {"GET /v1/manifests/:digest/export", UserRole::kReader, NamedObject::kManifest},
    {"GET /v1/manifests/:digest/encoded", UserRole::kReader, NamedObject::kManifest},
    {"GET /v1/inventories/:digest", UserRole::kReader, NamedObject::kInventory},
    {"POST /v1/jobs", UserRole::kAnalyst},
    {"POST /v1/jobs/:job_id/cancel", UserRole::kAnalyst, NamedObject::kJob},
    {"POST /v1/manifests", UserRole::kAnalyst},
    {"POST /v1/manifests/encoded", UserRole::kAnalyst},
    {"POST /v1/inventories", UserRole::kAnalyst},
    {"POST /v1/replications", UserRole::kAdmin},
    {"GET /v1/prepared", UserRole::kAdmin},
    {"POST /v1/prepared/drop", UserRole::kAdmin},
    {"GET /v1/tokens", UserRole::kAdmin},
    {"POST /v1/tokens/revoke", UserRole::kAdmin},
    {"GET /v1/audit-log", UserRole::kAdmin},
    {"POST /v1/gc", UserRole::kAdmin},
    {"GET /metrics", UserRole::kAdmin},
});

constexpr std::chrono::seconds kDenialWriteTimeout{1};
constexpr std::chrono::seconds kOutputLookupTimeout{5};

[[noreturn]] void throw_forbidden(const std::string& message) {
  throw Error(ErrorKind::kRefused, message, ErrorCause::kForbidden);
}

const UserToken* find_token(const HttpRequest& request) {
  return request.token_holder ? request.token_holder->token.get() : nullptr;
}

// An owner's objects derive only from files within its prefixes, whatever links and table metadata led to them.
bool covers_owner(const UserToken& token, const Owner& owner) {
  return !owner.name.empty() && (token.role != UserRole::kAnalyst || token.name == owner.name) &&
         std::ranges::all_of(owner.input_prefixes, [&](const std::string& prefix) {
           return is_within_prefixes(prefix, token.input_prefixes);
         });
}

bool has_readable_owner(ApiContext& context, const HttpRequest& request, const std::string& key) {
  Store& store = context.services.store;
  if (is_owned_object(store, get_request_owner(request), key)) return true;
  const std::set<Owner> owner_set = list_readable_owners(context, request);
  const std::vector<Owner> owners(owner_set.begin(), owner_set.end());
  std::atomic<bool> is_found = false;
  IoTaskRunner().run_parallel(owners.size(), [&](size_t index) {
    if (!is_found && is_owned_object(store, owners[index], key)) is_found = true;
  });
  return is_found;
}

bool has_inventory_owner(ApiContext& context, const HttpRequest& request, const std::string& digest) {
  return is_digest(digest) && has_readable_owner(context, request, "inventories/" + digest);
}

std::shared_ptr<const JobRecord> find_readable_record(ApiContext& context, const HttpRequest& request,
                                                      const std::string& job_id) {
  try {
    auto record = read_unless_defective(context.services.store, [&] {
      return context.services.job_store.load_or_restore_record(job_id, RecordContent::kWithoutDocuments);
    });
    return record && covers_owner(*find_token(request), record->get_owner()) ? record : nullptr;
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    return nullptr;  // A defective record has no owner.
  }
}

std::string describe_hidden_object(std::string_view kind, const std::string& name) {
  return fmt::format("cannot find {}={} among those that the token may read", kind, quote_text(name));
}

// Returns the error message, unless the request may read the object that its path names.
std::optional<std::string> find_hidden_object(ApiContext& context, const HttpRequest& request, NamedObject object) {
  if (object == NamedObject::kNone || may_read_all(request)) return std::nullopt;
  const std::string& name = request.path_parameters.at(object == NamedObject::kJob ? "job_id" : "digest");
  if (object == NamedObject::kJob && !may_read_job(context, request, name))
    return describe_hidden_object("job_id", name);
  if (object == NamedObject::kManifest && !may_read_manifest(context, request, name))
    return describe_hidden_object("manifest", name);
  if (object == NamedObject::kInventory && !has_inventory_owner(context, request, name))
    return describe_hidden_object("inventory", name);
  return std::nullopt;
}

// The store's errors name its location, and the client is not authenticated yet.
std::shared_ptr<const UserToken> authenticate_token(ApiContext& context, const std::string& bearer_token) {
  if (!bearer_token.starts_with(kUserTokenPrefix)) return nullptr;
  try {
    return context.token_registry.find_token(bearer_token);
  } catch (const Error& error) {
    log_debug({}, "cannot check a token: {}", error.what());
    throw_unavailable("cannot check the token: the worker cannot use its store");
  }
}

std::optional<HttpResponse> find_refusal(ApiContext& context, const HttpRequest& request,
                                         const std::string& route_pattern) {
  const UserToken& token = *request.token_holder->token;
  if (token.is_revoked || token.expiry_time_ms <= get_unix_time_ms()) {
    return create_error_response(403, fmt::format("cannot use the token of {}: id={} {}", token.name, token.get_id(),
                                                  token.is_revoked ? "was revoked" : "has expired"));
  }
  const auto* const rule = std::ranges::find(kRouteRules, request.method + " " + route_pattern, &RouteRule::route);
  if (rule == kRouteRules.end() || token.role < rule->min_role) {
    return create_error_response(403, fmt::format("cannot serve {} {}: the role of the token of {} does not allow it",
                                                  request.method, request.path, token.name));
  }
  if (const auto message = find_hidden_object(context, request, rule->object))
    return create_error_response(404, *message);
  return std::nullopt;
}

// PathScope later checks the files that the paths lead to.
void check_input_paths(const UserToken& token, const JobInput& input) {
  for (const std::string& path : input.paths) {
    if (!is_within_prefixes(path, token.input_prefixes)) throw_outside_prefixes(path, "input", token.input_prefixes);
  }
}

void check_output(ApiContext& context, const UserToken& token, const JobRecord& record) {
  const auto parameter = record.parameters.find("output");
  if (parameter == record.parameters.end() || !parameter->is_string()) return;  // Validation refuses the latter.
  // The jobs of all users read the blocks that `prepare` writes there.
  if (get_program_traits(record.kind).moves_blocks && token.role != UserRole::kAdmin)
    throw_forbidden("cannot prepare with an output: only an admin may");
  const std::string output = *parameter;
  if (!is_within_prefixes(output, token.output_prefixes))
    throw_outside_prefixes(output, "output", token.output_prefixes);
  const auto scope = confine_storage(context.options.storage, token.input_prefixes, token.output_prefixes).scope;
  run_output_operation("scope of " + output, kOutputLookupTimeout, [scope, output] { scope->check_output(output); });
}

}  // namespace

std::optional<HttpResponse> authorize_request(ApiContext& context, HttpRequest& request,
                                              const std::string& bearer_token, const std::string& route_pattern) {
  auto token = authenticate_token(context, bearer_token);
  if (!token) return deny_request(context, request, create_unauthenticated_response());
  request.token_holder = std::make_shared<TokenHolder>(bearer_token, std::move(token));
  std::optional<HttpResponse> refusal = find_refusal(context, request, route_pattern);
  if (!refusal) return std::nullopt;
  return deny_request(context, request, std::move(*refusal));
}

void authorize_submission(ApiContext& context, const HttpRequest& request, JobRecord& record) {
  const UserToken* const token = find_token(request);
  if (token == nullptr) return;
  record.submitter = token->name;
  record.input_prefixes = token->input_prefixes;
  record.output_prefixes = token->output_prefixes;
  const Job job = parse_job(record.job_document);
  check_input_paths(*token, job.input);
  // All workers would compare the listing's entries with their files, and report the differences.
  if (request.query.contains("listing")) throw_forbidden("cannot use the query parameter listing with a token");
  if (record.priority == JobPriority::kHigh && token->role != UserRole::kAdmin)
    throw_forbidden("cannot use priority=high, which suspends the jobs of other users: only an admin may");
  check_output(context, *token, record);
  if (job.manifest && !may_read_manifest(context, request, *job.manifest))
    throw_forbidden(describe_hidden_object("manifest", *job.manifest) + "; freeze or import it with this token");
  // An admin may see any inventory, but not read its files.
  if (job.input.inventory && !has_inventory_owner(context, request, *job.input.inventory))
    throw_forbidden(describe_hidden_object("inventory", *job.input.inventory) + "; create it with this token");
}

nlohmann::json authorize_inventory(const HttpRequest& request, nlohmann::json job_document) {
  if (const UserToken* const token = find_token(request)) {
    check_input_paths(*token, parse_job(job_document).input);
    job_document["input"]["allowed_prefixes"] = token->input_prefixes;
  }
  return job_document;
}

void authorize_job(const HttpRequest& request, const JobRecord& record) {
  if (!may_read_all(request) && !covers_owner(*find_token(request), record.get_owner()))
    throw_forbidden(describe_hidden_object("job_id", record.id));
}

HttpResponse deny_request(ApiContext& context, const HttpRequest& request, HttpResponse response) {
  const UserToken* const token = find_token(request);
  const std::string name = get_request_owner(request).name;
  const std::optional<uint64_t> ordinal = context.denial_quota.count_denial(name, std::chrono::system_clock::now());
  if (!ordinal && token == nullptr) return response;
  nlohmann::json members{{"request", request.method + " " + request.path},
                         {"reason", nlohmann::json::parse(response.body).at("error")},
                         {"worker", context.options.identity.api_address}};
  log_info({}, "denied a request: name={} {}", quote_text(name), members.at("reason").dump());
  if (!ordinal) return response;
  members["count"] = *ordinal;
  if (token != nullptr) members["token_id"] = token->get_id();
  const auto write_entry = [&store = context.services.store, name, members = std::move(members)] {
    try {
      store.check_readable();
      put_audit_entry(store, "denial", name, members);
    } catch (const Error& error) {
      log_warning({}, "cannot write a denial to the audit log: {}", error.what());
    }
  };
  // The call is deferred at the process's thread limit.
  const auto write =
      std::make_shared<std::future<void>>(std::async(std::launch::async | std::launch::deferred, write_entry));
  if (write->wait_for(kDenialWriteTimeout) == std::future_status::timeout)
    return create_early_response(std::move(response), write);
  write->get();
  return response;
}

bool may_read_all(const HttpRequest& request) {
  const UserToken* const token = find_token(request);
  return token == nullptr || token->role == UserRole::kAdmin;
}

bool may_read_job(ApiContext& context, const HttpRequest& request, const std::string& job_id) {
  // After a restore, the id may name a job of another owner, so no worker remembers the answer.
  return may_read_all(request) || find_readable_record(context, request, job_id) != nullptr;
}

bool may_read_manifest(ApiContext& context, const HttpRequest& request, const std::string& digest) {
  return may_read_all(request) || (is_digest(digest) && has_readable_owner(context, request, get_manifest_key(digest)));
}

std::set<Owner> list_readable_owners(ApiContext& context, const HttpRequest& request) {
  const UserToken& token = *request.token_holder->token;
  // An analyst's own token is known, so only a renewal in this interval could be missed.
  const auto tokens = context.token_registry.load_tokens(
      token.role == UserRole::kAnalyst ? TokenRegistry::kMaxRevocationDelay : std::chrono::seconds(0));
  std::set<Owner> owners;
  for (const auto& [digest, other] : tokens->tokens_by_digest) {
    if (covers_owner(token, other.get_owner())) owners.insert(other.get_owner());
  }
  return owners;
}

std::vector<std::string> list_readable_jobs(ApiContext& context, const HttpRequest& request, size_t limit) {
  std::set<OwnedJob, std::greater<>> job_set;
  for (const Owner& owner : list_readable_owners(context, request)) {
    for (OwnedJob& job : list_owned_jobs(context.services.store, owner)) job_set.insert(std::move(job));
  }
  const std::vector<OwnedJob> jobs(job_set.begin(), job_set.end());
  std::vector<std::string> job_ids;
  for (size_t begin = 0; begin < jobs.size() && job_ids.size() < limit;) {
    std::vector<std::string> batch(std::min(limit - job_ids.size(), jobs.size() - begin));
    IoTaskRunner().run_parallel(batch.size(), [&](size_t offset) {
      const OwnedJob& job = jobs[begin + offset];
      const auto record = find_readable_record(context, request, job.id);
      if (record && record->submission_time_ms == job.submission_time_ms) batch[offset] = job.id;
    });
    begin += batch.size();
    std::erase(batch, "");
    job_ids.insert(job_ids.end(), batch.begin(), batch.end());
  }
  return job_ids;
}

Owner get_request_owner(const HttpRequest& request) {
  const UserToken* const token = find_token(request);
  return token != nullptr ? token->get_owner() : Owner();
}

void add_request_owner(ApiContext& context, const HttpRequest& request, const std::string& key) {
  if (!request.token_holder) return;
  put_owned_object(context.services.store, get_request_owner(request), key);
  context.services.store.confirm_puts();
}

}  // namespace exactsplit
