#include "worker/api/request_memory.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "common/descriptor_budget.h"
#include "jobs/memory/memory_demand.h"
#include "model/json_memory.h"
#include "model/manifest.h"
#include "step/program_traits.h"
#include "store/content_object.h"
#include "worker/admission/memory_budget.h"
#include "worker/api/submission_scan.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

uint64_t compute_cache_bytes(const EngineOptions& options) {
  return MemoryBudget(options.memory_limit, options.thread_count).get_cache_bytes();
}

class MemoryBusyError : public Error {
 public:
  explicit MemoryBusyError(uint64_t size_bytes)
      : Error(ErrorKind::kUnavailable,
              fmt::format(
                  "cannot serve request: jobs and other requests use the {} bytes of memory that it needs; retry later",
                  size_bytes)) {}
};

// Throws kRefused, with the cause kMemoryLimit, if the result can never fit.
uint64_t compute_document_bytes(const ApiContext& context, ByteView body, uint64_t copy_count,
                                bool is_submission = false) {
  const uint64_t copy_bytes = estimate_json_memory(body);
  const uint64_t size_bytes = copy_count * copy_bytes;
  if (size_bytes + body.size() > compute_max_request_bytes(context)) {
    const uint64_t parsing_limit = compute_sufficient_memory_limit(size_bytes + body.size());
    if (is_submission) {
      const uint64_t job_bytes =
          get_program_traits(scan_string_member(body, "kind")).parameter_copy_count * copy_bytes +
          estimate_unparsed_state_bytes(body);
      throw_memory_refusal(
          "cannot parse the request within the worker's memory: its job may need --memory-limit {}MiB, and parsing its "
          "{} bytes takes {}MiB",
          compute_sufficient_memory_limit(std::max(size_bytes, job_bytes) + body.size()) / kMebibyte, body.size(),
          parsing_limit / kMebibyte);
    }
    throw_memory_refusal("cannot parse the request within the worker's memory: its {} bytes need --memory-limit {}MiB",
                         body.size(), parsing_limit / kMebibyte);
  }
  return size_bytes;
}

// Returns null as soon as `is_needed` is false.
std::shared_ptr<void> wait_for_memory(ApiContext& context, uint64_t size_bytes,
                                      const std::function<bool()>& is_needed) {
  if (size_bytes <= kMaxUnreservedRequestBytes) return nullptr;
  const auto deadline = std::chrono::steady_clock::now() + kHttpMemoryTimeout;
  while (is_needed()) {
    if (auto reservation = context.engine.try_reserve_request_memory(size_bytes)) return reservation;
    if (std::chrono::steady_clock::now() >= deadline || context.state == WorkerState::kStopping) {
      throw MemoryBusyError(size_bytes);
    }
    std::this_thread::sleep_for(kHttpMemoryRetryInterval);
  }
  return nullptr;
}

// Returns null if the listings of all submissions would exceed their share of the process's memory.
std::shared_ptr<void> try_charge_unpooled_listing(uint64_t cache_bytes, uint64_t size_bytes) {
  constexpr uint64_t kMaxUnpooledListingBytes = 8 * kMebibyte;
  static std::atomic<uint64_t> charged_bytes = 0;
  const uint64_t total_bytes = charged_bytes += size_bytes;
  const std::shared_ptr<void> charge(&charged_bytes, [size_bytes](void*) { charged_bytes -= size_bytes; });
  // Under a low --memory-limit, the slack shrinks with the cache.
  return total_bytes <= std::min(kMaxUnpooledListingBytes, cache_bytes / 4) ? charge : nullptr;
}

FileListMemory create_memory_beside_request(const ApiContext& context, uint64_t request_bytes,
                                            FileListMemory::Reserver reserve) {
  // The job of such a request also holds copies of its document.
  constexpr uint64_t kRefusalMarginFactor = 2;
  const uint64_t cache_bytes = compute_cache_bytes(context.options);
  const uint64_t max_bytes = compute_max_committed_bytes(cache_bytes);
  const uint64_t free_bytes = max_bytes - std::min(request_bytes, compute_max_state_bytes(cache_bytes));
  // The peak of a list may take 15/16 of a cache. That of a small one may exceed free_bytes, which the process covers.
  return {std::min(cache_bytes, free_bytes / 15 * 16),
          [free_bytes, reserve = std::move(reserve)](uint64_t size_bytes) {
            return reserve(std::min(size_bytes, free_bytes));
          },
          [request_bytes] { return kRefusalMarginFactor * request_bytes; }};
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

SubmissionMemory::SubmissionMemory(ApiContext& context, ByteView body)
    : context_(context),
      document_bytes_(compute_document_bytes(context, body, kDefaultBodyCopyCount, /*is_submission=*/true)) {}

HttpResponse SubmissionMemory::run_attempts(const std::function<HttpResponse()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + kHttpMemoryTimeout;
  while (true) {
    std::shared_ptr<void> reservation = wait_for_memory(context_, document_bytes_ + object_bytes_, [this] {
      return object_bytes_ != 0 &&
             (manifest_digest_.empty() || !context_.services.object_relay.has_decoded_manifest(manifest_digest_));
    });
    if (!reservation) {
      object_bytes_ = 0;
      reservation = reserve_request_memory(context_, document_bytes_);
    }
    try {
      return attempt();
    } catch (const MemoryBusyError&) {
      if (std::chrono::steady_clock::now() >= deadline) throw;
    }
  }
}

std::shared_ptr<const Manifest> SubmissionMemory::load_manifest(const std::string& digest, ManifestContent content) {
  // The stored bytes, and the edges that they decode to.
  constexpr uint64_t kBytesPerStoredByte = 4;
  ObjectRelay& relay = context_.services.object_relay;
  const uint64_t stored_size =
      relay.has_decoded_manifest(digest)
          ? 0
          : get_content_object_size(context_.services.store, get_manifest_key(digest)).value_or(0);
  relay.check_manifest_size(digest, stored_size);
  const std::shared_ptr<void> reservation = try_reserve_object(kBytesPerStoredByte * stored_size);
  if (!reservation) abort_attempt(kBytesPerStoredByte * stored_size, digest);
  const auto manifest = relay.load_manifest(digest, std::nullopt, content);
  return {std::make_shared<std::pair<std::shared_ptr<void>, std::shared_ptr<const Manifest>>>(reservation, manifest),
          manifest.get()};
}

void SubmissionMemory::run_with_file_list(const std::function<void(FileListMemory&)>& load_list) {
  FileListMemory memory(compute_cache_bytes(context_.options),
                        std::bind_front(&SubmissionMemory::try_reserve_object, this));
  try {
    load_list(memory);
  } catch (const FileListBusyError&) {
    abort_attempt(memory.get_awaited_bytes(), "");
  }
}

std::shared_ptr<void> SubmissionMemory::try_reserve_object(uint64_t size_bytes) {
  size_bytes = std::min(size_bytes, compute_max_request_bytes(context_) - document_bytes_);
  if (size_bytes <= std::max(object_bytes_, kMaxUnreservedRequestBytes)) return {this, [](void*) {}};
  return context_.engine.try_reserve_request_memory(size_bytes - object_bytes_);
}

void SubmissionMemory::abort_attempt(uint64_t size_bytes, const std::string& manifest_digest) {
  object_bytes_ = size_bytes;
  manifest_digest_ = manifest_digest;
  throw MemoryBusyError(size_bytes);
}

std::shared_ptr<void> reserve_document_memory(ApiContext& context, ByteView body, uint64_t copy_count) {
  return reserve_request_memory(context, compute_document_bytes(context, body, copy_count));
}

uint64_t estimate_request_memory(ByteView body) {
  return body.size() + kDefaultBodyCopyCount * estimate_json_memory(body);
}

FileListMemory create_file_list_memory(ApiContext& context, uint64_t request_bytes) {
  return create_memory_beside_request(context, request_bytes,
                                      std::bind_front(&JobEngine::try_reserve_request_memory, &context.engine));
}

FileListMemory create_listing_memory(ApiContext& context, uint64_t request_bytes) {
  return create_memory_beside_request(context, request_bytes, [&context](uint64_t size_bytes) {
    const std::shared_ptr<void> reservation = context.engine.try_reserve_request_memory(size_bytes);
    return reservation ? reservation : try_charge_unpooled_listing(compute_cache_bytes(context.options), size_bytes);
  });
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
