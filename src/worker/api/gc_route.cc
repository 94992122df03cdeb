#include "common/canonical_json.h"
#include "model/json_field.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/job_store/audit_log.h"
#include "worker/retention/garbage_collector.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxGcRequestBytes = 4096;

GcOptions parse_gc_options(const nlohmann::json& document) {
  const JsonField root(document, "request");
  root.check_keys({"older_than_ms", "include", "dry_run"});
  const auto age_ms = static_cast<int64_t>(root.get_member("older_than_ms").get_integer(1));
  GcOptions options{.cutoff_time_ms = std::max<int64_t>(get_unix_time_ms() - age_ms, 0)};
  if (const auto is_dry_run = root.find_member("dry_run")) options.is_dry_run = is_dry_run->get_boolean();
  if (const auto names = root.find_member("include")) {
    for (const JsonField& name : names->list_elements()) {
      options.included_kinds.insert(
          static_cast<GarbageKind>(name.get_name_index(std::span(kGarbageKindNames).first(kOptionalKindCount))));
    }
  }
  return options;
}

HttpResponse post_gc(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const nlohmann::json document = parse_strict_json(request.body, "request");
  GcOptions options = parse_gc_options(document);
  options.reserve_memory = std::bind_front(reserve_request_memory, std::ref(context));
  Store& store = context.services.store;
  store.check_readable();
  if (!options.is_dry_run) {
    put_audit_entry(store, "gc", get_request_owner(request).name, document);
    store.confirm_puts();
  }
  const GcReport report = collect_garbage(store, context.services.job_store, options);
  nlohmann::json totals_by_kind = nlohmann::json::object();
  for (const auto& [kind, totals] : report.totals)
    totals_by_kind[kGarbageKindNames[static_cast<size_t>(kind)]] = {{"count", totals.count},
                                                                    {"size_bytes", totals.size_bytes}};
  return create_json_response(
      {{"dry_run", options.is_dry_run}, {"removed", totals_by_kind}, {"warnings", report.warnings}});
}

}  // namespace

void add_gc_route(HttpServer& server, ApiContext& context) {
  // The run's reservation may have to be the only one.
  server.add_route(
      {"POST", "/v1/gc", bind_handler(context, post_gc, /*body_copy_count=*/std::nullopt), kMaxGcRequestBytes});
}

}  // namespace exactsplit
