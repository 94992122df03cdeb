#include "input/paths/path_scope.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <climits>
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

// Follows an absolute path one component after the other, in linear time.
class PathWalker {
 public:
  // Unlike weakly_canonical, it also follows a link whose target is absent.
  explicit PathWalker(bool follows_links) : follows_links_(follows_links) {}

  // Returns the normal form of the components so far, or "" after a cycle of links.
  [[nodiscard]] const std::string& get_location() const { return location_; }

  void append_path(std::string_view path) {
    for (const std::string_view component : split_path(path)) append_component(component);
  }

  // Returns whether `is_allowed` accepts the location before each ".." component, and the last one. Whether such a path
  // exists depends on all of them.
  template <typename Predicate>
  bool check_path(std::string_view path, const Predicate& is_allowed) {
    for (const std::string_view component : split_path(path)) {
      if (component == ".." && !is_allowed(location_)) return false;
      append_component(component);
    }
    return is_allowed(location_);
  }

 private:
  static constexpr int kMaxLinkCount = 40;

  void append_component(std::string_view component) {
    if (location_.empty()) return;
    if (component == "..") {
      if (location_.size() > 1) location_.resize(location_.rfind('/', location_.size() - 2) + 1);
      if (location_.size() < absent_size_) absent_size_ = SIZE_MAX;
      return;
    }
    const size_t parent_size = location_.size();
    location_ += component;
    const std::string target = read_link();
    location_ += '/';
    if (target.empty()) return;
    location_.resize(++link_count_ > kMaxLinkCount ? 0 : target.starts_with('/') ? 1 : parent_size);
    append_path(target);
  }

  std::string read_link() {
    if (!follows_links_ || location_.size() >= std::min<size_t>(absent_size_, PATH_MAX)) return "";
    std::error_code error;
    std::string target = fs::read_symlink(location_, error);
    if (error == std::errc::no_such_file_or_directory) absent_size_ = location_.size() + 1;
    return target;
  }

  bool follows_links_;
  std::string location_ = "/";
  size_t absent_size_ = SIZE_MAX;  // Of the first part of location_ that does not exist.
  int link_count_ = 0;
};

bool has_any_prefix(std::string_view normal_form, std::span<const std::string> prefixes) {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return normal_form.starts_with(prefix); });
}

std::string resolve_links(const fs::path& path) {
  PathWalker walker(/*follows_links=*/true);
  walker.append_path(fs::absolute(path).native());
  return walker.get_location();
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
  const auto is_allowed = [&](std::string_view normal_form) { return has_any_prefix(normal_form, prefixes); };
  if (uri.starts_with('/'))
    return uri.find('\0') == std::string_view::npos && PathWalker(/*follows_links=*/false).check_path(uri, is_allowed);
  const std::optional<std::string> normal_form = find_normal_form(uri);
  return normal_form && is_allowed(*normal_form);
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
  const auto is_allowed = [&](const std::string& location) {
    return has_any_prefix(location, prefixes) || contains_location(location, prefixes);
  };
  if (is_local_uri(uri)) return is_allowed(resolve_links(resolve_file_path(uri, data_directory_)));
  return PathWalker(/*follows_links=*/true).check_path(uri, is_allowed);
}

bool PathScope::contains_location(const std::string& location, std::span<const std::string> prefixes) const {
  if (!location.starts_with('/')) return false;
  if (is_within_prefixes(location, prefixes)) return true;
  if (data_directory_.empty()) return false;
  // Links in a prefix are not followed, or else one prefix within another could reach files outside that.
  const auto root = find_normal_form(resolve_links(data_directory_));
  const auto path = find_normal_form(location);
  return root && path && path->starts_with(*root) &&
         is_within_prefixes(std::string(kLocalScheme) + path->substr(root->size()), prefixes);
}

}  // namespace exactsplit
