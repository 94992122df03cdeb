#pragma once

#include "common/mount.h"
#include "model/job.h"
#include "worker/api/routes.h"

namespace exactsplit {

// Returns the volume that must hold the `output` of an apply job, which is empty on S3: the deepest one that this
// worker, its peers or the client of `request` have there. Throws kRefused if the output is among the job's inputs or
// in a table, and kUnavailable if its file system does not answer.
Volume validate_apply_output(ApiContext& context, const HttpRequest& request, const Job& job,
                             const std::string& output);

// Adds the internal route on which validate_apply_output asks other workers.
void add_volume_route(HttpServer& server, ApiContext& context);

}  // namespace exactsplit
