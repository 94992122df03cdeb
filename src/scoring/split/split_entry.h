#pragma once

#include <optional>
#include <span>
#include <vector>

#include "scoring/split/split.h"

// A node's step result: its winners, as SplitSearcher::list_winners orders them.
// All functions are thread-safe, and throw kInternal for malformed bytes or invalid candidates.
namespace exactsplit {

Bytes encode_split_entry(std::span<const Split> winners);
std::vector<Split> decode_split_entry(ByteView entry);

// Keeps the best `winner_count` features of each criterion. Commutative, associative and idempotent.
void merge_split_entry(const Settings& settings, ByteView entry, Bytes& merged, uint32_t winner_count = 1);

// Returns the split that the node takes, given its winners among all features.
std::optional<Split> select_split(const Settings& settings, std::span<const Split> winners);

// Returns the first `count` winners after `selected` under its criterion, or without it, under get_default_criterion.
std::vector<Split> select_runner_ups(const Settings& settings, std::span<const Split> winners,
                                     const std::optional<Split>& selected, uint32_t count);

}  // namespace exactsplit
