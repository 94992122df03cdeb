#pragma once

#include <string>

#include "worker/api/routes.h"

// A copy of a store in use has the credentials and the leases of its original, so an address from a lease may be that
// of the other store's worker. A request that changes the store therefore names the copy that it is meant for.
namespace exactsplit {

inline constexpr const char* kStoreCopyParameter = "store_copy";

// Returns text that is equal for all workers of the store, and differs for a copy of its files or objects. A snapshot
// that keeps their change times has the same text. Returns "" if the store cannot tell. Throws kUnavailable.
std::string fetch_store_copy(const ApiContext& context);

// Throws kUnavailable if the query of `request` names another copy.
void check_store_copy(const ApiContext& context, const HttpRequest& request);

}  // namespace exactsplit
