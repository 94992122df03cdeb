#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "input/inventory/file_list_memory.h"
#include "model/manifest_encoding.h"
#include "worker/api/routes.h"

// The reserve functions wait until the memory is free, and throw kUnavailable after kHttpMemoryTimeout. Destroying the
// result releases the memory.
namespace exactsplit {

struct Manifest;

// Part of a connection's own memory.
inline constexpr uint64_t kMaxUnreservedRequestBytes = uint64_t{64} << 10;

// The parsed copies of its body that a handler holds at once.
inline constexpr uint64_t kDefaultBodyCopyCount = 4;

// Returns the most memory that one request may reserve.
uint64_t compute_max_request_bytes(const ApiContext& context);

// The memory of a request that learns its demand as it proceeds. Not thread-safe.
class RequestMemory {
 public:
  // The server has reserved `body_size` bytes for the request.
  explicit RequestMemory(ApiContext& context, uint64_t body_size = 0)
      : context_(context), size_bytes_(body_size), reserved_bytes_(body_size) {}

  // Throws kRefused, naming a sufficient --memory-limit, if the total can never fit.
  void add_bytes(uint64_t size_bytes);

 private:
  ApiContext& context_;
  uint64_t size_bytes_;
  uint64_t reserved_bytes_;
  std::vector<std::shared_ptr<void>> reservations_;
};

// Reserves the memory of `copy_count` parsed copies of `body`. Throws kRefused, naming a sufficient --memory-limit, if
// they can never fit.
std::shared_ptr<void> reserve_document_memory(ApiContext& context, ByteView body, uint64_t copy_count);

// Reserves `size_bytes`, as for a response. A size that can never fit waits until it is alone, so that stored objects
// stay readable.
std::shared_ptr<void> reserve_request_memory(ApiContext& context, uint64_t size_bytes);

// The memory of a submission's parsed document, and of the objects that it cites. A submission that held the former
// while it waited for the latter would block itself and others. Not thread-safe.
class SubmissionMemory {
 public:
  // Throws as reserve_document_memory does if the document of `body` can never fit. The limit that the error names
  // also holds the state of the running job.
  SubmissionMemory(ApiContext& context, ByteView body);

  // Calls `attempt`, which parses the document, under its reservation. If no memory is free for an object, releases
  // that reservation, waits for the sum of both, and calls `attempt` again.
  HttpResponse run_attempts(const std::function<HttpResponse()>& attempt);

  // Calls ObjectRelay::load_manifest, with a reservation for the memory of decoding. Call it within `attempt`, and
  // destroy the result before the next call.
  std::shared_ptr<const Manifest> load_manifest(const std::string& digest,
                                                ManifestContent content = ManifestContent::kComplete);

  // Calls `load_list`, which loads a cited inventory. Call it within `attempt`.
  void run_with_file_list(const std::function<void(FileListMemory&)>& load_list);

 private:
  // Returns null if the memory is not free.
  std::shared_ptr<void> try_reserve_object(uint64_t size_bytes);

  // Makes run_attempts wait for `size_bytes`, or until a job has decoded the manifest of a nonempty `manifest_digest`.
  [[noreturn]] void abort_attempt(uint64_t size_bytes, const std::string& manifest_digest);

  ApiContext& context_;
  uint64_t document_bytes_;
  uint64_t object_bytes_ = 0;  // What run_attempts reserves beside document_bytes_.
  std::string manifest_digest_;
};

// Returns what a handler holds for `body` and its kDefaultBodyCopyCount parsed copies.
uint64_t estimate_request_memory(ByteView body);

// Returns an empty reservation for the file list of a request that holds `request_bytes`. A list that can never fit
// beside them is refused.
FileListMemory create_file_list_memory(ApiContext& context, uint64_t request_bytes = 0);

// Likewise for the listing of a submission. If jobs hold the cache, the listing may take up to 8 MiB of the slack in
// the process's memory, so that its job can be queued.
FileListMemory create_listing_memory(ApiContext& context, uint64_t request_bytes);

// Throws kUnavailable if `submission` is large and queued jobs already hold their share of the memory.
void check_queue_memory(const ApiContext& context, ByteView submission);

// Returns the limits that keep the server's connections and request bodies within --memory-limit.
HttpServerLimits create_server_limits(ApiContext& context);

}  // namespace exactsplit
