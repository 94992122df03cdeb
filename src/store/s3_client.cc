#include "store/s3_client.h"

#include <aws/core/utils/HashingUtils.h>
#include <aws/core/utils/StringUtils.h>
#include <aws/s3/model/CopyObjectRequest.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/PutObjectRequest.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "common/descriptor_budget.h"
#include "common/hash.h"
#include "common/reading_scope.h"
#include "store/connection_queue.h"
#include "store/request_pacer.h"
#include "store/request_quota.h"
#include "store/s3_errors.h"
#include "store/s3_http_client.h"
#include "store/s3_sdk.h"
#include "store/s3_write_settings.h"
#include "store/span_stream.h"
#include "store/throttling_monitor.h"

namespace exactsplit {
namespace {

namespace s3 = Aws::S3::Model;
using Aws::Http::HttpResponseCode;
using Aws::S3::S3Error;

constexpr std::chrono::milliseconds kInitialBackoff{20};
constexpr std::chrono::milliseconds kMaxBackoff{1000};
// Paced requests use all of a server's rate, so a longer backoff would not make an unpaced retry likelier to succeed.
constexpr std::chrono::milliseconds kFastRetryBackoff{40};
constexpr int kFastRetriesPerPacedSuccess = 2;
// A further attempt may have refreshed credentials, or a clock that the SDK has corrected from the response.
constexpr int kMaxDenialCount = 3;
// If a server denies requests at random, a denial is followed by a success with a probability of at most 1/4.
constexpr int kDenialConfirmationCount = 12;
constexpr std::chrono::milliseconds kListingDenialConfirmationTime{3000};
constexpr size_t kMaxConfirmedDenialCount = 100'000;
constexpr int kMaxComparedResponseCount = 6;
constexpr std::chrono::seconds kThrottlingDuration{10};
constexpr const char* kWriterMetadataName = "exactsplit-writer";

template <typename Outcome>
bool has_error_status(const Outcome& outcome, HttpResponseCode status) {
  return !outcome.IsSuccess() && outcome.GetError().GetResponseCode() == status;
}

template <typename Outcome>
bool has_not_found_code(const Outcome& outcome) {
  return has_error_status(outcome, HttpResponseCode::NOT_FOUND) && !is_unexplained_not_found(outcome.GetError());
}

template <typename Outcome>
bool is_object_absent(const Outcome& outcome) {
  return has_not_found_code(outcome) && outcome.GetError().GetErrorType() != Aws::S3::S3Errors::NO_SUCH_BUCKET;
}

template <typename Outcome>
void check_outcome(const Outcome& outcome, std::string_view operation, const S3Location& location) {
  if (!outcome.IsSuccess()) throw_request_error(outcome.GetError(), operation, location);
}

// Returns whether the access policy may have caused the outcome. The response to a HEAD request has no error code.
bool is_forbidden(const s3::HeadObjectOutcome& outcome) {
  return has_error_status(outcome, HttpResponseCode::FORBIDDEN);
}

bool is_forbidden(const s3::ListObjectsV2Outcome& outcome) {
  return !outcome.IsSuccess() && outcome.GetError().GetErrorType() == Aws::S3::S3Errors::ACCESS_DENIED;
}

template <typename Request>
Request create_request(const S3Location& location) {
  // The SDK or libcurl removes these segments, so the request would name another object.
  const std::string path = '/' + location.key + '/';
  if (location.key.starts_with('/') || path.find("/./") != std::string::npos ||
      path.find("/../") != std::string::npos) {
    throw_refused(R"(cannot access "s3://{}/{}": a key must not begin with "/", or have the segment "." or "..")",
                  location.bucket, location.key);
  }
  Request request;
  request.SetBucket(location.bucket);
  request.SetKey(location.key);
  return request;
}

// The SDK resolves XML character references twice, and XML cannot represent every key. So keys are percent-encoded.
s3::ListObjectsV2Request create_list_request(const S3Location& prefix) {
  return s3::ListObjectsV2Request()
      .WithBucket(prefix.bucket)
      .WithPrefix(prefix.key)
      .WithEncodingType(s3::EncodingType::url);
}

std::string decode_key(const s3::ListObjectsV2Result& page, const s3::Object& object) {
  if (page.GetEncodingType() != s3::EncodingType::url) return object.GetKey();
  return Aws::Utils::StringUtils::URLDecode(object.GetKey().c_str());
}

// The SDK takes any body without an error code, even an empty one, for a complete last page.
s3::ListObjectsV2Outcome request_page(const Aws::S3::S3Client& client, s3::ListObjectsV2Request request) {
  std::stringbuf body;
  request.SetResponseStreamFactory([&body] { return Aws::New<Aws::IOStream>("", &body); });
  s3::ListObjectsV2Outcome outcome = client.ListObjectsV2(request);
  if (!outcome.IsSuccess()) return outcome;
  const s3::ListObjectsV2Result& page = outcome.GetResult();
  if (body.view().find("</IsTruncated>") == std::string_view::npos)
    return create_response_error("the response is no ListBucketResult with IsTruncated");
  const std::string& token = page.GetNextContinuationToken();
  if (page.GetIsTruncated() && !token.empty() && token == request.GetContinuationToken())
    return create_response_error("NextContinuationToken equals the request's token");
  for (const s3::Object& object : page.GetContents()) {
    if (!object.KeyHasBeenSet() || !object.SizeHasBeenSet() || !object.LastModifiedHasBeenSet())
      return create_response_error("a listed object lacks Key, Size or LastModified");
    if (const std::string key = decode_key(page, object); !key.starts_with(request.GetPrefix()))
      return create_response_error(fmt::format("the listed key {:?} lacks the requested prefix", key));
  }
  return outcome;
}

// Like request_page, for a bucket that lists only prefixes that end with '/', and has no StartAfter.
s3::ListObjectsV2Outcome request_directory_page(const Aws::S3::S3Client& client,
                                                const s3::ListObjectsV2Request& request) {
  const std::string& prefix = request.GetPrefix();
  auto directory_request = create_list_request({request.GetBucket(), prefix.substr(0, prefix.rfind('/') + 1)});
  if (request.DelimiterHasBeenSet()) directory_request.SetDelimiter(request.GetDelimiter());
  if (request.MaxKeysHasBeenSet()) directory_request.SetMaxKeys(request.GetMaxKeys());
  if (request.ContinuationTokenHasBeenSet()) directory_request.SetContinuationToken(request.GetContinuationToken());
  s3::ListObjectsV2Outcome outcome = request_page(client, directory_request);
  if (!outcome.IsSuccess()) return outcome;
  s3::ListObjectsV2Result& page = outcome.GetResult();
  Aws::Vector<s3::Object> objects = page.GetContents();
  std::erase_if(objects, [&](const s3::Object& object) {
    const std::string key = decode_key(page, object);
    return !key.starts_with(prefix) || key <= request.GetStartAfter();
  });
  page.SetContents(std::move(objects));
  return outcome;
}

// What a bucket may require, which the client learns from its rejection of a request.
enum class BucketRequirement : uint8_t {
  kContentChecksum,  // As with Object Lock.
  kDirectoryListing  // As an S3 Express directory bucket.
};

bool may_lack_requirement(const S3Error& error) {
  const std::string& code = error.GetExceptionName();
  return code == "InvalidRequest" || code == "MissingContentMD5" || code == "NotImplemented";
}

void append_objects(const s3::ListObjectsV2Result& page, std::vector<S3ObjectInfo>& objects) {
  for (const s3::Object& object : page.GetContents()) {
    objects.push_back({decode_key(page, object), static_cast<uint64_t>(object.GetSize()), object.GetETag(),
                       object.GetLastModified().UnderlyingTimestamp()});
  }
}

std::string format_range(uint64_t offset, size_t size) { return fmt::format("bytes={}-{}", offset, offset + size - 1); }

// A server may answer a request for the whole object without Content-Range.
bool has_range(const s3::GetObjectResult& result, uint64_t offset, size_t size) {
  if (result.GetContentRange().empty()) return offset == 0 && std::cmp_equal(result.GetContentLength(), size);
  return result.GetContentRange().starts_with(fmt::format("bytes {}-{}/", offset, offset + size - 1));
}

// Stores the body in `destination` if the response has the requested range. Unless `is_in_place`, it must be copied.
s3::GetObjectOutcome request_range(const Aws::S3::S3Client& client, const s3::GetObjectRequest& request,
                                   uint64_t offset, std::span<char> destination, bool is_in_place) {
  s3::GetObjectOutcome outcome = client.GetObject(request);
  if (!outcome.IsSuccess()) return outcome;
  const s3::GetObjectResult& result = outcome.GetResult();
  if (request.IfMatchHasBeenSet() && result.GetETag().empty()) return create_response_error("the response has no ETag");
  if (!has_range(result, offset, destination.size())) return outcome;
  // Content-Length is absent from a chunked response.
  const std::streamoff size = is_in_place ? std::streamoff(result.GetBody().tellp())
                                          : result.GetBody().read(destination.data(), std::ssize(destination)).gcount();
  if (size == std::ssize(destination)) return outcome;
  return create_response_error(fmt::format("received {} bytes, expected {}", size, destination.size()));
}

// The response to a HEAD request has no error code. So a 404 without the request id of an S3 server may come from a
// gateway, and counts as an absence only if the response to a GET request has such a code.
s3::HeadObjectOutcome request_head(const Aws::S3::S3Client& client, const s3::HeadObjectRequest& request) {
  s3::HeadObjectOutcome outcome = client.HeadObject(request);
  if (outcome.IsSuccess() || !is_unexplained_not_found(outcome.GetError())) return outcome;
  S3Error error = outcome.GetError();
  if (!error.ResponseHeaderExists("x-amz-request-id")) {
    const s3::GetObjectOutcome confirmation = client.GetObject(
        s3::GetObjectRequest().WithBucket(request.GetBucket()).WithKey(request.GetKey()).WithRange("bytes=0-0"));
    if (confirmation.IsSuccess() || has_error_status(confirmation, HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE))
      return create_response_error("HEAD gives the status 404 for an object that GET finds");
    if (!has_not_found_code(confirmation)) return confirmation.GetError();
  }
  error.SetExceptionName("NotFound");
  return error;
}

S3ObjectInfo convert_head_result(const std::string& key, const s3::HeadObjectResult& result) {
  return {key, static_cast<uint64_t>(result.GetContentLength()), result.GetETag(),
          result.GetLastModified().UnderlyingTimestamp()};
}

uint64_t compute_head_checksum(const s3::HeadObjectResult& result) {
  return compute_checksum(result.GetETag(), result.GetContentLength());
}

// Omits the continuation token, which may differ between equal pages.
uint64_t compute_page_checksum(const s3::ListObjectsV2Result& page) {
  uint64_t checksum = page.GetIsTruncated() ? 1 : 0;
  for (const s3::Object& object : page.GetContents()) {
    checksum = compute_checksum(decode_key(page, object), checksum + object.GetSize());
    checksum = compute_checksum(object.GetETag(), checksum);
  }
  return checksum;
}

constexpr std::chrono::seconds kInputThrottlingRetention{60};
std::atomic<std::chrono::steady_clock::time_point> input_throttling_end_time;

// Returns the short backoffs that one successful store request allows. They must not starve throttled input, which may
// share the server's limit. Otherwise they suffice for a server that rejects 9 of 10 requests at any rate.
int count_store_retry_tokens() {
  constexpr int kFastRetriesPerStoreSuccess = 10;
  return std::chrono::steady_clock::now() < input_throttling_end_time.load() ? 1 : kFastRetriesPerStoreSuccess;
}

// The store may retry sooner while the input's requests succeed, because those may use the server's whole rate.
std::shared_ptr<RetryBudget> get_process_retry_budget() {
  static const auto* const budget = new std::shared_ptr(std::make_shared<RetryBudget>());
  return *budget;
}

}  // namespace

class S3Client::Implementation {
 public:
  explicit Implementation(S3Options options) : options_(std::move(options)) {}

  // Calls `send_attempt(sdk_client)` with randomized exponential backoff, and returns the last outcome.
  template <typename Function>
  auto send_with_retries(const std::string& bucket, const Function& send_attempt,
                         int max_denial_count = kMaxDenialCount, size_t body_size_bytes = 0) {
    RequestPacer& pacer = get_pacer(bucket);
    wait_to_send(pacer);
    auto deadline = std::chrono::steady_clock::now() + options_.timeout;
    int denial_count = 0;
    int slow_attempt_count = 0;
    for (auto backoff = kInitialBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
      const Aws::S3::S3Client& client = get_sdk_client(bucket);
      credentials_->refresh_credentials();
      const TransferHint hint(body_size_bytes, slow_attempt_count);
      const auto start_time = std::chrono::steady_clock::now();
      auto outcome = send_queued_attempt(client, send_attempt);
      if (outcome.IsSuccess()) {
        pacer.record_success();
        options_.retry_budget->add_tokens(options_.is_paced ? kFastRetriesPerPacedSuccess : count_store_retry_tokens());
        ReadingScope::record_operation();
        return outcome;
      }
      const S3Error& error = outcome.GetError();
      if (std::chrono::steady_clock::now() - start_time >= options_.stall_timeout) ++slow_attempt_count;
      if (is_denial(error)) credentials_->record_denial();
      if (options_.is_paced && is_throttling(error)) {
        pacer.record_throttling();
        input_throttling_end_time = std::chrono::steady_clock::now() + kInputThrottlingRetention;
        throttling_end_time_ = limit_end_time_ = std::chrono::steady_clock::now() + kThrottlingDuration;
        deadline = std::max(deadline, pacer.get_last_success_time() + options_.timeout);
      } else if (is_throttling(error)) {
        throttling_monitor_.record_throttling(std::chrono::steady_clock::now());
        backoff = std::max(backoff, kInitialBackoff * static_cast<int64_t>(get_backoff_factor()));
      }
      const bool has_moved = &get_sdk_client(bucket, find_bucket_region(error)) != &client;
      const bool may_retry = has_moved || (is_denial(error) ? ++denial_count < max_denial_count : is_transient(error));
      if (!may_retry || std::chrono::steady_clock::now() + backoff > deadline) return outcome;
      std::random_device random_device;
      const double jitter = std::uniform_real_distribution(0.5, 1.0)(random_device);
      if (options_.is_paced || !is_throttling(error)) {
        std::this_thread::sleep_for(backoff * jitter);
      } else if (wait_for_retry_token(backoff, jitter)) {
        backoff = kInitialBackoff;
      }
      wait_to_send(pacer);
    }
  }

  // Returns send_attempt(meets_requirement), which is false unless the bucket rejects that.
  template <typename Function>
  std::invoke_result_t<Function, bool> send_as_required(const std::string& bucket, BucketRequirement requirement,
                                                        const Function& send_attempt) {
    std::unique_lock lock(mutex_);
    const bool is_required = bucket_requirements_.contains({bucket, requirement});
    lock.unlock();
    auto outcome = send_attempt(is_required);
    if (is_required || outcome.IsSuccess() || !may_lack_requirement(outcome.GetError())) return outcome;
    auto second_outcome = send_attempt(true);
    if (!second_outcome.IsSuccess()) return second_outcome;
    lock.lock();
    bucket_requirements_.emplace(bucket, requirement);
    return second_outcome;
  }

  s3::ListObjectsV2Outcome send_page_attempt(const Aws::S3::S3Client& client, const s3::ListObjectsV2Request& request) {
    if ((request.GetPrefix().empty() || request.GetPrefix().ends_with('/')) && !request.StartAfterHasBeenSet())
      return request_page(client, request);
    return send_as_required(request.GetBucket(), BucketRequirement::kDirectoryListing, [&](bool lists_directory) {
      return lists_directory ? request_directory_page(client, request) : request_page(client, request);
    });
  }

  bool needs_confirmation() {
    if (!options_.confirms_responses) return false;
    std::call_once(scheme_flag_, [this] {
      const std::string url = options_.endpoint_url.empty() ? get_configured_endpoint() : options_.endpoint_url;
      uses_plain_http_ = Aws::Utils::StringUtils::ToLower(url.c_str()).starts_with("http://");
    });
    return uses_plain_http_;
  }

  // Returns the last outcome of `send_request`. See S3Options::confirms_responses. Two outcomes agree if their results
  // have the same `compute_result_checksum`, or their errors the same status.
  template <typename Function, typename Checksum>
  std::invoke_result_t<Function> send_until_confirmed(const Function& send_request,
                                                      const Checksum& compute_result_checksum) {
    if (!needs_confirmation()) return send_request();
    std::optional<uint64_t> previous_checksum;
    for (int response_count = 1;; ++response_count) {
      auto outcome = send_request();
      if (!outcome.IsSuccess() && (is_transient(outcome.GetError()) || is_denial(outcome.GetError()))) return outcome;
      const uint64_t checksum = outcome.IsSuccess() ? compute_result_checksum(outcome.GetResult())
                                                    : static_cast<uint64_t>(outcome.GetError().GetResponseCode());
      if (std::exchange(previous_checksum, checksum) == checksum) return outcome;
      if (response_count < kMaxComparedResponseCount) continue;
      if (std::is_same_v<decltype(outcome), s3::ListObjectsV2Outcome>) return outcome;
      return create_response_error(fmt::format(
          "no two consecutive of {} responses agree, so they may be corrupted in transit; use an https:// endpoint",
          response_count));
    }
  }

  // Like send_with_retries, but the outcome is_forbidden only if the access policy excludes the request: the server
  // denies it many times, and for `confirmation_time`, while it allows every listing of `allowed_prefix`. A denial of
  // that listing throws. Until the request with the name `probe_name` succeeds, later calls skip this confirmation.
  template <typename Function>
  auto send_probe(const std::string& probe_name, const S3Location& allowed_prefix,
                  std::chrono::milliseconds confirmation_time, const Function& send_attempt) {
    auto outcome = send_with_retries(allowed_prefix.bucket, send_attempt);
    if (is_forbidden(outcome) && !is_denial_confirmed(probe_name)) {
      const auto request = create_list_request(allowed_prefix).WithMaxKeys(1);
      const auto list_allowed_prefix = [&](auto& client) { return send_page_attempt(client, request); };
      for (int index = 0; index < kDenialConfirmationCount && is_forbidden(outcome); ++index) {
        std::this_thread::sleep_for(confirmation_time / kDenialConfirmationCount);
        check_outcome(send_with_retries(allowed_prefix.bucket, list_allowed_prefix, 1), "list", allowed_prefix);
        outcome = send_with_retries(allowed_prefix.bucket, send_attempt, 1);
      }
    }
    const std::lock_guard lock(mutex_);
    if (confirmed_denials_.size() == kMaxConfirmedDenialCount) confirmed_denials_.clear();
    if (is_forbidden(outcome)) {
      confirmed_denials_.insert(probe_name);
    } else {
      confirmed_denials_.erase(probe_name);
    }
    return outcome;
  }

  // Returns the objects of `first_page` and the following pages, sorted by key. Stops early after `min_object_count`.
  std::vector<S3ObjectInfo> collect_pages(s3::ListObjectsV2Request request, s3::ListObjectsV2Outcome first_page,
                                          size_t min_object_count = SIZE_MAX, const ObjectPredicate& is_omitted = {}) {
    const S3Location prefix{request.GetBucket(), request.GetPrefix()};
    std::vector<S3ObjectInfo> objects;
    for (auto outcome = std::move(first_page);; outcome = send_list(request)) {
      check_outcome(outcome, "list", prefix);
      const auto previous_count = std::ssize(objects);
      append_objects(outcome.GetResult(), objects);
      if (is_omitted)
        objects.erase(std::remove_if(objects.begin() + previous_count, objects.end(), is_omitted), objects.end());
      if (!outcome.GetResult().GetIsTruncated() || objects.size() >= min_object_count) break;
      request.SetContinuationToken(outcome.GetResult().GetNextContinuationToken());
      if (request.GetContinuationToken().empty()) {
        throw_refused(
            "cannot list \"s3://{}/{}\": a truncated page has no NextContinuationToken; the server must support "
            "ListObjectsV2",
            prefix.bucket, prefix.key);
      }
    }
    std::ranges::sort(objects, {}, &S3ObjectInfo::key);
    return objects;
  }

  RequestPacer& get_pacer(const std::string& bucket) {
    const std::lock_guard lock(mutex_);
    return pacers_by_bucket_[bucket];
  }

  [[nodiscard]] RequestQuota& get_quota() const { return *quota_; }
  [[nodiscard]] bool is_throttled() const { return std::chrono::steady_clock::now() < throttling_end_time_.load(); }
  [[nodiscard]] uint32_t get_backoff_factor() const {
    return throttling_monitor_.get_backoff_factor(std::chrono::steady_clock::now());
  }

  std::optional<s3::HeadObjectResult> send_head(const S3Location& location) {
    const auto request = create_request<s3::HeadObjectRequest>(location);
    const auto send_attempt = [&](auto& client) { return request_head(client, request); };
    auto outcome =
        send_until_confirmed([&] { return send_with_retries(location.bucket, send_attempt); }, compute_head_checksum);
    if (is_object_absent(outcome)) return std::nullopt;
    check_outcome(outcome, "stat", location);
    return outcome.GetResultWithOwnership();
  }

  // Like send_with_retries, but see S3Options::confirms_responses. Callers confirm the status 412 with a HEAD request,
  // and the body's error code confirms the status 404.
  template <typename Function>
  auto send_write(const std::string& bucket, const Function& send_attempt) {
    const auto send_request = [&] { return send_with_retries(bucket, send_attempt); };
    auto outcome = send_request();
    if (outcome.IsSuccess() || !needs_confirmation() || is_transient(outcome.GetError()) ||
        is_denial(outcome.GetError()) || has_not_found_code(outcome) ||
        has_error_status(outcome, HttpResponseCode::PRECONDITION_FAILED)) {
      return outcome;
    }
    return send_until_confirmed(send_request, [](const auto& /*result*/) { return uint64_t{0}; });
  }

  s3::PutObjectOutcome send_put(s3::PutObjectRequest request, ByteView bytes) {
    const S3WriteSettings settings = read_s3_write_settings();
    settings.add_encryption_headers(request);
    if (settings.uses_generation_match && request.IfNoneMatchHasBeenSet()) {
      // The SDK has no other hook between its signature and the transfer. Its request is no constant object.
      request.SetRequestSignedHandler([this](const Aws::Http::HttpRequest& signed_request) {
        convert_to_generation_match(const_cast<Aws::Http::HttpRequest&>(signed_request),
                                    credentials_->GetAWSCredentials());
      });
    }
    return send_write(request.GetBucket(), [&](auto& client) {
      return send_as_required(request.GetBucket(), BucketRequirement::kContentChecksum, [&](bool has_checksum) {
        using Aws::Utils::HashingUtils;
        s3::PutObjectRequest attempt = request;
        attempt.SetBody(std::make_shared<std::stringstream>(Bytes(bytes)));
        if (has_checksum)
          attempt.SetContentMD5(HashingUtils::Base64Encode(HashingUtils::CalculateMD5(*attempt.GetBody())));
        return client.PutObject(attempt);
      });
    });
  }

  s3::GetObjectOutcome send_range_request(const S3Location& location, const std::string& etag, uint64_t offset,
                                          std::span<char> destination, const std::function<void()>& count_response) {
    auto request = create_request<s3::GetObjectRequest>(location);
    if (!etag.empty()) request.SetIfMatch(etag);
    request.SetRange(format_range(offset, destination.size()));
    // A smaller destination might not hold an error's body.
    const bool is_in_place = destination.size() >= size_t{16} << 10;
    if (is_in_place) request.SetResponseStreamFactory([destination] { return Aws::New<SpanStream>("", destination); });
    auto outcome = send_with_retries(
        location.bucket, [&](auto& client) { return request_range(client, request, offset, destination, is_in_place); },
        kMaxDenialCount, destination.size());
    if (outcome.IsSuccess() && count_response) count_response();
    return outcome;
  }

  s3::ListObjectsV2Outcome send_list(const s3::ListObjectsV2Request& request) {
    const auto send_attempt = [&](auto& client) { return send_page_attempt(client, request); };
    return send_until_confirmed([&] { return send_with_retries(request.GetBucket(), send_attempt); },
                                compute_page_checksum);
  }

 private:
  void wait_to_send(RequestPacer& pacer) {
    if (ConnectionPriorityScope::is_active()) return pacer.record_priority_request();
    // A higher rate delays only bursts of small requests.
    constexpr double kMaxThrottlingRate = 256;
    const bool is_limited = options_.always_limits_rate || std::chrono::steady_clock::now() < limit_end_time_.load();
    const double max_rate = is_limited ? quota_->get_own_rate() : std::numeric_limits<double>::infinity();
    if (pacer.wait_to_send(max_rate) && max_rate < kMaxThrottlingRate)
      throttling_end_time_ = std::chrono::steady_clock::now() + kThrottlingDuration;
  }

  // Paced requests bypass the queue: each read of a job would wait there behind all stalled reads of other jobs.
  template <typename Function>
  std::invoke_result_t<const Function&, const Aws::S3::S3Client&> send_queued_attempt(const Aws::S3::S3Client& client,
                                                                                      const Function& send_attempt) {
    std::call_once(queue_flag_, [this] {
      const int64_t connection_count = compute_descriptor_budget().s3_connection_count;
      if (!options_.is_paced && connection_count < kMaxS3ConnectionCount) connection_queue_.emplace(connection_count);
    });
    if (!connection_queue_) return send_attempt(client);
    connection_queue_->acquire_connection();
    const auto release_connection = [](ConnectionQueue* queue) { queue->release_connection(); };
    const std::unique_ptr<ConnectionQueue, decltype(release_connection)> guard(&*connection_queue_);
    return send_attempt(client);
  }

  // Returns true as soon as the retry budget allows a retry, or false after `backoff` times `jitter`.
  bool wait_for_retry_token(std::chrono::milliseconds backoff, double jitter) {
    for (; backoff.count() > 0; backoff -= kFastRetryBackoff) {
      std::this_thread::sleep_for(std::min(backoff, kFastRetryBackoff) * jitter);
      if (options_.retry_budget->try_acquire_token()) return true;
    }
    return false;
  }

  bool is_denial_confirmed(const std::string& probe_name) {
    const std::lock_guard lock(mutex_);
    return confirmed_denials_.contains(probe_name);
  }

  // Returns the client for the bucket's region, which becomes `new_region` unless that is empty.
  const Aws::S3::S3Client& get_sdk_client(const std::string& bucket, const std::string& new_region = "") {
    const std::lock_guard lock(mutex_);
    std::string& region = regions_by_bucket_[bucket];
    if (!new_region.empty()) region = new_region;
    std::unique_ptr<Aws::S3::S3Client>& client = sdk_clients_by_region_[region];
    if (!credentials_) credentials_ = create_credentials_provider(options_);
    if (!client) client = create_sdk_client(options_, region, credentials_);
    return *client;
  }

  const S3Options options_;
  const std::shared_ptr<RequestQuota> quota_ = std::make_shared<RequestQuota>(options_.total_request_rate);
  std::once_flag queue_flag_;
  std::optional<ConnectionQueue> connection_queue_;  // Set under queue_flag_, and only at a low descriptor limit.
  std::once_flag scheme_flag_;
  bool uses_plain_http_ = false;  // Set under scheme_flag_.
  std::atomic<std::chrono::steady_clock::time_point> throttling_end_time_;
  std::atomic<std::chrono::steady_clock::time_point> limit_end_time_;  // Only the server's throttling extends it.
  ThrottlingMonitor throttling_monitor_;
  std::mutex mutex_;
  std::shared_ptr<S3CredentialsProvider> credentials_;  // Constant after the first call of get_sdk_client.
  std::set<std::string> confirmed_denials_;
  std::set<std::pair<std::string, BucketRequirement>> bucket_requirements_;
  std::map<std::string, RequestPacer> pacers_by_bucket_;
  std::map<std::string, std::string> regions_by_bucket_;  // An empty region is the configured one.
  std::map<std::string, std::unique_ptr<Aws::S3::S3Client>> sdk_clients_by_region_;
};

S3Client::S3Client(S3Options options) : implementation_(std::make_unique<Implementation>(std::move(options))) {}

S3Client::~S3Client() = default;

std::vector<S3ObjectInfo> S3Client::list_objects(const S3Location& prefix, const ObjectPredicate& is_omitted,
                                                 const std::string& start_after) {
  auto request = create_list_request(prefix);
  if (!start_after.empty()) request.SetStartAfter(start_after);
  auto objects = implementation_->collect_pages(request, implementation_->send_list(request), SIZE_MAX, is_omitted);
  record_existing_bucket(prefix.bucket);
  return objects;
}

std::optional<S3ObjectInfo> S3Client::head_object(const S3Location& location) {
  const auto result = implementation_->send_head(location);
  if (!result) return std::nullopt;
  return convert_head_result(location.key, *result);
}

void S3Client::check_bucket(const S3Location& prefix) {
  check_outcome(implementation_->send_list(create_list_request(prefix).WithMaxKeys(1)), "list", prefix);
}

std::vector<S3ObjectInfo> S3Client::probe_prefix(const S3Location& prefix, const std::string& allowed_prefix,
                                                 ProbeExtent extent) {
  auto request = create_list_request(prefix);
  if (extent == ProbeExtent::kAllChildren) request.SetDelimiter("/");
  const auto send_request = [&] {
    return implementation_->send_probe(
        fmt::format("list {}/{}", prefix.bucket, prefix.key), {prefix.bucket, allowed_prefix},
        kListingDenialConfirmationTime,
        [&](auto& client) { return implementation_->send_page_attempt(client, request); });
  };
  auto outcome = implementation_->send_until_confirmed(send_request, compute_page_checksum);
  if (is_forbidden(outcome)) return {};
  return implementation_->collect_pages(request, std::move(outcome),
                                        extent == ProbeExtent::kAllChildren ? SIZE_MAX : 1);
}

std::optional<S3ObjectInfo> S3Client::probe_object(const S3Location& location) {
  const auto request = create_request<s3::HeadObjectRequest>(location);
  const auto send_request = [&] {
    return implementation_->send_probe(fmt::format("stat {}/{}", location.bucket, location.key),
                                       {location.bucket, location.key + '/'}, {},
                                       [&](auto& client) { return request_head(client, request); });
  };
  const auto outcome = implementation_->send_until_confirmed(send_request, compute_head_checksum);
  if (is_object_absent(outcome) || is_forbidden(outcome)) return std::nullopt;
  check_outcome(outcome, "stat", location);
  return convert_head_result(location.key, outcome.GetResult());
}

std::optional<Bytes> S3Client::get_object(const S3Location& location) {
  return get_object_prefix(location, UINT64_MAX);
}

std::optional<Bytes> S3Client::get_object_prefix(const S3Location& location, uint64_t max_size) {
  auto request = create_request<s3::GetObjectRequest>(location);
  if (max_size != UINT64_MAX) request.SetRange(fmt::format("bytes=0-{}", max_size - 1));
  Bytes bytes;
  const auto send_request = [&] {
    auto outcome =
        implementation_->send_with_retries(location.bucket, [&](auto& client) { return client.GetObject(request); });
    std::ostringstream body;
    if (outcome.IsSuccess()) body << outcome.GetResult().GetBody().rdbuf();
    bytes = std::move(body).str();
    return outcome;
  };
  const auto outcome =
      implementation_->send_until_confirmed(send_request, [&](const auto&) { return compute_checksum(bytes); });
  if (is_object_absent(outcome)) return std::nullopt;
  if (max_size != UINT64_MAX && has_error_status(outcome, HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE)) return "";
  check_outcome(outcome, "read", location);
  return bytes;
}

bool S3Client::read_range(const S3Location& location, const std::string& etag, uint64_t offset,
                          std::span<char> destination, const std::function<void()>& count_response) {
  if (destination.empty()) {  // HTTP has no empty range.
    const auto object = head_object(location);
    return object && object->etag == etag;
  }
  const auto send_request = [&] {
    return implementation_->send_range_request(location, etag, offset, destination, count_response);
  };
  const auto outcome = implementation_->send_until_confirmed(send_request, [&](const s3::GetObjectResult& result) {
    return compute_checksum(result.GetETag() + result.GetContentRange(),
                            compute_checksum({destination.data(), destination.size()}));
  });
  // A server may check the range of a shorter replacement before its ETag.
  if (has_not_found_code(outcome) || has_error_status(outcome, HttpResponseCode::PRECONDITION_FAILED) ||
      has_error_status(outcome, HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE)) {
    return false;
  }
  check_outcome(outcome, "read", location);
  const s3::GetObjectResult& result = outcome.GetResult();
  if (result.GetETag() != etag) return false;
  if (!has_range(result, offset, destination.size())) {
    throw_refused("cannot read \"s3://{}/{}\": the server answered Range={:?} with Content-Range={:?}", location.bucket,
                  location.key, format_range(offset, destination.size()), result.GetContentRange());
  }
  return true;
}

void S3Client::put_object(const S3Location& location, ByteView bytes) {
  check_outcome(implementation_->send_put(create_request<s3::PutObjectRequest>(location), bytes), "write", location);
}

bool S3Client::put_object_if_absent(const S3Location& location, ByteView bytes) {
  const std::string writer_id = encode_hex(generate_random_bytes(16));
  auto request = create_request<s3::PutObjectRequest>(location);
  request.SetIfNoneMatch("*");
  request.AddMetadata(kWriterMetadataName, writer_id);
  const auto outcome = implementation_->send_put(std::move(request), bytes);
  if (!has_error_status(outcome, HttpResponseCode::PRECONDITION_FAILED)) {
    check_outcome(outcome, "write", location);
    return true;
  }
  // An earlier attempt may have created the object, and libcurl silently repeats a request whose reused connection
  // closes. Equal content would not prove that: writers can have equal bytes.
  const auto existing_object = implementation_->send_head(location);
  if (!existing_object) return false;
  const auto writer = existing_object->GetMetadata().find(kWriterMetadataName);
  return writer != existing_object->GetMetadata().end() && writer->second == writer_id;
}

bool S3Client::try_create_object(const S3Location& location, ByteView bytes) {
  auto request = create_request<s3::PutObjectRequest>(location);
  request.SetIfNoneMatch("*");
  const auto outcome = implementation_->send_put(std::move(request), bytes);
  if (has_error_status(outcome, HttpResponseCode::PRECONDITION_FAILED)) return false;
  check_outcome(outcome, "write", location);
  return true;
}

bool S3Client::copy_object(const S3Location& source, const S3Location& destination) {
  auto request = create_request<s3::CopyObjectRequest>(destination);
  request.SetCopySource(source.bucket + '/' + source.key);
  read_s3_write_settings().add_encryption_headers(request);
  const auto outcome = implementation_->send_write(request.GetBucket(), [&](auto& client) -> s3::CopyObjectOutcome {
    s3::CopyObjectOutcome attempt = client.CopyObject(request);
    // The server sends the status 200 before it has finished.
    if (attempt.IsSuccess() && !attempt.GetResult().GetCopyObjectResultDetails().LastModifiedHasBeenSet())
      return create_response_error("the response is no CopyObjectResult with LastModified");
    return attempt;
  });
  if (is_object_absent(outcome)) return false;
  check_outcome(outcome, "copy to", destination);
  return true;
}

void S3Client::delete_object(const S3Location& location) {
  const auto request = create_request<s3::DeleteObjectRequest>(location);
  const auto outcome =
      implementation_->send_write(request.GetBucket(), [&](auto& client) { return client.DeleteObject(request); });
  if (!is_object_absent(outcome)) check_outcome(outcome, "delete", location);
}

double S3Client::get_rate_limit(const std::string& bucket) {
  return std::min(implementation_->get_pacer(bucket).get_rate_limit(), implementation_->get_quota().get_own_rate());
}

std::shared_ptr<void> S3Client::divide_request_rate(size_t worker_count) {
  return implementation_->get_quota().divide_rate(worker_count);
}

bool S3Client::is_throttled() const { return implementation_->is_throttled(); }

uint32_t S3Client::get_backoff_factor() const { return implementation_->get_backoff_factor(); }

uint32_t S3Client::get_requests_per_read() { return implementation_->needs_confirmation() ? 2 : 1; }

std::shared_ptr<S3Client> create_input_s3_client() {
  return std::make_shared<S3Client>(S3Options{.total_request_rate = get_configured_request_rate(),
                                              .always_limits_rate = has_configured_request_rate(),
                                              .confirms_responses = true,
                                              .retry_budget = get_process_retry_budget()});
}

S3Client& get_s3_store_client() {
  // Never destroyed: the SDK's static state may be destroyed first, and other threads may have requests in progress.
  static auto* const client = new S3Client({.is_paced = false, .retry_budget = get_process_retry_budget()});
  return *client;
}

S3Location parse_s3_uri(const std::string& uri) {
  constexpr std::string_view kScheme = "s3://";
  const size_t bucket_end = std::min(uri.find('/', kScheme.size()), uri.size());
  if (!uri.starts_with(kScheme) || bucket_end == kScheme.size()) {
    throw_refused("cannot parse S3 URI {:?}: expected s3://BUCKET[/KEY]", uri);
  }
  return {uri.substr(kScheme.size(), bucket_end - kScheme.size()), uri.substr(std::min(bucket_end + 1, uri.size()))};
}

bool is_directory_placeholder(const S3ObjectInfo& object, const std::vector<S3ObjectInfo>& sorted_objects) {
  if (object.key.ends_with('/') || object.key.ends_with("_$folder$")) return true;
  if (object.size > 0) return false;
  const auto child = std::ranges::lower_bound(sorted_objects, object.key + '/', {}, &S3ObjectInfo::key);
  return child != sorted_objects.end() && child->key.starts_with(object.key + '/');
}

S3Location merge_slashes(S3Location location) {
  const auto are_slashes = [](char first, char second) { return first == '/' && second == '/'; };
  location.key.erase(std::ranges::unique(location.key, are_slashes).begin(), location.key.end());
  if (location.key.starts_with('/')) location.key.erase(0, 1);
  return location;
}

}  // namespace exactsplit
