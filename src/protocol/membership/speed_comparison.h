#pragma once

#include <vector>

#include "protocol/core/timeouts.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// Returns the speed below which a worker is slow among workers of `speeds`, in which 0 means unknown.
double compute_min_speed(std::vector<double> speeds);

// True if all of a worker's recent samples are below `min_speed`.
bool is_slow(const wire::Speed& speed, double min_speed, const Timeouts& timeouts);

// `min_disk_share` is the compute_min_speed of the other workers' lowest_disk_share.
bool has_slow_disk(const wire::Speed& speed, double min_disk_share);

}  // namespace exactsplit
