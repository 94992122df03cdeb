#pragma once

#include <set>
#include <string>

#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "model/job.h"
#include "worker/inventory/inspection_requests.h"

// One worker's answers about its local:// files. Both functions throw as pin_input_snapshot does.
namespace exactsplit {

std::set<std::string> list_literal_paths(const JobInput& input, const InputStorage& storage);

HeldFiles inspect_held_files(const HeldFilesRequest& request, const InputStorage& storage, FileListMemory& memory);

}  // namespace exactsplit
