#include <charconv>
#include <map>
#include <ranges>

#include "blocks/archive_records.h"
#include "blocks/block_store.h"
#include "model/json_field.h"
#include "worker/api/handler.h"
#include "worker/api/peer_responses.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/peer_client.h"

namespace exactsplit {
namespace {

const std::string kListRoute = "/internal/prepared";
const std::string kDropRoute = "/internal/prepared/drop";
constexpr std::chrono::seconds kDropTime{2};

// A path need not be UTF-8.
HttpResponse create_response(const nlohmann::json& document) {
  return {.body = document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

// Returns nothing for all inputs.
std::optional<uint64_t> parse_selection(const HttpRequest& request) {
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField field(document, "request");
  field.check_keys({"id"});
  const JsonField member = field.get_member("id");
  const std::string& text = member.get_string();
  if (text == "all") return std::nullopt;
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (format_input_id(id) != text)
    member.throw_invalid(R"(expected "all", or the 16 hexadecimal digits of a listed id)");
  return id;
}

HttpResponse describe_own_inputs(const std::vector<InputSummary>& inputs) {
  nlohmann::json rows = nlohmann::json::array();
  for (const InputSummary& input : inputs) {
    rows.push_back(nlohmann::json::array({input.label.id, input.label.description, input.totals.size_bytes,
                                          input.totals.block_count, input.use_time_ms}));
  }
  return create_response(rows);
}

HttpResponse list_own_inputs(ApiContext& context, const HttpRequest& /*request*/) {
  return describe_own_inputs(context.engine.get_block_store().list_inputs());
}

HttpResponse drop_own_inputs(ApiContext& context, const HttpRequest& request) {
  return describe_own_inputs(context.engine.get_block_store().drop_inputs(parse_selection(request)));
}

struct PreparedInput {
  InputSummary summary;
  uint64_t worker_count = 0;
  nlohmann::json outputs = nlohmann::json::array();
};

// Sums the responses of all workers to `request`.
HttpResponse describe_inputs(ApiContext& context, const HttpRequest& request,
                             const std::vector<ArchiveRecord>& records) {
  const std::vector<WorkerIdentity> workers = context.services.worker_directory.list_workers({});
  std::map<uint64_t, PreparedInput> inputs;
  const auto add_response = [&](const Bytes& response) {
    for (const nlohmann::json& row : nlohmann::json::parse(response)) {
      PreparedInput& input = inputs[row.at(0)];
      input.summary.label = {row.at(0), row.at(1)};
      input.summary.totals.size_bytes += row.at(2).get<uint64_t>();
      input.summary.totals.block_count += row.at(3).get<uint64_t>();
      input.summary.use_time_ms = std::max(input.summary.use_time_ms, row.at(4).get<int64_t>());
      ++input.worker_count;
    }
  };
  const auto fetch = [&](size_t index) { return context.peer_client.send_request(workers[index], request, kDropTime); };
  nlohmann::json unreachable_workers = nlohmann::json::array();
  for (const size_t index : collect_responses(workers.size(), context.options.memory_limit, fetch, add_response))
    unreachable_workers.push_back(workers[index].api_address);
  for (const ArchiveRecord& record : records) {
    inputs[record.input.id].summary.label = record.input;
    inputs[record.input.id].outputs.push_back(
        {{"uri", record.uri}, {"manifest", record.manifest}, {"size_bytes", record.size_bytes}});
  }
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [id, input] : inputs) {
    const InputSummary& summary = input.summary;
    rows.push_back({{"id", format_input_id(id)},
                    {"input", summary.label.description},
                    {"size_bytes", summary.totals.size_bytes},
                    {"block_count", summary.totals.block_count},
                    {"worker_count", input.worker_count},
                    {"use_time_ms", input.worker_count != 0 ? nlohmann::json(summary.use_time_ms) : nlohmann::json()},
                    {"outputs", input.outputs}});
  }
  std::ranges::stable_sort(rows.get_ref<nlohmann::json::array_t&>(), std::greater(),
                           [](const nlohmann::json& row) { return row.at("size_bytes").get<uint64_t>(); });
  return create_response({{"inputs", rows}, {"unreachable_workers", unreachable_workers}});
}

HttpResponse list_inputs(ApiContext& context, const HttpRequest& /*request*/) {
  return describe_inputs(context, {.path = kListRoute}, list_archive_records(context.services.store));
}

HttpResponse drop_inputs(ApiContext& context, const HttpRequest& request) {
  const std::optional<uint64_t> id = parse_selection(request);
  std::vector<ArchiveRecord> records = list_archive_records(context.services.store);
  std::erase_if(records, [&](const ArchiveRecord& record) { return id && record.input.id != id; });
  for (const ArchiveRecord& record : records) remove_archive_record(context.services.store, record);
  return describe_inputs(context, {.method = "POST", .path = kDropRoute, .body = request.body}, records);
}

}  // namespace

void add_prepared_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/v1/prepared", bind_handler(context, list_inputs)});
  server.add_route({"POST", "/v1/prepared/drop", bind_handler(context, drop_inputs)});
  server.add_route({"GET", kListRoute, bind_handler(context, list_own_inputs)});
  server.add_route({"POST", kDropRoute, bind_handler(context, drop_own_inputs)});
}

}  // namespace exactsplit
