#include "cli/client/output_check.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "cli/client/cluster_client.h"
#include "cli/client/replaced_file.h"
#include "cli/files.h"
#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/listing/output_overlap.h"
#include "input/paths/file_uri.h"
#include "model/job.h"
#include "net/socket.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Returns an empty array if the cluster refuses the request, which must not hide a stored result.
nlohmann::json fetch_array(ClusterClient& client, const HttpRequest& request, const char* member_name) {
  try {
    return nlohmann::json::parse(client.send_long_request(request)).at(member_name);
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    return nlohmann::json::array();
  }
}

PinnedInput fetch_pinned_input(const ClusterOptions& cluster, const std::string& digest) {
  ClusterClient client(cluster);
  PinnedInput input{.files = fetch_array(client, {.path = "/v1/inventories/" + digest}, "files")};
  for (const nlohmann::json& record : fetch_array(client, {.path = "/v1/data-directories"}, "data_directories")) {
    const fs::path directory = record.at("path").get<std::string>();
    std::error_code error;
    const auto is_in_directory = [&](const nlohmann::json& file) {
      const std::string uri = file.at("uri");
      return is_local_uri(uri) && fs::exists(fs::symlink_status(resolve_file_path(uri, directory), error));
    };
    if (fs::is_directory(directory, error) && is_host_of_this_machine(record.at("host")) &&
        (input.files.empty() || std::ranges::any_of(input.files, is_in_directory))) {
      input.data_directories.push_back(directory);
    }
  }
  return input;
}

bool has_inode(const nlohmann::json& file, ino_t inode) {
  return file.at("version").get<std::string>().find(fmt::format(",inode={},", inode)) != std::string::npos;
}

bool is_inode_pinned(const nlohmann::json& file) {
  return !is_content_digest(file.at("version").get<std::string>()) && !has_inode(file, 0);
}

// Returns whether `path` has the size of the inventory entry `file`, and its inode if that is pinned.
bool matches_pinned_file(const fs::path& path, const nlohmann::json& file) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || file.at("size_bytes") != status.st_size) return false;
  return !is_inode_pinned(file) || has_inode(file, status.st_ino);
}

}  // namespace

std::vector<std::string> InputPaths::resolve_for_output(const fs::path& output) const {
  if (!pinned_input.valid() || is_uri(output.native())) return paths;
  std::set<fs::path> ancestors;
  std::error_code error;
  for (fs::path path : {fs::absolute(output), fs::weakly_canonical(fs::absolute(output), error)}) {
    while (path.has_relative_path()) ancestors.insert(path = path.parent_path());
  }
  std::vector<std::string> resolved_paths = paths;
  const PinnedInput& input = pinned_input.get();
  for (const fs::path& directory : input.data_directories)
    std::ranges::move(resolve_local_paths(local_uris, directory), std::back_inserter(resolved_paths));
  // No record names a moved directory, a container's volume, or the directory of a worker of release 0.4.1.
  for (const fs::path& directory : ancestors) {
    const auto is_in_directory = [&](const nlohmann::json& file) {
      const std::string uri = file.at("uri");
      return is_local_uri(uri) && matches_pinned_file(resolve_file_path(uri, directory), file);
    };
    if (std::ranges::any_of(input.files, is_in_directory))
      std::ranges::move(resolve_local_paths(local_uris, directory), std::back_inserter(resolved_paths));
  }
  // No ancestor is the data directory if that reaches the file through a symbolic link.
  const fs::path target = fs::canonical(output, error);
  const auto is_target = [&](const nlohmann::json& file) {
    const std::string uri = file.at("uri");
    return is_local_uri(uri) && fs::path(uri).extension() == target.extension() && matches_pinned_file(target, file);
  };
  if (!error && std::ranges::any_of(input.files, is_target)) resolved_paths.push_back(target);
  return resolved_paths;
}

InputPaths list_input_paths(const ClusterOptions& cluster, const std::vector<fs::path>& file_paths,
                            const nlohmann::json& job_input) {
  std::vector<std::string> paths;
  if (!job_input.is_null()) job_input.at("paths").get_to(paths);
  std::vector<std::string> local_uris;
  std::ranges::copy_if(paths, std::back_inserter(local_uris), is_local_uri);
  ClusterOptions options = cluster;
  options.worker_count = 0;
  // These options would repeat the warnings of the command's own client.
  if (!options.addresses.empty())
    options = {.addresses = cluster.addresses, .credentials = cluster.credentials, .timeout = cluster.timeout};
  std::shared_future<PinnedInput> pinned_input;
  if (!local_uris.empty() && is_digest(job_input.value("inventory", "")))
    pinned_input = std::async(std::launch::deferred, fetch_pinned_input, options, job_input.value("inventory", ""));
  if (!cluster.addresses.empty() && !local_uris.empty()) {
    ClusterClient client(options);
    for (const std::string& directory : client.fetch_local_data_directories())
      std::ranges::move(resolve_local_paths(local_uris, directory), std::back_inserter(paths));
  }
  paths = resolve_local_paths(std::move(paths), cluster.resources.data_directory);
  paths.push_back(cluster.credentials.get_path());
  for (const fs::path& path : file_paths) {
    if (!path.empty()) paths.push_back(path);
  }
  return {std::move(paths), std::move(local_uris), std::move(pinned_input)};
}

void check_output_path(const fs::path& path, const InputPaths& input_paths) {
  if (path.empty() || fs::is_other(path)) return;
  check_output_outside_inputs(path.string(), input_paths.resolve_for_output(path), /*is_directory=*/false);
  if (fs::is_directory(path)) throw_refused("cannot write {}: it is a directory", path.string());
  if (find_descriptor(path)) return;
  check_replaceable_file(path);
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
