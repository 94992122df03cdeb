#include "input/paths/staged_partitions.h"

#include <algorithm>

#include "input/paths/path_pattern.h"

namespace exactsplit {
namespace {

// Returns the text before "=" of each partition directory of the file `uri`.
std::set<std::string_view> list_partition_names(std::string_view uri) {
  std::set<std::string_view> names;
  if (uri.find('=') == std::string_view::npos) return names;
  for (const std::string_view name : split_path(uri.substr(0, uri.rfind('/') + 1))) {
    if (is_partition_name(name)) names.insert(name.substr(0, name.find('=')));
  }
  return names;
}

}  // namespace

bool may_be_staged(std::string_view uri) {
  return (uri.starts_with('.') || uri.find("/.") != std::string_view::npos) &&
         std::ranges::any_of(list_partition_names(uri), [](std::string_view name) { return name.starts_with('.'); });
}

void StagedPartitions::add_file(std::string_view uri) {
  const std::set<std::string_view> names = list_partition_names(uri);
  for (const std::string_view name : names) {
    if (std::string staging_name = "." + std::string(name); !names.contains(staging_name))
      staging_names_.insert(std::move(staging_name));
  }
}

bool StagedPartitions::is_staged(std::string_view uri) const {
  return std::ranges::any_of(list_partition_names(uri),
                             [this](std::string_view name) { return staging_names_.contains(name); });
}

}  // namespace exactsplit
