#include "worker/api/request_memory.h"

#include <algorithm>
#include <thread>

#include "common/descriptor_budget.h"
#include "model/json_memory.h"
#include "model/manifest.h"
#include "store/content_object.h"
#include "worker/engine/memory_budget.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

uint64_t compute_cache_bytes(const EngineOptions& options) {
  return MemoryBudget(options.memory_limit, options.thread_count).get_cache_bytes();
}

// Returns null as soon as `is_needed` is false.
std::shared_ptr<void> wait_for_memory(ApiContext& context, uint64_t size_bytes,
                                      const std::function<bool()>& is_needed) {
  if (size_bytes <= kMaxUnreservedRequestBytes) return nullptr;
  const auto deadline = std::chrono::steady_clock::now() + kHttpMemoryTimeout;
  while (is_needed()) {
    if (auto reservation = context.engine.try_reserve_request_memory(size_bytes)) return reservation;
    if (std::chrono::steady_clock::now() >= deadline || context.state == WorkerState::kStopping) {
      throw_unavailable(
          "cannot serve request: jobs and other requests use the {} bytes of memory that it needs; retry later",
          size_bytes);
    }
    std::this_thread::sleep_for(kHttpMemoryRetryInterval);
  }
  return nullptr;
}

}  // namespace

uint64_t compute_max_request_bytes(const ApiContext& context) {
  return compute_max_state_bytes(compute_cache_bytes(context.options));
}

void RequestMemory::add_bytes(uint64_t size_bytes) {
  size_bytes_ += size_bytes;
  if (size_bytes_ - reserved_bytes_ <= kMaxUnreservedRequestBytes) return;
  if (size_bytes_ > compute_max_request_bytes(context_)) {
    throw_refused("cannot serve the request within the worker's memory: its {} bytes need --memory-limit {}MiB",
                  size_bytes_, compute_sufficient_memory_limit(size_bytes_) / kMebibyte);
  }
  reservations_.push_back(reserve_request_memory(context_, size_bytes_ - reserved_bytes_));
  reserved_bytes_ = size_bytes_;
}

std::shared_ptr<void> reserve_request_memory(ApiContext& context, uint64_t size_bytes) {
  return wait_for_memory(context, size_bytes, [] { return true; });
}

std::shared_ptr<const Manifest> load_manifest_for_request(ApiContext& context, const std::string& digest,
                                                          ManifestContent content) {
  // The stored bytes, and the edges that they decode to.
  constexpr uint64_t kBytesPerStoredByte = 4;
  ObjectRelay& relay = context.services.object_relay;
  const auto needs_decoding = [&] { return !relay.has_decoded_manifest(digest); };
  const uint64_t stored_size =
      needs_decoding() ? get_content_object_size(context.services.store, get_manifest_key(digest)).value_or(0) : 0;
  const std::shared_ptr<void> reservation = wait_for_memory(context, kBytesPerStoredByte * stored_size, needs_decoding);
  const auto manifest = relay.load_manifest(digest, std::nullopt, content);
  return {std::make_shared<std::pair<std::shared_ptr<void>, std::shared_ptr<const Manifest>>>(reservation, manifest),
          manifest.get()};
}

std::shared_ptr<void> reserve_document_memory(ApiContext& context, ByteView body, uint64_t copy_count) {
  const uint64_t size_bytes = copy_count * estimate_json_memory(body);
  if (size_bytes + body.size() > compute_max_request_bytes(context)) {
    throw_refused("cannot parse the request within the worker's memory: its {} bytes need --memory-limit {}MiB",
                  body.size(), compute_sufficient_memory_limit(size_bytes + body.size()) / kMebibyte);
  }
  return reserve_request_memory(context, size_bytes);
}

FileListMemory create_file_list_memory(ApiContext& context) {
  return {compute_cache_bytes(context.options),
          [&context](uint64_t size_bytes) { return context.engine.try_reserve_request_memory(size_bytes); }};
}

void check_queue_memory(const ApiContext& context, ByteView submission) {
  constexpr uint64_t kMaxSmallRecordBytes = uint64_t{16} << 10;
  if (context.engine.is_queue_full() && estimate_json_memory(submission) > kMaxSmallRecordBytes) {
    throw_unavailable(
        "cannot submit the job: queued jobs fill their share of the worker's memory; retry later or cancel jobs");
  }
}

HttpServerLimits create_server_limits(ApiContext& context) {
  // A stalled TLS connection takes up to 128 KiB, so the connections take a sixteenth of the limit. The bodies leave
  // room for the largest document, so requests cannot deadlock.
  const uint64_t connection_count = std::max<uint64_t>(context.options.memory_limit / (2 * kMebibyte), 64);
  return {
      .max_connection_count = std::min<uint64_t>(connection_count, compute_descriptor_budget().http_connection_count),
      .max_total_body_size = compute_cache_bytes(context.options) / 32 * 3,
      .try_reserve_memory = std::bind_front(&JobEngine::try_reserve_request_memory, &context.engine)};
}

}  // namespace exactsplit
