#pragma once

#include "worker/retention/gc_run.h"

namespace exactsplit {

// Removes what docs/retention.md lists. It may run beside workers and other calls, and may pause or fail at any point:
// a later call completes it. journal/retention.md has the argument. Blocks, and throws kUnavailable as the store does.
GcReport collect_garbage(Store& store, JobStore& job_store, GcOptions options);

}  // namespace exactsplit
