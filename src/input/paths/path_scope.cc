#include "input/paths/path_scope.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/paths/synthetic_uri.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Returns nothing for a relative path, an unknown scheme, a NUL character or a ".." component.
std::optional<std::string> find_normal_form(std::string_view uri) {
  const std::vector<std::string_view> components = split_path(uri);
  if (uri.find('\0') != std::string_view::npos || std::ranges::count(components, "..") != 0) return std::nullopt;
  if (uri.starts_with(kSyntheticScheme)) return std::string(kSyntheticScheme);
  // In an S3 key, "." and empty components are significant.
  if (uri.starts_with(kS3Scheme)) return fmt::format("{}{}", uri, uri.ends_with('/') ? "" : "/");
  if (!uri.starts_with('/') && !is_local_uri(uri)) return std::nullopt;
  std::string normal_form(is_local_uri(uri) ? kLocalScheme : "/");
  for (const std::string_view component : std::span(components).subspan(is_local_uri(uri) ? 1 : 0))
    normal_form.append(component).push_back('/');
  return normal_form;
}

// Like weakly_canonical, but also follows a link whose target is absent. Returns "" for a cycle.
std::string resolve_links(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  for (int link_count = 0; link_count <= kMaxLinkCount; ++link_count) {
    fs::path resolved;
    bool has_link = false;
    for (const fs::path& component : path) {
      if (component.empty() || component == ".") continue;
      if (!has_link && component == "..") {
        resolved = resolved.parent_path();
        continue;
      }
      std::error_code error;
      const fs::path target = has_link ? fs::path() : fs::read_symlink(resolved / component, error);
      has_link = has_link || !target.empty();
      resolved /= target.empty() ? component : target;
    }
    if (!has_link) return resolved;
    path = std::move(resolved);
  }
  return "";
}

// Returns `uri`, and for an absolute path also its part before each ".." component. Whether such a path exists depends
// on those directories, so they must be within the prefixes too.
std::vector<std::string> list_traversed_paths(std::string_view uri) {
  std::vector<std::string> paths{std::string(uri)};
  if (!uri.starts_with('/')) return paths;
  fs::path partial_path;
  for (const fs::path& component : fs::path(uri)) {
    if (component == "..") paths.push_back(partial_path);
    partial_path /= component;
  }
  return paths;
}

bool is_on_file_system(std::string_view uri) { return uri.starts_with('/') || is_local_uri(uri); }

// Returns the path without links of the open file, or an empty one.
fs::path find_location(int descriptor) {
  std::error_code error;
  return fs::read_symlink(get_descriptor_path(descriptor), error);
}

}  // namespace

std::string normalize_prefix(std::string_view prefix) {
  const std::optional<std::string> normal_form = find_normal_form(prefix);
  const bool lacks_bucket = prefix.starts_with(kS3Scheme) && normal_form &&
                            (normal_form == kS3Scheme || normal_form->at(kS3Scheme.size()) == '/');
  if (!normal_form || lacks_bucket || has_wildcard(prefix) ||
      (normal_form == kSyntheticScheme && prefix != kSyntheticScheme)) {
    throw_refused(
        "invalid prefix {}: expected an absolute path, s3://BUCKET[/KEY], local://[PATH] or synthetic://, without "
        "wildcards and \"..\"",
        quote_text(prefix));
  }
  return *normal_form;
}

bool is_within_prefixes(std::string_view uri, std::span<const std::string> prefixes) {
  return uri.find('\0') == std::string_view::npos &&
         std::ranges::all_of(list_traversed_paths(uri), [&](const std::string& path) {
           const auto normal_form =
               find_normal_form(path.starts_with('/') ? fs::path(path).lexically_normal().string() : path);
           return normal_form && std::ranges::any_of(prefixes, [&](const std::string& prefix) {
                    return normal_form->starts_with(prefix);
                  });
         });
}

void throw_outside_prefixes(std::string_view uri, std::string_view direction, std::span<const std::string> prefixes) {
  throw Error(
      ErrorKind::kRefused,
      fmt::format(
          "cannot use {}: it, the target of a link in it, or a directory before \"..\" is outside the token's {} "
          "prefixes {}",
          quote_text(uri), direction, prefixes),
      ErrorCause::kForbidden);
}

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

PathScope::PathScope(std::vector<std::string> input_prefixes, std::vector<std::string> output_prefixes,
                     fs::path data_directory)
    : input_prefixes_(std::move(input_prefixes)),
      output_prefixes_(std::move(output_prefixes)),
      data_directory_(std::move(data_directory)) {}

std::shared_ptr<const PathScope> PathScope::create_scope(const std::vector<std::string>& input_prefixes,
                                                         const fs::path& data_directory,
                                                         const std::vector<std::string>& output_prefixes) {
  if (input_prefixes.empty()) return nullptr;
  return std::make_shared<const PathScope>(input_prefixes, output_prefixes, data_directory);
}

void PathScope::check_input(const std::string& uri) const {
  if (!contains_uri(uri, input_prefixes_)) throw_outside_prefixes(uri, "input", input_prefixes_);
}

void PathScope::check_output(const std::string& uri) const {
  if (!contains_uri(uri, output_prefixes_)) throw_outside_prefixes(uri, "output", output_prefixes_);
}

void PathScope::check_opened_input(const std::string& uri, int descriptor) const {
  if (!contains_location(find_location(descriptor), input_prefixes_))
    throw_outside_prefixes(uri, "input", input_prefixes_);
}

void PathScope::check_opened_output(const std::string& uri, int descriptor) const {
  if (!contains_location(find_location(descriptor), output_prefixes_))
    throw_outside_prefixes(uri, "output", output_prefixes_);
}

void PathScope::check_new_directory(const std::string& uri, int descriptor, const std::string& name) const {
  const std::string location = find_location(descriptor) / name;
  const auto is_descendant = [&](const std::string& prefix) { return prefix.starts_with(location + '/'); };
  if (!contains_location(location, output_prefixes_) && std::ranges::none_of(output_prefixes_, is_descendant))
    throw_outside_prefixes(uri, "output", output_prefixes_);
}

bool PathScope::contains_uri(const std::string& uri, std::span<const std::string> prefixes) const {
  if (!is_on_file_system(uri) || (is_local_uri(uri) && data_directory_.empty()))
    return is_within_prefixes(uri, prefixes);
  if (uri.find('\0') != std::string::npos || (is_local_uri(uri) && !find_normal_form(uri))) return false;
  return std::ranges::all_of(list_traversed_paths(uri), [&](const std::string& path) {
    return contains_location(resolve_links(fs::absolute(resolve_file_path(path, data_directory_))), prefixes);
  });
}

bool PathScope::contains_location(const std::string& location, std::span<const std::string> prefixes) const {
  if (!location.starts_with('/')) return false;
  if (is_within_prefixes(location, prefixes)) return true;
  if (data_directory_.empty()) return false;
  // Links in a prefix are not followed, or else one prefix within another could reach files outside that.
  const auto root = find_normal_form(resolve_links(fs::absolute(data_directory_)));
  const auto path = find_normal_form(location);
  return root && path && path->starts_with(*root) &&
         is_within_prefixes(std::string(kLocalScheme) + path->substr(root->size()), prefixes);
}

}  // namespace exactsplit
