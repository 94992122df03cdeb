#pragma once

#include "worker/retention/gc_run.h"

// Lets `gc` start on a full store: each removal of saved data begins with a small write. The functions block.
namespace exactsplit {

// Stores the ballast, an object whose only purpose is that free_space can remove it. Returns false if the store takes
// only a smaller one, or none.
bool put_ballast(Store& store);

// Removes, without any write, the ballast and what can be recomputed: footers, and plans of ended jobs, that precede
// `cutoff_time_ms`. So a wrong cutoff costs only time. Throws as the store does.
GcReport free_space(Store& store, int64_t cutoff_time_ms);

// Calls `write`. If it is unavailable while the store can be read, calls it again after free_space, and then stores the
// ballast again. If `keeps_reserve`, it does so only on a full store, and leaves about half of the ballast to `gc`.
void write_with_freed_space(Store& store, bool keeps_reserve, const std::function<void()>& write);

// Removes the old objects of the cache of Parquet footers. Throws as the store does.
void remove_footers(GcRun& run);

}  // namespace exactsplit
