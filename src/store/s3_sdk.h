#pragma once

#include <aws/s3/S3Client.h>

#include <memory>

#include "store/s3_client.h"

namespace exactsplit {

// Returns an AWS SDK client that makes one attempt for each request. The first call initializes the SDK for the rest of
// the process. An empty `region` is that of the AWS variables and profile. Thread-safe.
std::unique_ptr<Aws::S3::S3Client> create_sdk_client(const S3Options& options, const std::string& region);

// While it exists, the calling thread's requests get a receive buffer that suits a response of `size_bytes`.
class BodySizeHint {
 public:
  explicit BodySizeHint(size_t size_bytes);
  BodySizeHint(const BodySizeHint&) = delete;
  BodySizeHint& operator=(const BodySizeHint&) = delete;
  ~BodySizeHint();
};

}  // namespace exactsplit
