#pragma once

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace exactsplit {

// The names in stored outcomes and in the API. An unknown name is read as kUnspecified.
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits)
NLOHMANN_JSON_SERIALIZE_ENUM(ErrorCause, {{ErrorCause::kUnspecified, ""},
                                          {ErrorCause::kInputContent, "input_content"},
                                          {ErrorCause::kAccessDenied, "access_denied"},
                                          {ErrorCause::kNewerFormat, "newer_format"},
                                          {ErrorCause::kForbidden, "forbidden"}})

}  // namespace exactsplit
