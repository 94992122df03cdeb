#include <map>

#include "model/manifest_description.h"
#include "model/manifest_encoding.h"
#include "store/content_object.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/api/request_memory.h"
#include "worker/api/streamed_response.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

// A decoded manifest is several times larger than its request, so an import may have only this fraction of
// --memory-limit.
constexpr uint64_t kImportSizeDivisor = 8;

struct ColumnMemoryCost {
  uint64_t bytes_per_encoded_byte = 0;
  uint64_t bytes_per_edge = 0;
};

// A column is held encoded, decoded, and as the growing text that is hashed.
constexpr ColumnMemoryCost kDecodingCost{.bytes_per_encoded_byte = 5, .bytes_per_edge = 48};
// A column is held decoded, as a JSON value, as text, with its framing, and as the previous chunk.
constexpr ColumnMemoryCost kExportCost{.bytes_per_encoded_byte = 8, .bytes_per_edge = 144};

// Reserves the memory for the descriptions of all columns, and for processing the largest column.
class ColumnMemory {
 public:
  ColumnMemory(RequestMemory& memory, ColumnMemoryCost cost) : memory_(memory), cost_(cost) {}

  void reserve_encoded_column(uint64_t encoded_size) { reserve_peak(cost_.bytes_per_encoded_byte * encoded_size); }

  void reserve_decoded_column(ByteView column) {
    reserve_peak(cost_.bytes_per_encoded_byte * column.size() + cost_.bytes_per_edge * get_encoded_edge_count(column));
    memory_.add_bytes(kDescriptionBytes);
  }

 private:
  static constexpr uint64_t kDescriptionBytes = 512;  // With the copies that are hashed and sent.

  void reserve_peak(uint64_t size_bytes) {
    if (size_bytes > peak_bytes_) memory_.add_bytes(size_bytes - std::exchange(peak_bytes_, size_bytes));
  }

  RequestMemory& memory_;
  ColumnMemoryCost cost_;
  uint64_t peak_bytes_ = 0;
};

struct StoredManifest {
  std::shared_ptr<RequestMemory> memory;  // Suffices for one stream and any one column.
  VerifiedObject object;
  ManifestDescription description;
};

void describe_stored_columns(ApiContext& context, StoredManifest& manifest, ColumnMemoryCost cost) {
  ObjectReader reader(context.services.store, manifest.object, get_stream_chunk_size(context));
  const ManifestSource read_bytes = std::bind_front(&ObjectReader::read_bytes, &reader);
  ColumnMemory column_memory(*manifest.memory, cost);
  for (uint64_t remaining_count = read_manifest_column_count(read_bytes); remaining_count != 0; --remaining_count) {
    const uint64_t size = read_manifest_column_size(read_bytes);
    column_memory.reserve_encoded_column(std::min(size, manifest.object.size));
    const Bytes column = reader.read_bytes(size);
    column_memory.reserve_decoded_column(column);
    manifest.description.add_column(decode_manifest_column(column));
  }
}

// Checks the digest one column at a time, so that a manifest of any size is readable beside any job.
StoredManifest find_manifest(ApiContext& context, const HttpRequest& request, ColumnMemoryCost cost = kDecodingCost) {
  const std::string& digest = request.path_parameters.at("digest");
  const std::string key = get_manifest_key(digest);
  StoredManifest manifest{.memory = std::make_shared<RequestMemory>(context)};
  reserve_stream_memory(context, *manifest.memory);
  std::optional<VerifiedObject> object =
      verify_content_object(context.services.store, key, get_stream_chunk_size(context));
  if (!object) throw_manifest_not_found(digest);
  manifest.object = std::move(*object);
  describe_stored_columns(context, manifest, cost);
  if (const std::string content_digest = manifest.description.compute_digest(); content_digest != digest)
    throw_internal("cannot load key={}: its content has digest={}", key, content_digest);
  return manifest;
}

// Adds the modification time of each of `entries` by its name below `prefix`, unless that name has one.
void add_creation_times(const std::vector<StoreEntry>& entries, const std::string& prefix,
                        std::map<std::string, int64_t>& times_ms) {
  for (const StoreEntry& entry : entries) {
    times_ms.emplace(entry.key.substr(prefix.size()),
                     entry.modification_time.time_since_epoch() / std::chrono::milliseconds(1));
  }
}

HttpResponse list_manifests(ApiContext& context, const HttpRequest& request) {
  Store& store = context.services.store;
  std::map<std::string, int64_t> creation_times_ms;
  add_creation_times(list_content_copies(store, "manifests/"), "manifests/", creation_times_ms);
  if (!may_read_all(request)) {
    // The time at which another user stored the same manifest is no part of the response.
    std::map<std::string, int64_t> owned_times_ms;
    for (const Owner& owner : list_readable_owners(context, request)) {
      const std::string prefix = get_owner_prefix(owner) + "manifests/";
      add_creation_times(store.list(prefix), prefix, owned_times_ms);
    }
    std::erase_if(owned_times_ms, [&](const auto& entry) { return !creation_times_ms.contains(entry.first); });
    creation_times_ms = std::move(owned_times_ms);
  }
  nlohmann::json manifests = nlohmann::json::array();
  for (const auto& [digest, time_ms] : creation_times_ms)
    manifests.push_back({{"digest", digest}, {"creation_time_ms", time_ms}});
  return create_json_response({{"manifests", manifests}});
}

HttpResponse show_manifest(ApiContext& context, const HttpRequest& request) {
  const StoredManifest manifest = find_manifest(context, request);
  return {.body = manifest.description.format_document() + "\n", .reservation = manifest.memory};
}

HttpResponse export_manifest(ApiContext& context, const HttpRequest& request) {
  const StoredManifest manifest = find_manifest(context, request, kExportCost);
  const auto reader =
      std::make_shared<ObjectReader>(context.services.store, manifest.object, get_stream_chunk_size(context));
  const ManifestSource read_bytes = std::bind_front(&ObjectReader::read_bytes, reader);
  const auto read_column = [read_bytes] {
    return decode_manifest_column(read_bytes(read_manifest_column_size(read_bytes)));
  };
  const uint64_t column_count = read_manifest_column_count(read_bytes);
  const auto read_chunk = [=, index = size_t{0}]() mutable {
    // The reader detects a changed object when it reaches the end.
    if (index == column_count) reader->skip_bytes(reader->get_remaining_size());
    return export_manifest_json(column_count, index++, read_column);
  };
  return {.read_chunk = read_chunk, .reservation = manifest.memory};
}

HttpResponse export_encoded_manifest(ApiContext& context, const HttpRequest& request) {
  const StoredManifest manifest = find_manifest(context, request);
  HttpResponse response = stream_object(context, manifest.object, 0, manifest.memory);
  response.content_type = "application/octet-stream";
  return response;
}

HttpResponse store_encoded_manifest(ApiContext& context, const HttpRequest& request, const std::string& digest,
                                    ByteView bytes) {
  record_content_use(context.services.store, get_manifest_key(digest));
  put_content_object(context.services.store, get_manifest_key(digest), bytes);
  protect_content_object(context.services.store, get_manifest_key(digest));
  add_request_owner(context, request, get_manifest_key(digest));
  return create_json_response({{"digest", digest}});
}

HttpResponse store_manifest(ApiContext& context, const HttpRequest& request, const Manifest& manifest) {
  const std::string digest = manifest.compute_digest();
  return store_encoded_manifest(context, request, digest, encode_manifest(manifest));
}

HttpResponse import_manifest(ApiContext& context, const HttpRequest& request) {
  return store_manifest(context, request, import_manifest_json(request.body));
}

std::optional<std::string> check_imported_manifest(ApiContext& context, ByteView bytes) {
  RequestMemory memory(context, bytes.size());
  ColumnMemory column_memory(memory, kExportCost);
  try {
    return compute_canonical_digest(bytes, std::bind_front(&ColumnMemory::reserve_decoded_column, &column_memory));
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kInternal) throw;
    throw_refused("{}", error.what());
  }
}

HttpResponse import_encoded_manifest(ApiContext& context, const HttpRequest& request) {
  // An edge takes 1 to 8 encoded bytes, and a category at least 2 beside its std::string.
  constexpr uint64_t kMaxDecodedBytesPerByte = 20;
  const std::optional<std::string> digest = check_imported_manifest(context, request.body);
  RequestMemory memory(context, request.body.size());
  memory.add_bytes(request.body.size());  // put_content_object holds one copy at a time.
  if (digest) return store_encoded_manifest(context, request, *digest, request.body);
  memory.add_bytes(kMaxDecodedBytesPerByte * request.body.size());
  return store_manifest(context, request, decode_untrusted_manifest(request.body));
}

}  // namespace

void add_manifest_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/v1/manifests", bind_handler(context, list_manifests)});
  server.add_route({"POST", "/v1/manifests", bind_handler(context, import_manifest, /*body_copy_count=*/1),
                    context.options.memory_limit / kImportSizeDivisor});
  server.add_route(
      {"POST", "/v1/manifests/encoded", bind_handler(context, import_encoded_manifest, /*body_copy_count=*/0),
       std::max(context.options.memory_limit / kImportSizeDivisor, compute_max_request_bytes(context) / 2)});
  server.add_route({"GET", "/v1/manifests/:digest/encoded", bind_handler(context, export_encoded_manifest)});
  server.add_route({"GET", "/v1/manifests/:digest", bind_handler(context, show_manifest)});
  server.add_route({"GET", "/v1/manifests/:digest/export", bind_handler(context, export_manifest)});
}

}  // namespace exactsplit
