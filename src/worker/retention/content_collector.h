#pragma once

#include "worker/retention/gc_run.h"

namespace exactsplit {

// Removes the old manifests, inventories and listings that the run selects and nothing references. Call it after the
// jobs' states are set.
//
// A store has no conditional removal, and a removal may take effect long after its decision. So a run ends the object's
// generation (store/content_generations.h), and scans for references again before it removes that generation's keys.
// Writers of release 0.6 know no generations. For them, a copy in the trash precedes the removal, and a third scan
// decides whether it is restored.
void collect_content_objects(GcRun& run);

}  // namespace exactsplit
