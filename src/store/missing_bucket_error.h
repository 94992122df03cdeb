#pragma once

#include "common/error.h"

namespace exactsplit {

// The S3 server lacks a bucket. If that bucket has existed, the server may have started without its volume.
class MissingBucketError : public Error {
 public:
  MissingBucketError(const std::string& message, bool has_existed)
      : Error(ErrorKind::kRefused, message), has_existed_(has_existed) {}

  // Returns whether this process has listed the bucket before.
  [[nodiscard]] bool has_existed() const { return has_existed_; }

 private:
  bool has_existed_;
};

}  // namespace exactsplit
