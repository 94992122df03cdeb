#pragma once

#include "worker/retention/gc_run.h"

namespace exactsplit {

// Removes the old manifests, inventories and listings that the run selects and nothing references, and the duplicates
// of the others. Call it after the jobs' states are set.
//
// A store has no conditional removal, so a run may remove a key long after its decision. Each removal is therefore
// preceded by a copy in the trash, and followed by a second scan for references, which decides whether the copy is
// restored.
void collect_content_objects(GcRun& run);

}  // namespace exactsplit
