#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "input/listing/path_listing.h"
#include "input/paths/path_scope.h"

namespace exactsplit {

// How this machine's files relate to a listing.
struct ViewComparison {
  // An outline did not suffice, because a directory differs. The other members are then unset.
  bool needs_files = false;
  // Each listed file is here, and nothing shows that it has another version.
  bool has_all_files = false;
  // Empty, or what shows that the listing is incomplete or outdated, as the predicate of a sentence.
  std::string conflict;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ViewComparison, needs_files, has_all_files, conflict)

// Finds a conflict if this machine has a data file that the listing lacks although it is older than `listing_time`, or
// a version that supersedes a listed one. Reads only the directories whose version differs from the listed one. What it
// cannot read counts as absent. Unless `scope` is null, throws as PathScope does if a differing entry leads outside it.
// Blocks.
ViewComparison compare_view(const PathListing& listing, PosixTime listing_time, bool is_outline,
                            const PathScope* scope = nullptr);

}  // namespace exactsplit
