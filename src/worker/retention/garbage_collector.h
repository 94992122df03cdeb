#pragma once

#include "worker/retention/gc_run.h"

namespace exactsplit {

// Returns the Unix time that the store gives to a new object. Blocks, and throws kUnavailable if it cannot be written.
int64_t fetch_store_time_ms(Store& store);

// Removes what docs/retention.md lists. It may run beside workers and other calls, and may pause or fail at any point:
// a later call completes it. journal/retention.md has the argument. Blocks, and throws kUnavailable as the store does.
// The result includes `earlier_report`.
GcReport collect_garbage(Store& store, JobStore& job_store, GcOptions options, GcReport earlier_report = {});

}  // namespace exactsplit
