#include "worker/api/store_copy.h"

#include <sys/stat.h>

#include <cerrno>

#include "common/hash.h"
#include "common/mount.h"
#include "store/store.h"

namespace exactsplit {

std::string fetch_store_copy(const ApiContext& context) {
  const auto directory = parse_store_directory(context.store_uri);
  if (!directory) {
    const std::string copy_id = context.services.store.fetch_copy_id();
    return copy_id.empty() ? "" : compute_sha256(copy_id);
  }
  // No tool can set a change time, and no copy can be a hard link to a directory. Only a registration changes this one.
  const std::string path = *directory + "/clusters/";
  revalidate_ancestors(path, directory->size());
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    throw_unavailable("cannot access the store's directory clusters/: {}; check that the store's volume is mounted",
                      std::generic_category().message(errno));
  }
  // SMB clients see fewer digits than the machine that exports the volume.
  return compute_sha256(fmt::format("{}.{:06}", status.st_ctim.tv_sec, status.st_ctim.tv_nsec / 1000));
}

void check_store_copy(const ApiContext& context, const HttpRequest& request) {
  const auto parameter = request.query.find(kStoreCopyParameter);
  if (parameter == request.query.end() || parameter->second.empty() || parameter->second == fetch_store_copy(context))
    return;
  throw_unavailable(
      "worker={} does not use the store that {} names: its store is another copy, or was restored; name a live worker "
      "of the intended store",
      context.options.identity.api_address, kStoreCopyParameter);
}

}  // namespace exactsplit
