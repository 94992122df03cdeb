#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "common/job_priority.h"
#include "common/mount.h"
#include "common/task_runner.h"
#include "step/program_traits.h"
#include "step/step.h"

namespace exactsplit {

class Dataset;
class JobBlocks;
class JobCache;
class MemberExchange;
class Store;
struct Job;
struct Manifest;

// The cluster as the job's first plan found it. Constant for the whole job, so step layouts may depend on it.
struct ClusterShape {
  uint32_t worker_count = 1;
  uint32_t thread_count = 1;                  // Minimum over the members.
  uint64_t cache_bytes = uint64_t{1} << 30;   // Minimum capacity of the members' memory caches.
  uint64_t credit_bytes = uint64_t{1} << 26;  // Sum of partial_bytes that a member may have in flight.
  uint64_t shard_rows = kMaxShardRows;        // Minimum of the members' shard sizes.
  uint32_t row_group_width = 1;               // A tile with a column_group is counted over this many members' rows.
};

// Everything that a program may use. The referenced objects outlive the program.
struct JobContext {
  std::string job_id;
  uint64_t record_checksum = 0;  // Distinguishes jobs with one id, in different stores or before a restore.
  std::string kind;              // Selects the program: "train", "freeze", ...
  ProgramTraits traits;          // Of `kind`.
  nlohmann::json parameters;     // Arguments that are specific to `kind`.
  Volume output_volume;          // Of an apply job.
  JobPriority priority = JobPriority::kNormal;
  std::shared_ptr<const Job> job;
  // Returns the stored manifest that the job cites, if it does. Blocks while that is on its way, so call it late.
  std::function<std::shared_ptr<const Manifest>()> load_manifest;
  ClusterShape cluster;
  Dataset* dataset = nullptr;
  JobCache* cache = nullptr;
  JobBlocks* blocks = nullptr;
  Store* store = nullptr;
  TaskRunner* task_runner = nullptr;
  MemberExchange* exchange = nullptr;  // Use get_exchange.
};

// Throws kRefused if `kind` is unknown, or if `parameters` or `manifest` (null unless the job cites one) do not fit the
// job. Reads no row.
void validate_request(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                      const Manifest* manifest);

// Returns the program for context.kind. Throws kRefused if the kind or its parameters do not fit the job.
std::unique_ptr<JobProgram> create_program(const JobContext& context);

}  // namespace exactsplit
