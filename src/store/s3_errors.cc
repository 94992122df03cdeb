#include "store/s3_errors.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <set>

#include "common/error.h"
#include "store/missing_bucket_error.h"
#include "store/s3_credentials.h"

namespace exactsplit {
namespace {

using Aws::S3::S3Error;

std::mutex existing_buckets_mutex;

std::set<std::string>& get_existing_buckets() {
  static auto* const buckets = new std::set<std::string>();  // Requests may outlast static destruction.
  return *buckets;
}

// S3 reports an object in an archive storage class with the status 403.
bool is_archived(const S3Error& error) { return error.GetErrorType() == Aws::S3::S3Errors::INVALID_OBJECT_STATE; }

// Servers report expired tokens, disabled keys and rejected signatures with the status 400, under many codes. Only
// these codes depend on nothing but the location.
constexpr auto kInvalidLocationCodes =
    std::to_array<std::string_view>({"InvalidBucketName", "InvalidObjectName", "InvalidURI", "KeyTooLongError",
                                     "XMinioInvalidObjectName", "XMinioInvalidResourceName"});

// Returns whether a gateway may have sent its maintenance page, or a redirection to it, in place of the server's
// response.
bool is_gateway_outage(const S3Error& error) {
  constexpr std::array kStatuses = {302, 303, 405, 410, 421, 423};
  return is_unexplained_not_found(error) ||
         (std::ranges::count(kStatuses, static_cast<int>(error.GetResponseCode())) != 0 &&
          error.GetExceptionName().empty() && !error.ResponseHeaderExists("x-amz-request-id"));
}

}  // namespace

// The response to a HEAD request has no error code.
bool is_throttling(const S3Error& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  return status == 503 || status == 429 || error.GetErrorType() == Aws::S3::S3Errors::THROTTLING ||
         error.GetErrorType() == Aws::S3::S3Errors::SLOW_DOWN;
}

bool is_unexplained_not_found(const S3Error& error) {
  return error.GetResponseCode() == Aws::Http::HttpResponseCode::NOT_FOUND && error.GetExceptionName().empty();
}

bool is_transient(const S3Error& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  if (status == 501) return false;
  // Below 300, the connection failed or the response is incomplete. 409 reports a concurrent conditional write.
  return status < 300 || status >= 500 || status == 307 || status == 408 || status == 409 || status == 499 ||
         error.GetErrorType() == Aws::S3::S3Errors::REQUEST_TIMEOUT || is_throttling(error) || is_gateway_outage(error);
}

S3Error create_response_error(const std::string& message) {
  return Aws::Client::AWSError(Aws::S3::S3Errors::UNKNOWN, "InvalidResponse", message, /*isRetryable=*/true);
}

bool is_denial(const S3Error& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  if (is_transient(error) || is_archived(error)) return false;
  return status == 401 || status == 403 || status == 407 ||
         (status == 400 && std::ranges::count(kInvalidLocationCodes, error.GetExceptionName()) == 0);
}

std::string find_bucket_region(const S3Error& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  if (status != 301 && status != 307 && status != 400) return {};
  constexpr std::string_view kMessagePrefix = "expecting '";
  std::string_view text;
  if (const auto header = error.GetResponseHeaders().find("x-amz-bucket-region");
      header != error.GetResponseHeaders().end()) {
    text = header->second;
  } else if (const size_t position = error.GetMessage().find(kMessagePrefix); position != std::string::npos) {
    text = std::string_view(error.GetMessage()).substr(position + kMessagePrefix.size());
  }
  return std::string(text.substr(0, text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-")));
}

void record_existing_bucket(const std::string& bucket) {
  const std::scoped_lock lock(existing_buckets_mutex);
  get_existing_buckets().insert(bucket);
}

void throw_request_error(const S3Error& error, std::string_view operation, const S3Location& location) {
  const int status = static_cast<int>(error.GetResponseCode());
  const bool is_denied = is_denial(error);
  std::string remedy = is_archived(error) ? "; the object is archived: restore it, or exclude it" : "";
  if (is_gateway_outage(error)) remedy = "; the response has no S3 error code: check AWS_ENDPOINT_URL and its gateway";
  if (is_denied) {
    remedy =
        "; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or set EXACTSPLIT_INSTANCE_CREDENTIALS=1 to use instance "
        "credentials";
    if (operation == "write" && status == 403)
      remedy += "; if the bucket's policy requires an encryption header, set EXACTSPLIT_S3_ENCRYPTION";
    if (const std::string cause = describe_unusable_profile(); !cause.empty()) remedy.insert(0, "; " + cause);
  }
  const std::string message =
      fmt::format("cannot {} \"s3://{}/{}\": {}{}{}", operation, location.bucket, location.key,
                  status >= 300 ? fmt::format("HTTP status {}: ", status) : "", error.GetMessage(), remedy);
  if (error.GetErrorType() == Aws::S3::S3Errors::NO_SUCH_BUCKET) {
    const std::scoped_lock lock(existing_buckets_mutex);
    throw MissingBucketError(message, get_existing_buckets().contains(location.bucket));
  }
  throw Error(is_denied || is_transient(error) ? ErrorKind::kUnavailable : ErrorKind::kRefused, message,
              is_denied ? ErrorCause::kAccessDenied : ErrorCause::kUnspecified);
}

}  // namespace exactsplit
