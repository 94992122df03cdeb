#include <map>

#include "model/enum_names.h"
#include "model/manifest_encoding.h"
#include "store/content_object.h"
#include "worker/api/handler.h"
#include "worker/api/request_memory.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

// A decoded manifest is several times larger than its request, so an import may have only this fraction of
// --memory-limit.
constexpr uint64_t kImportSizeDivisor = 8;

std::shared_ptr<const Manifest> find_manifest(ApiContext& context, const HttpRequest& request) {
  return load_manifest_for_request(context, request.path_parameters.at("digest"));
}

HttpResponse list_manifests(ApiContext& context, const HttpRequest& /*request*/) {
  std::map<std::string, int64_t> creation_times_ms;
  for (const std::string& prefix : {std::string("manifests/"), kRetainedPrefix + "manifests/"}) {
    for (const StoreEntry& entry : context.services.store.list(prefix)) {
      creation_times_ms.emplace(entry.key.substr(prefix.size()),
                                entry.modification_time.time_since_epoch() / std::chrono::milliseconds(1));
    }
  }
  nlohmann::json manifests = nlohmann::json::array();
  for (const auto& [digest, time_ms] : creation_times_ms)
    manifests.push_back({{"digest", digest}, {"creation_time_ms", time_ms}});
  return create_json_response({{"manifests", manifests}});
}

HttpResponse show_manifest(ApiContext& context, const HttpRequest& request) {
  const auto manifest = find_manifest(context, request);
  nlohmann::json columns = nlohmann::json::array();
  for (const ManifestColumn& column : manifest->columns) {
    columns.push_back({{"name", column.name},
                       {"kind", kColumnKindNames[static_cast<size_t>(column.kind)]},
                       {"edge_count", column.get_edge_count()},
                       {"sha256", column.sha256}});
  }
  return create_json_response({{"digest", manifest->compute_digest()}, {"format", 1}, {"columns", columns}});
}

uint64_t estimate_column_bytes(const ManifestColumn& column, uint64_t bytes_per_edge) {
  uint64_t size_bytes = column.get_edge_count() * bytes_per_edge;
  for (const std::string& category : column.categories) size_bytes += category.size();
  return size_bytes;
}

HttpResponse export_manifest(ApiContext& context, const HttpRequest& request) {
  constexpr uint64_t kTextBytesPerEdge = 40;
  constexpr uint64_t kChunkCopyCount = 4;  // As a JSON value, as text, with its framing, and the previous chunk.
  const auto manifest = find_manifest(context, request);
  uint64_t max_chunk_bytes = 0;
  for (const ManifestColumn& column : manifest->columns)
    max_chunk_bytes = std::max(max_chunk_bytes, estimate_column_bytes(column, kTextBytesPerEdge));
  return {.read_chunk = [manifest, index = size_t{0}]() mutable { return export_manifest_json(*manifest, index++); },
          .reservation = reserve_request_memory(context, kChunkCopyCount * max_chunk_bytes)};
}

HttpResponse export_encoded_manifest(ApiContext& context, const HttpRequest& request) {
  const auto manifest = find_manifest(context, request);
  uint64_t size_bytes = 0;
  for (const ManifestColumn& column : manifest->columns) size_bytes += estimate_column_bytes(column, sizeof(double));
  // The encoder's buffer may be copied once as it grows.
  auto reservation = reserve_request_memory(context, 2 * size_bytes);
  return {.body = encode_manifest(*manifest),
          .content_type = "application/octet-stream",
          .reservation = std::move(reservation)};
}

HttpResponse store_manifest(ApiContext& context, const Manifest& manifest) {
  const std::string digest = manifest.compute_digest();
  put_content_object(context.services.store, get_manifest_key(digest), encode_manifest(manifest));
  return create_json_response({{"digest", digest}});
}

HttpResponse import_manifest(ApiContext& context, const HttpRequest& request) {
  return store_manifest(context, import_manifest_json(request.body));
}

HttpResponse import_encoded_manifest(ApiContext& context, const HttpRequest& request) {
  return store_manifest(context, decode_untrusted_manifest(request.body));
}

}  // namespace

void add_manifest_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/v1/manifests", bind_handler(context, list_manifests)});
  server.add_route({"POST", "/v1/manifests", bind_handler(context, import_manifest, /*body_copy_count=*/1),
                    context.options.memory_limit / kImportSizeDivisor});
  server.add_route({"POST", "/v1/manifests/encoded", bind_handler(context, import_encoded_manifest),
                    context.options.memory_limit / kImportSizeDivisor});
  server.add_route({"GET", "/v1/manifests/:digest/encoded", bind_handler(context, export_encoded_manifest)});
  server.add_route({"GET", "/v1/manifests/:digest", bind_handler(context, show_manifest)});
  server.add_route({"GET", "/v1/manifests/:digest/export", bind_handler(context, export_manifest)});
}

}  // namespace exactsplit
