#include "common/canonical_json.h"
#include "model/json_field.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/api/submitted_policies.h"
#include "worker/job_store/audit_log.h"
#include "worker/retention/garbage_collector.h"
#include "worker/retention/store_directory.h"
#include "worker/retention/store_space.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxGcRequestBytes = 4096;

constexpr int64_t kMaxSilentClockDifferenceMs = 60'000;

// Sets no cutoff.
GcOptions parse_gc_options(const JsonField& root) {
  root.check_keys({"older_than_ms", "include", "dry_run"});
  GcOptions options;
  if (const auto is_dry_run = root.find_member("dry_run")) options.is_dry_run = is_dry_run->get_boolean();
  if (const auto names = root.find_member("include")) {
    for (const JsonField& name : names->list_elements()) {
      options.included_kinds.insert(
          static_cast<GarbageKind>(name.get_name_index(std::span(kGarbageKindNames).first(kOptionalKindCount))));
    }
  }
  return options;
}

// Returns the earlier of the store's and the worker's time, so that one fast clock makes nothing look old.
int64_t fetch_current_time_ms(Store& store, GcReport& report) {
  constexpr int64_t kStoreResolutionMs = 1000;  // S3 rounds down to seconds.
  const int64_t store_time_ms = fetch_store_time_ms(store);
  const int64_t worker_time_ms = get_unix_time_ms();
  if (const int64_t lead_ms = worker_time_ms - store_time_ms; std::abs(lead_ms) > kMaxSilentClockDifferenceMs) {
    report.warnings.insert(fmt::format("the worker's clock is {} s {} the store's; the cutoff follows the earlier one",
                                       std::abs(lead_ms) / 1000, lead_ms > 0 ? "ahead of" : "behind"));
  }
  return std::min(store_time_ms + kStoreResolutionMs, worker_time_ms);
}

HttpResponse post_gc(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField root(document, "request");
  GcOptions options = parse_gc_options(root);
  const auto age_ms = static_cast<int64_t>(root.get_member("older_than_ms").get_integer(1));
  options.reserve_memory = std::bind_front(reserve_request_memory, std::ref(context));
  options.prepare_removal = std::bind_front(index_earlier_result, std::ref(context));
  Store& store = context.services.store;
  store.check_readable();
  const std::optional<std::string> directory = parse_store_directory(context.store_uri);
  if (directory && !options.is_dry_run) check_writes_return(*directory);
  GcReport report;
  const auto begin_run = [&] {
    options.cutoff_time_ms = std::max<int64_t>(fetch_current_time_ms(store, report) - age_ms, 0);
    if (options.is_dry_run) return;
    put_audit_entry(store, "gc", get_request_owner(request).name, document);
    store.confirm_puts();
  };
  try {
    begin_run();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    store.check_readable();
    options.cutoff_time_ms = std::max<int64_t>(get_unix_time_ms() - age_ms, 0);
    if (options.is_dry_run) {
      report.warnings.insert(fmt::format("the cutoff follows the worker's clock alone: {}", error.what()));
    } else {
      report = free_space(store, options.cutoff_time_ms);
      begin_run();
    }
  }
  if (directory) remove_temporary_files(*directory, options, report);
  report = collect_garbage(store, context.services.job_store, options, std::move(report));
  if (!options.is_dry_run && !put_ballast(store))
    report.warnings.insert("the store is still full; lower --older-than, or name further kinds with --include");
  nlohmann::json totals_by_kind = nlohmann::json::object();
  for (const auto& [kind, totals] : report.totals)
    totals_by_kind[kGarbageKindNames[static_cast<size_t>(kind)]] = {{"count", totals.count},
                                                                    {"size_bytes", totals.size_bytes}};
  return create_json_response({{"dry_run", options.is_dry_run},
                               {"cutoff_time_ms", options.cutoff_time_ms},
                               {"removed", totals_by_kind},
                               {"warnings", report.warnings}});
}

}  // namespace

void add_gc_route(HttpServer& server, ApiContext& context) {
  // The run's reservation may have to be the only one.
  server.add_route(
      {"POST", "/v1/gc", bind_handler(context, post_gc, /*body_copy_count=*/std::nullopt), kMaxGcRequestBytes});
}

}  // namespace exactsplit
