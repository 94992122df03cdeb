#include "cli/output_check.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "cli/client/cluster_client.h"
#include "input/inventory/output_overlap.h"
#include "input/io/file_uri.h"
#include "model/job.h"

namespace exactsplit {

namespace fs = std::filesystem;

std::vector<std::string> list_input_paths(const ClusterOptions& cluster, const std::vector<fs::path>& file_paths,
                                          const nlohmann::json& job_input) {
  std::vector<std::string> paths;
  if (!job_input.is_null()) job_input.at("paths").get_to(paths);
  if (!cluster.addresses.empty() && std::ranges::any_of(paths, is_local_uri)) {
    std::vector<std::string> local_uris;
    std::ranges::copy_if(paths, std::back_inserter(local_uris), is_local_uri);
    // The other options would repeat the warnings of the command's own client.
    ClusterClient client(
        {.addresses = cluster.addresses, .credentials = cluster.credentials, .timeout = cluster.timeout});
    for (const std::string& directory : client.fetch_local_data_directories())
      std::ranges::move(resolve_local_paths(local_uris, directory), std::back_inserter(paths));
  }
  paths = resolve_local_paths(std::move(paths), cluster.resources.data_directory);
  paths.push_back(cluster.credentials.get_path());
  for (const fs::path& path : file_paths) {
    if (!path.empty()) paths.push_back(path);
  }
  return paths;
}

void check_output_path(const fs::path& path, const std::vector<std::string>& input_paths) {
  if (path.empty() || fs::is_other(path)) return;
  check_output_outside_inputs(path.string(), input_paths, /*is_directory=*/false);
  if (fs::is_directory(path)) throw_refused("cannot write {}: it is a directory", path.string());
  const fs::path directory = fs::weakly_canonical(fs::absolute(path)).parent_path();
  if (access(directory.c_str(), W_OK | X_OK) != 0) {
    throw_refused("cannot write {}: directory {}: {}", path.string(), directory.string(), std::strerror(errno));
  }
}

void check_distinct_outputs(const std::vector<NamedOutput>& outputs) {
  for (auto second = outputs.begin(); second != outputs.end(); ++second) {
    if (second->path.empty() || fs::is_other(second->path)) continue;
    for (auto first = outputs.begin(); first != second; ++first) {
      if (first->path.empty() || !is_same_file(first->path, second->path)) continue;
      throw_refused("cannot write {}: it is both {} and {}", second->path.string(), first->name, second->name);
    }
  }
}

}  // namespace exactsplit
