#pragma once

#include <string>
#include <vector>

#include "input/listing/path_viewer.h"
#include "input/paths/path_scope.h"
#include "worker/inventory/inspection_transport.h"

// Compares a listing with the workers' own files, because its viewer may lack a volume or have a stale copy. Both
// functions throw kRefused, naming both views, for a ViewComparison::conflict, and with the cause kForbidden if a
// worker's view leaves the prefixes of the job's token.
namespace exactsplit {

// Returns whether this worker has all listed files.
bool check_own_view(const InspectionPool& pool, const PathView& view, const PathScope* scope);

// Returns the other workers that have all listed files. It logs and omits those that do not answer within the failure
// timeout.
std::vector<WorkerIdentity> check_peer_views(const InspectionPool& pool, const PathView& view,
                                             const std::vector<std::string>& allowed_prefixes);

}  // namespace exactsplit
