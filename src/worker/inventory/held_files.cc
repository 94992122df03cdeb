#include "worker/inventory/held_files.h"

#include "input/inspection/named_table_files.h"
#include "input/io/file_operation.h"
#include "input/listing/input_snapshot.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/paths/staged_partitions.h"
#include "worker/inventory/batch_inspection.h"

namespace exactsplit {
namespace {

bool may_read_file(const std::string& uri, const InputStorage& storage) {
  try {
    check_read_permission(uri, storage);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kAccessDenied) throw;
    return false;
  }
  return true;
}

}  // namespace

std::set<std::string> list_literal_paths(const JobInput& input, const InputStorage& storage) {
  std::set<std::string> paths;
  if (storage.data_directory.empty()) return paths;
  for (const std::string& path : input.paths) {
    const FileOperationScope scope(path);
    std::error_code error;  // The listing reports it.
    if (is_local_uri(path) && has_wildcard(path) &&
        std::filesystem::exists(resolve_file_path(path, storage.data_directory), error))
      paths.insert(path);
  }
  return paths;
}

HeldFiles inspect_held_files(const HeldFilesRequest& request, const InputStorage& storage, FileListMemory& memory) {
  const JobInput input = parse_job(request.job).input;
  const std::set<std::string> present_paths = list_literal_paths(input, storage);
  std::vector<std::string> paths = input.paths;
  std::erase_if(paths, [&](const std::string& path) {
    return !is_local_uri(path) || (request.literal_paths.contains(path) && !present_paths.contains(path));
  });
  HeldFiles held;
  const auto is_omitted = [&](const std::string& uri) {
    if (request.staged_uris.contains(uri) || held.denied_uris.contains(uri) || held.crashing_uris.contains(uri))
      return true;
    if (request.defers_staged_files && may_be_staged(uri)) {
      held.deferred_uris.insert(uri);
    } else if (!may_read_file(uri, storage)) {
      held.denied_uris.insert(uri);
    } else if (has_crashing_version(uri, storage)) {
      held.crashing_uris.insert(uri);
    } else {
      return false;
    }
    return true;
  };
  const auto pin_files = [&](const std::vector<std::string>& uris, const ListedStatuses& statuses) {
    return inspect_batch(create_listed_files(uris, statuses), input.csv, storage, get_default_pin(input));
  };
  held.inspected.files = pin_input_snapshot(paths, storage, input.reader_version, pin_files,
                                            {.memory = &memory, .denial_message = &held.listing_denial}, is_omitted);
  check_table_file_list(storage, held.inspected.files, input, memory);
  return held;
}

}  // namespace exactsplit
