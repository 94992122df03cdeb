#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// The prefixes to which a token confines its jobs. A prefix is an absolute path, an s3:// or local:// URI, or
// "synthetic://". It matches whole components.
namespace exactsplit {

// Returns `prefix` in the spelling that the functions below require, which ends in "/". Throws kRefused if it has none
// of the forms above, a wildcard or a ".." component.
std::string normalize_prefix(std::string_view prefix);

// Returns whether `uri`, which may be a pattern or a prefix, is at or below one of `prefixes`. Only an absolute
// path may have ".." components, and then the directory before each must be there too. Performs no I/O, so it follows
// no link.
bool is_within_prefixes(std::string_view uri, std::span<const std::string> prefixes);

// Checks files by their locations: a file is inside if, with all links followed, it is below a prefix. All checks throw
// kRefused with the cause kForbidden, whether or not the file exists, and name no link's target. They may block on the
// file system. Thread-safe.
class PathScope {
 public:
  PathScope(std::vector<std::string> input_prefixes, std::vector<std::string> output_prefixes,
            std::filesystem::path data_directory);

  // Returns null, which means no restriction, if `input_prefixes` is empty.
  static std::shared_ptr<const PathScope> create_scope(const std::vector<std::string>& input_prefixes,
                                                       const std::filesystem::path& data_directory = {},
                                                       const std::vector<std::string>& output_prefixes = {});

  void check_input(const std::string& uri) const;
  void check_output(const std::string& uri) const;

  // Checks the file that `descriptor` has opened for `uri`, so a link that was replaced meanwhile has no effect.
  void check_opened_input(const std::string& uri, int descriptor) const;
  void check_opened_output(const std::string& uri, int descriptor) const;
  // Checks that the entry `name` of the open directory `descriptor` is inside, or is an ancestor of an output prefix.
  void check_new_directory(const std::string& uri, int descriptor, const std::string& name) const;

 private:
  [[nodiscard]] bool contains_uri(const std::string& uri, std::span<const std::string> prefixes) const;
  // `location` has no links.
  [[nodiscard]] bool contains_location(const std::string& location, std::span<const std::string> prefixes) const;

  const std::vector<std::string> input_prefixes_;
  const std::vector<std::string> output_prefixes_;
  const std::filesystem::path data_directory_;
};

// `direction` is "input" or "output".
[[noreturn]] void throw_outside_prefixes(std::string_view uri, std::string_view direction,
                                         std::span<const std::string> prefixes);

// Returns a path that leads to the file of `descriptor`.
std::string get_descriptor_path(int descriptor);

}  // namespace exactsplit
