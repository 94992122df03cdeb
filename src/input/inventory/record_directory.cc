#include "input/inventory/record_directory.h"

#include <fmt/format.h>
#include <unistd.h>

#include <mutex>

#include "common/private_directory.h"

namespace exactsplit {
namespace {

struct CacheDirectory {
  std::mutex mutex;
  std::filesystem::path path;
};

CacheDirectory& get_cache_directory() {
  static CacheDirectory directory;
  return directory;
}

}  // namespace

void set_record_cache_directory(const std::filesystem::path& cache_directory) {
  const std::lock_guard lock(get_cache_directory().mutex);
  get_cache_directory().path = cache_directory;
}

std::filesystem::path prepare_record_directory(std::string_view kind) {
  const std::lock_guard lock(get_cache_directory().mutex);
  const std::filesystem::path& parent = get_cache_directory().path;
  if (parent.empty()) return {};
  const std::filesystem::path directory = parent / fmt::format("exactsplit-{}-{}", kind, ::geteuid());
  return try_create_private_directory(directory) ? directory : "";
}

}  // namespace exactsplit
