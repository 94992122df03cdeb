#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/task_runner.h"
#include "input/inspection/file_inspection.h"
#include "input/io/input_storage.h"
#include "input/listing/file_listing.h"
#include "worker/inventory/inspection_transport.h"

// Inspects many files. All functions throw as inspect_file does, and kRefused for a file whose version the calling
// thread's ReadingScope names as crashing. They take listed files, which have only a URI,
// and perhaps a version and a size, and complete them in place. A plain path must have its listed version: see
// check_same_version.
namespace exactsplit {

// Returns whether `uri` still has a version that the calling thread's scope names as crashing.
bool has_crashing_version(const std::string& uri, const InputStorage& storage);
std::string describe_crashing_files(const std::vector<std::string>& uris);

// Returns whether this worker has `version` of the plain path `uri`, and may read it.
bool has_listed_version(const InputStorage& storage, const std::string& uri, const std::string& version);

// A size that `statuses` lacks is UINT64_MAX.
std::vector<InputFile> create_listed_files(const std::vector<std::string>& uris, const ListedStatuses& statuses);

// Inspects `files` on temporary threads of this worker.
std::vector<InputFile> inspect_batch(std::vector<InputFile> files, const CsvOptions& csv_options,
                                     const InputStorage& storage, LocalPin pin, bool stores_footers = false);

// The same for plain paths and S3 objects, on `task_runner`. Shares a slow inspection with other workers, and repeats
// the share of any that fails or is late.
std::vector<InputFile> inspect_with_peers(const InputStorage& storage, const InspectionPool& pool,
                                          const nlohmann::json& job_document, const CsvOptions& csv_options,
                                          std::vector<InputFile> files, TaskRunner& task_runner);

// Returns those of the plain paths `listed_files` whose version some other worker has, in any order.
std::vector<InputFile> collect_from_peers(const InspectionPool& pool, const nlohmann::json& job_document,
                                          std::span<const InputFile> listed_files);

}  // namespace exactsplit
