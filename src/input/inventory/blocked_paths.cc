#include "input/inventory/blocked_paths.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "input/inventory/path_index.h"

namespace exactsplit {

std::optional<std::string> find_blocked_uri(const std::vector<std::string>& blocked_uris,
                                            const std::vector<std::string>& paths, uint32_t reader_version) {
  if (blocked_uris.empty()) return std::nullopt;
  const PathIndex path_index(paths, reader_version);
  // A listing has the URI of its path, which may be a directory or a pattern.
  const auto match = std::ranges::find_if(blocked_uris, [&](const std::string& uri) {
    return path_index.covers_path(uri) || path_index.find_selected_files({InputFile{.uri = uri}}).front();
  });
  return match != blocked_uris.end() ? std::optional(*match) : std::nullopt;
}

std::string describe_blocked_uri(const std::string& uri, std::chrono::milliseconds timeout) {
  return fmt::format("a system call on {} has been blocked for over {:g} s", quote_text(uri),
                     std::chrono::duration<double>(timeout).count());
}

}  // namespace exactsplit
