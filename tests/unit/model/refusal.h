#pragma once

#include <gmock/gmock.h>

#include <string>

#include "common/error.h"

namespace exactsplit {

// Matches a function that throws kRefused with `text` in its message.
inline auto is_refused_with(const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_kind, ErrorKind::kRefused),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace exactsplit
