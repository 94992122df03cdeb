#pragma once

#include <filesystem>
#include <future>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

// Keeps the files that a command writes apart from those that it reads, and from each other. Files are compared by
// identity, so links, mounts and the spelling of a path make no difference. Call the checks before long work.
namespace exactsplit {

struct ClusterOptions;

struct PinnedInput {
  nlohmann::json files;  // Of the inventory.
  // Those that workers on this machine have recorded, and that have the path of one of `files`.
  std::vector<std::filesystem::path> data_directories;
};

struct InputPaths {
  // Returns `paths`, and the local:// input below recorded data directories and below ancestors of `output` that hold a
  // pinned file. That needs no response from the worker that holds it.
  [[nodiscard]] std::vector<std::string> resolve_for_output(const std::filesystem::path& output) const;

  std::vector<std::string> paths;
  std::vector<std::string> local_uris;
  std::shared_future<PinnedInput> pinned_input;  // Deferred. Valid if a local:// input cites an inventory.
};

// Returns all that a command reads: its credentials, `file_paths` such as the job and the policy, and the paths of
// `job_input`, which is the `input` object of a job or null. For local:// paths, it asks the cluster's workers on this
// machine.
InputPaths list_input_paths(const ClusterOptions& cluster, const std::vector<std::filesystem::path>& file_paths = {},
                            const nlohmann::json& job_input = {});

// Throws kRefused if write_output cannot write to `path`, and as check_output_outside_inputs and
// check_replaceable_file do.
void check_output_path(const std::filesystem::path& path, const InputPaths& input_paths);

struct NamedOutput {
  std::filesystem::path path;  // Empty if the output is not written.
  std::string name;
};

// Throws kRefused if two outputs are one regular file.
void check_distinct_outputs(const std::vector<NamedOutput>& outputs);

}  // namespace exactsplit
