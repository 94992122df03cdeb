#pragma once

#include <optional>
#include <span>
#include <vector>

#include "scoring/split/split.h"

// A node's step result: the winner of each searched criterion that has one, in the order of list_searched_criteria.
// All functions are thread-safe, and throw kInternal for malformed bytes or invalid candidates.
namespace exactsplit {

Bytes encode_split_entry(std::span<const Split> winners);
std::vector<Split> decode_split_entry(ByteView entry);

// Keeps the better winner of each criterion. Commutative, associative and idempotent.
void merge_split_entry(const Settings& settings, ByteView entry, Bytes& merged);

// Returns the split that the node takes, given its winners among all features.
std::optional<Split> select_split(const Settings& settings, std::span<const Split> winners);

}  // namespace exactsplit
