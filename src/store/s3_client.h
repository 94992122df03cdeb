#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "store/retry_budget.h"

namespace exactsplit {

struct S3Location {
  std::string bucket;
  std::string key;  // An object's key, or a prefix of keys.
};

// Parses "s3://BUCKET[/KEY]". Throws kRefused for other text.
S3Location parse_s3_uri(const std::string& uri);

// Returns `location` without leading and repeated slashes in its key, as releases up to 0.3.0 requested it.
S3Location merge_slashes(S3Location location);

struct S3ObjectInfo {
  std::string key;
  uint64_t size = 0;
  std::string etag;  // Empty if the server sends none.
  std::chrono::system_clock::time_point modification_time;
};

// Tools represent a directory by a key that ends in "/" or "_$folder$", or by an empty object with its name.
bool is_directory_placeholder(const S3ObjectInfo& object, const std::vector<S3ObjectInfo>& sorted_objects);

enum class ProbeExtent : uint8_t {
  kFirstObjects,  // The first page that has objects.
  kAllChildren,   // All objects whose keys have no "/" after the prefix.
};

struct S3Options {
  std::string endpoint_url;                  // If empty: get_configured_endpoint().
  std::chrono::milliseconds timeout{30000};  // No attempt starts later than this after the first one.
  bool is_paced = true;                      // Whether the requests to a bucket that throttles them are delayed.
  std::chrono::milliseconds stall_timeout{
      10000};  // Aborts a connection attempt, or a transfer below the minimum speed.
  // The requests a second that all workers together may send to a bucket. See divide_request_rate.
  double total_request_rate = std::numeric_limits<double>::infinity();
  // Otherwise the total rate delays requests only for 10 s after the server has throttled one.
  bool always_limits_rate = false;
  std::chrono::milliseconds credential_process_timeout{30000};
  // Whether a read over plain HTTP is repeated until two consecutive responses agree. It throws kUnavailable if none
  // do, except for a listing, whose objects may keep changing. A write is repeated if its status would refuse it.
  bool confirms_responses = false;
  // Limits the retries with a short backoff of a client that is not paced. Clients may share it.
  std::shared_ptr<RetryBudget> retry_budget = std::make_shared<RetryBudget>();
};

// An S3 client configured by the standard AWS_* variables and profile files. It contacts the instance or container
// metadata service only if EXACTSPLIT_INSTANCE_CREDENTIALS=1. Construction is free: the first request starts the SDK.
//
// Transient failures, such as incomplete responses, are retried until `timeout`, and then throw kUnavailable. So does a
// request that is denied three times, with the cause kAccessDenied. A missing bucket, an archived object, and a server
// that lacks ranges or continuation tokens throw kRefused. If `is_paced`, a throttled request is retried for as long as
// others to its bucket succeed. Thread-safe.
class S3Client {
 public:
  explicit S3Client(S3Options options = {});
  ~S3Client();

  // Returns the objects whose keys start with `prefix.key`, sorted by key. Omits those that `is_omitted` selects,
  // which is called once for each object as its page arrives, and the keys up to `start_after`.
  using ObjectPredicate = std::function<bool(const S3ObjectInfo&)>;
  [[nodiscard]] std::vector<S3ObjectInfo> list_objects(const S3Location& prefix, const ObjectPredicate& is_omitted = {},
                                                       const std::string& start_after = "");

  [[nodiscard]] std::optional<S3ObjectInfo> head_object(const S3Location& location);

  // Throws as list_objects does, but sends one small request. head_object takes a missing bucket for an absent object.
  void check_bucket(const S3Location& prefix);

  // For locations that the caller's access policy need not cover. They return nothing if the server keeps denying the
  // request while it allows listings of the key prefix `allowed_prefix`, or for probe_object of KEY/. The first such
  // call of probe_prefix for a prefix takes 3 s.
  [[nodiscard]] std::vector<S3ObjectInfo> probe_prefix(const S3Location& prefix, const std::string& allowed_prefix,
                                                       ProbeExtent extent = ProbeExtent::kFirstObjects);
  [[nodiscard]] std::optional<S3ObjectInfo> probe_object(const S3Location& location);

  [[nodiscard]] std::optional<Bytes> get_object(const S3Location& location);
  // The same for the first `max_size` bytes, which is positive. A server that ignores the range returns more.
  [[nodiscard]] std::optional<Bytes> get_object_prefix(const S3Location& location, uint64_t max_size);

  // Fills `destination` from `offset` on. The range must lie inside the object. Returns false if the object is absent
  // or its ETag differs from `etag`. Calls `count_response`, if it is set, after each successful request.
  [[nodiscard]] bool read_range(const S3Location& location, const std::string& etag, uint64_t offset,
                                std::span<char> destination, const std::function<void()>& count_response = {});

  void put_object(const S3Location& location, ByteView bytes);

  // Returns whether this call created the object, even if the response to the successful attempt was lost.
  bool put_object_if_absent(const S3Location& location, ByteView bytes);

  // The same in one request, but returns false if the response to the successful attempt was lost.
  bool try_create_object(const S3Location& location, ByteView bytes);

  // Creates or replaces `destination` within the server. Returns false if `source` is absent.
  [[nodiscard]] bool copy_object(const S3Location& source, const S3Location& destination);

  // Does nothing if the object is absent.
  void delete_object(const S3Location& location);

  // Returns the requests a second that the client should now send to `bucket` at most, or infinity.
  [[nodiscard]] double get_rate_limit(const std::string& bucket);

  // Limits the client to an equal share of S3Options::total_request_rate, until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> divide_request_rate(size_t worker_count);

  // Returns whether a bucket, or a low share of the total rate, has throttled a paced request in the last 10 s.
  [[nodiscard]] bool is_throttled() const;

  // See store/throttling_monitor.h. Counts only requests that are not paced.
  [[nodiscard]] uint32_t get_backoff_factor() const;

  // Returns the number of successful requests that one read needs at least: 2 if it is confirmed, else 1.
  [[nodiscard]] uint32_t get_requests_per_read();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns a client of input and output, which confirms responses. A worker has one, in its InputStorage. Throws as
// get_configured_request_rate does.
std::shared_ptr<S3Client> create_input_s3_client();

// Returns the process-wide client of stores. It is not paced, so a lease never waits behind reads of input.
S3Client& get_s3_store_client();

// Returns the server's URL from AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL or the profile, or "" for AWS.
std::string get_configured_endpoint();

}  // namespace exactsplit
