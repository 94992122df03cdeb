#pragma once

#include <string>

#include "common/bytes.h"
#include "model/manifest.h"

// Each describe function gives the first difference between a bundle's object and the unequal one of a rerun.
// Thread-safe.
namespace exactsplit {

// Returns "SUBJECT is ACTUAL, but the bundle has EXPECTED".
template <typename Value>
std::string describe_difference(std::string_view subject, const Value& expected, const Value& actual) {
  return fmt::format("{} is {}, but the bundle has {}", subject, actual, expected);
}

// Names the column and the edge.
std::string describe_manifest_difference(const Manifest& expected, const Manifest& actual);

// Names the JSON path. The settings precede the nodes, and those the cutoffs. Both arguments must be valid policies.
std::string describe_policy_difference(ByteView expected, ByteView actual);

}  // namespace exactsplit
