#pragma once

#include "common/error.h"

namespace exactsplit {

// The S3 server lacks a bucket. If that bucket has existed, the server may have started without its volume.
class MissingBucketError : public Error {
 public:
  explicit MissingBucketError(const std::string& message) : Error(ErrorKind::kRefused, message) {}
};

}  // namespace exactsplit
