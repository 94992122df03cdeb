#include "worker/relay/object_relay.h"

#include "cache/memory_limit.h"
#include "common/hash.h"
#include "model/manifest_encoding.h"
#include "store/content_object.h"
#include "worker/relay/object_transfer.h"
#include "worker/runtime/log.h"
#include "worker/runtime/not_found_error.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

const std::string kRoutePrefix = "/internal/objects/";
// A downstream worker can learn of a job just before this worker starts its own fetch.
constexpr std::chrono::milliseconds kOwnFetchTimeout{250};
constexpr std::chrono::seconds kUpstreamRetryDelay{10};
// A manifest of this fraction of --memory-limit always fits, so each imported one can be read.
constexpr uint64_t kSmallManifestDivisor = 7;

}  // namespace

std::string append_checksum(const std::string& store_key, uint64_t checksum) {
  return fmt::format("{}@{:016x}", store_key, checksum);
}

void throw_manifest_not_found(const std::string& digest) {
  throw MissingObjectError(
      get_manifest_key(digest),
      fmt::format(
          "cannot find manifest={} in the store; create it with `exactsplit manifest freeze` or `manifest import`",
          digest));
}

ObjectRelay::ObjectRelay(Store& store, PeerClient peer_client, uint64_t cache_bytes, uint64_t memory_limit)
    : store_(store),
      peer_client_(std::move(peer_client)),
      memory_limit_(memory_limit),
      objects_(cache_bytes),
      manifests_(cache_bytes) {}

void ObjectRelay::add_routes(HttpServer& server) {
  for (const std::string directory : {"records/", "inventories/", "manifests/"}) {
    server.add_route({"GET", kRoutePrefix + directory + ":name", [this, directory](const HttpRequest& request) {
                        return serve_object(directory + request.path_parameters.at("name"));
                      }});
  }
}

std::shared_ptr<const Bytes> ObjectRelay::fetch_object(const std::string& key,
                                                       const std::optional<WorkerIdentity>& upstream) {
  std::unique_lock lock(mutex_);
  if (auto object = objects_.find(key)) return object;
  const auto [position, is_first_caller] = transfers_.try_emplace(key, std::make_shared<ObjectTransfer>());
  const std::shared_ptr<ObjectTransfer> transfer = position->second;
  lock.unlock();
  if (is_first_caller) {
    transfer_started_.notify_all();
    return run_transfer(key, upstream, *transfer);
  }
  if (auto object = transfer->wait_for_object()) return object;
  // The shared read began before this call, so it does not prove that the object is absent now.
  return read_from_store(key);
}

std::shared_ptr<const Bytes> ObjectRelay::read_from_store(const std::string& key) {
  const std::string store_key = key.substr(0, key.find('@'));
  std::optional<Bytes> bytes =
      key == store_key ? read_content_object(store_, key) : store_.get_without_barrier(store_key);
  if (bytes && key != store_key && key != append_checksum(store_key, compute_checksum(*bytes))) return nullptr;
  return bytes ? std::make_shared<const Bytes>(std::move(*bytes)) : nullptr;
}

std::shared_ptr<const Bytes> ObjectRelay::run_transfer(const std::string& key,
                                                       const std::optional<WorkerIdentity>& upstream,
                                                       ObjectTransfer& transfer) {
  try {
    auto object = upstream ? download_object(key, *upstream, transfer) : nullptr;
    if (!object) {
      object = read_from_store(key);
      transfer.set_object(object);
    }
    if (object) objects_.insert(key, object, object->size());
  } catch (...) {
    transfer.set_error(std::current_exception());
  }
  const std::scoped_lock lock(mutex_);
  transfers_.erase(key);
  return transfer.wait_for_object();
}

std::shared_ptr<const Bytes> ObjectRelay::download_object(const std::string& key, const WorkerIdentity& upstream,
                                                          ObjectTransfer& transfer) {
  if (const std::scoped_lock lock(mutex_);
      upstream.incarnation == failed_upstream_ && Clock::now() < upstream_retry_time_) {
    return nullptr;
  }
  try {
    peer_client_.download_response(upstream, {.path = kRoutePrefix + key},
                                   [&](ByteView chunk) { transfer.append_chunk(chunk); });
    return transfer.finish_stream();
  } catch (const Error& error) {
    log_info({}, "cannot fetch key={} from worker={}, reading the store: {}", key, upstream.api_address, error.what());
    const std::scoped_lock lock(mutex_);
    failed_upstream_ = upstream.incarnation;
    upstream_retry_time_ = Clock::now() + kUpstreamRetryDelay;
    return nullptr;
  }
}

void ObjectRelay::decode_object(const std::string& key, const std::optional<WorkerIdentity>& upstream,
                                const std::function<void(const Bytes&)>& decode) {
  for (const bool is_last_attempt : {false, true}) {
    const auto bytes = is_last_attempt ? read_from_store(key) : fetch_object(key, upstream);
    try {
      if (bytes) decode(*bytes);
      return;
    } catch (const Error& error) {
      objects_.erase(key);
      if (is_last_attempt) throw_internal("cannot load key={}: {}", key, error.what());
    }
  }
}

void ObjectRelay::evict_unused_objects() {
  if (const auto key = manifests_.find_unused_oversized_key()) manifests_.erase(*key);
  const auto key = objects_.find_unused_oversized_key();
  if (key && !key->starts_with("records/") && !manifests_.find(*key)) objects_.erase(*key);
}

void ObjectRelay::cache_object(const std::string& key, Bytes bytes) {
  const auto object = std::make_shared<const Bytes>(std::move(bytes));
  objects_.insert(key, object, object->size());
}

std::shared_ptr<ObjectTransfer> ObjectRelay::wait_for_transfer(const std::string& key) {
  std::unique_lock lock(mutex_);
  // A worker that has the decoded manifest will not fetch its bytes.
  transfer_started_.wait_for(lock, kOwnFetchTimeout,
                             [&] { return transfers_.contains(key) || objects_.find(key) || manifests_.find(key); });
  const auto position = transfers_.find(key);
  return position == transfers_.end() ? nullptr : position->second;
}

HttpResponse ObjectRelay::serve_object(const std::string& key) {
  std::shared_ptr<ObjectTransfer> transfer = wait_for_transfer(key);
  if (!transfer) {
    transfer = std::make_shared<ObjectTransfer>();
    transfer->set_object(fetch_object(key, std::nullopt));
  }
  return {.content_type = "application/octet-stream", .read_chunk = [transfer, offset = size_t{0}]() mutable {
            std::optional<Bytes> chunk = transfer->read_chunk(offset);
            if (chunk) offset += chunk->size();
            return chunk;
          }};
}

void ObjectRelay::check_manifest_size(const std::string& digest, uint64_t stored_size) const {
  const uint64_t sufficient_limit = compute_sufficient_memory_limit(stored_size);
  if (stored_size > memory_limit_ / kSmallManifestDivisor && sufficient_limit > memory_limit_) {
    throw_memory_refusal("cannot load manifest={}: its {} bytes need --memory-limit {}MiB", digest, stored_size,
                         sufficient_limit / kMebibyte);
  }
}

std::shared_ptr<const Manifest> ObjectRelay::load_manifest(const std::string& digest,
                                                           const std::optional<WorkerIdentity>& upstream,
                                                           ManifestContent content) {
  const std::string key = get_manifest_key(digest);
  const std::optional<uint64_t> stored_size = upstream ? std::nullopt : get_content_object_size(store_, key);
  const bool is_stored = upstream || stored_size;  // The caches outlive a restore of the store.
  check_manifest_size(digest, stored_size.value_or(0));
  if (auto manifest = manifests_.find(key); manifest && is_stored) return manifest;
  // Without its edges a manifest has no digest to check, so cached bytes might be those of a repaired object.
  if (content != ManifestContent::kComplete) objects_.erase(key);
  std::shared_ptr<const Manifest> manifest;
  const auto decode = [&](const Bytes& bytes) {
    manifest = content == ManifestContent::kComplete ? decode_complete_manifest(digest, bytes)
                                                     : std::make_shared<Manifest>(decode_manifest(bytes, content));
  };
  if (is_stored) decode_object(key, upstream, decode);
  if (!manifest) throw_manifest_not_found(digest);
  return manifest;
}

std::shared_ptr<const Manifest> ObjectRelay::decode_complete_manifest(const std::string& digest, const Bytes& bytes) {
  const std::string key = get_manifest_key(digest);
  const std::scoped_lock lock(decode_mutex_);
  if (auto manifest = manifests_.find(key)) return manifest;
  const auto manifest = std::make_shared<const Manifest>(decode_manifest(bytes));
  if (manifest->compute_digest() != digest) throw_internal("its content has digest={}", manifest->compute_digest());
  uint64_t size_bytes = 0;
  for (const ManifestColumn& column : manifest->columns) {
    size_bytes += column.edges.size() * sizeof(double) + column.categories.size() * sizeof(std::string);
  }
  return manifests_.insert(key, manifest, std::max<uint64_t>(size_bytes, bytes.size()));
}

}  // namespace exactsplit
