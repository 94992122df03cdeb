#pragma once

#include "common/error.h"

namespace exactsplit {

// A refusal because a job, manifest or inventory does not exist. A route that names the object responds with 404.
class NotFoundError : public Error {
 public:
  explicit NotFoundError(const std::string& message) : Error(ErrorKind::kRefused, message) {}
};

}  // namespace exactsplit
