#pragma once

#include <gmock/gmock.h>

#include <string>

#include "common/error.h"

namespace exactsplit {

// Matches a function that throws an Error of `kind` whose message contains `text`.
inline auto throws_error(ErrorKind kind, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_kind, kind),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace exactsplit
