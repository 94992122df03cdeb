#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "input/inventory/file_list_memory.h"
#include "input/io/input_storage.h"
#include "model/job.h"
#include "worker/inventory/inspection_transport.h"

namespace exactsplit {

struct LocalFiles {
  std::vector<std::string> unreachable_addresses;
  std::vector<std::string> column_order;  // If only a local:// file can supply it. See column_order.h.
};

// Appends every reachable worker's local:// files to `files`. Files
// that may be replicas are inspected again, and pinned by content. Throws kRefused for a file that no holder can
// inspect or a path that no worker has, and instead calls throw_unreachable_holders if another worker might.
LocalFiles collect_local_files(const InputStorage& storage, const InspectionPool& pool,
                               const nlohmann::json& job_document, const JobInput& input, std::vector<InputFile>& files,
                               FileListMemory& memory);

// Throws kUnavailable.
[[noreturn]] void throw_unreachable_holders(std::string_view refusal, const std::vector<std::string>& addresses);

}  // namespace exactsplit
