#pragma once

#include <aws/s3/S3Errors.h>

#include <string>
#include <string_view>

#include "store/s3_client.h"

namespace exactsplit {

bool is_throttling(const Aws::S3::S3Error& error);

// Returns whether the response has the status 404 and no S3 error code, as that of a gateway without a route has.
bool is_unexplained_not_found(const Aws::S3::S3Error& error);

bool is_transient(const Aws::S3::S3Error& error);

// Returns whether the server rejected the credentials or their permissions.
bool is_denial(const Aws::S3::S3Error& error);

// Returns a transient error for a response that has a success status and invalid content.
Aws::S3::S3Error create_response_error(const std::string& message);

// Returns the region that a redirect or a rejected signature names, or an empty string.
std::string find_bucket_region(const Aws::S3::S3Error& error);

// Makes MissingBucketError::has_existed true for `bucket`. Thread-safe.
void record_existing_bucket(const std::string& bucket);

// Throws kUnavailable for a denial or a transient error, and else kRefused.
[[noreturn]] void throw_request_error(const Aws::S3::S3Error& error, std::string_view operation,
                                      const S3Location& location);

}  // namespace exactsplit
