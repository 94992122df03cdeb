#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "common/bytes.h"

namespace exactsplit {

// Calls fetch(index) for each index below `count`, as many at once as `memory_limit` allows, and passes each response
// to `consume` under a lock. Failed requests are repeated once, and then as long as a repetition succeeds. Returns the
// indices that still fail.
std::vector<size_t> collect_responses(size_t count, uint64_t memory_limit, const std::function<Bytes(size_t)>& fetch,
                                      const std::function<void(const Bytes&)>& consume);

}  // namespace exactsplit
