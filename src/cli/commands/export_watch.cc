#include "cli/commands/export_watch.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <regex>
#include <span>
#include <vector>

#include "input/cells/value_text.h"
#include "input/paths/path_pattern.h"
#include "input/tables/commit_files.h"
#include "input/tables/directory_markers.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Returns a pattern that matches all names that `component` does, and that DuckDB's glob reads as fnmatch(3) does.
// DuckDB matches bytes instead of characters, and has neither "^" nor classes.
std::string widen_component(const std::string& component) {
  static const std::regex portable_prefix(R"(([^\[]|\[([0-9A-Za-z](-[0-9A-Za-z])?)+\])*)");
  std::smatch match;
  std::regex_search(component, match, portable_prefix, std::regex_constants::match_continuous);
  std::string pattern = match.str();
  if (const std::string rest = match.suffix(); !rest.empty()) {
    const size_t end = rest.rfind(']');
    pattern += '*' + rest.substr(std::max(rest.rfind('['), end == std::string::npos ? 0 : end) + 1);
  }
  std::ranges::replace(pattern, '?', '*');
  return std::regex_replace(pattern, std::regex(R"(\*+)"), "*");  // "**" would match several levels.
}

// Records the files and directories below `path` whose first components match `patterns`. Returns the greatest depth of
// a directory below those components.
size_t record_files(const fs::path& path, std::span<const std::string> patterns, ParquetScanPlan& plan) {
  std::error_code error;  // A listing reports the errors that matter.
  if (!fs::is_directory(path, error)) {
    if (is_valid_utf8(path.native())) plan.known_paths.insert(path);
    return 0;
  }
  if (patterns.empty() && is_valid_utf8(path.native())) plan.known_paths.insert(path / "");
  size_t depth = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, error)) {
    if (patterns.empty()) {
      depth = std::max(depth, record_files(entry, {}, plan));
    } else if (::fnmatch(patterns.front().c_str(), entry.path().filename().c_str(), 0) == 0) {
      depth = std::max(depth, record_files(entry, patterns.subspan(1), plan));
    }
  }
  return depth + (patterns.empty() ? 1 : 0);
}

// Returns a regular expression that matches all names that `component` does, and its own text. A bracket expression
// stands for any one character.
std::string convert_component_to_regex(const std::string& component) {
  static const std::regex token_regex(R"(\[[!^]?\]?[^\]\[]*\]|[\s\S])");
  static const std::regex special_regex(R"([.^$|()*+?{}\[\]\\])");
  const auto escape_text = [](const std::string& text) { return std::regex_replace(text, special_regex, R"(\$&)"); };
  std::string regex;
  for (std::sregex_iterator match(component.begin(), component.end(), token_regex), end; match != end; ++match) {
    const std::string token = match->str();
    // A class, or an expression that is not closed.
    if (token == "[" || token == "[]" || token == "[!]" || token == "[^]") return regex + "[^/]*";
    if (token == "*") {
      regex += "[^/]*";
    } else if (token == "?") {
      regex += "[^/]";
    } else {
      regex += token.size() > 1 ? "(?:[^/]|" + escape_text(token) + ')' : escape_text(token);
    }
  }
  return regex;
}

std::string convert_to_regex(std::span<const std::string> components) {
  std::string regex;
  for (const std::string& component : components) regex += '/' + convert_component_to_regex(component);
  return regex + "(?:/|$)";
}

std::string join_pattern(const fs::path& root, std::span<const std::string> patterns) {
  std::string pattern = escape_glob_pattern(root.native());
  if (pattern.ends_with('/')) pattern.pop_back();
  for (const std::string& component : patterns) pattern += '/' + component;
  check_glob_pattern(pattern);
  return pattern;
}

// Watches the entries for which a listing refuses the files below the directories `root`/`patterns`.
void watch_markers(const fs::path& root, std::span<const std::string> patterns, bool includes_staging,
                   ParquetScanPlan& plan) {
  std::vector<std::string> names = {std::string(DirectoryMarkers::kHudiDirectory) + '*'};
  if (includes_staging) {
    names.emplace_back(DirectoryMarkers::kStagingDirectory);
    names.emplace_back(DirectoryMarkers::kStreamLogDirectory);
    for (const std::string_view prefix : DirectoryMarkers::kStagingPrefixes) names.push_back(std::string(prefix) + '*');
    for (const auto prefix : {DirectoryMarkers::kStartPrefix, kCommitPrefix})
      names.push_back(std::string(prefix) + '*');
  }
  // A named file may be in a table, whose next commit may delete its rows.
  std::vector<std::vector<std::string>> markers = {
      {"_delta_log"}, {std::string(DirectoryMarkers::kIcebergDirectory), "*.metadata.json*"}};
  for (const std::string& name : names) markers.push_back({name});
  std::string regex;
  for (std::vector<std::string>& marker : markers) {
    regex += (regex.empty() ? "" : "|") + convert_to_regex(marker);
    marker.insert(marker.begin(), patterns.begin(), patterns.end());
    record_files(root, marker, plan);
  }
  const std::string directory = join_pattern(root, patterns);
  // The expression applies to the last name, or to a log's file.
  for (const char* suffix : {"/[_.]*", "/[_.]*/", "/_delta_log/*", "/metadata/*.metadata.json*"})
    plan.watched_patterns["(?:" + regex + ")[^/]*$"].insert(directory + suffix);
}

// Adds `directory` and its ancestors. As in a listing, an unfinished write counts only in a partition root: one from
// which only partition directories lead to `directory`.
void add_ancestors(fs::path directory, std::map<fs::path, bool>& is_partition_root_by_path) {
  for (bool is_partition_root = true;; directory = directory.parent_path()) {
    is_partition_root_by_path[directory] |= is_partition_root;
    if (!directory.has_relative_path()) return;
    is_partition_root = is_partition_root && is_partition_name(directory.filename().native());
  }
}

void watch_pattern(const fs::path& root, const std::vector<std::string>& patterns, const std::string& regex,
                   ParquetScanPlan& plan) {
  for (size_t size = 1; size < patterns.size(); ++size)
    watch_markers(root, std::span(patterns).first(size), /*includes_staging=*/true, plan);
  const size_t depth = record_files(root, patterns, plan);
  std::string pattern = join_pattern(root, patterns);
  std::set<std::string>& watched_patterns = plan.watched_patterns[regex];
  // DuckDB's "**" follows no links, so each existing level and the next have their own patterns. A listing refuses an
  // empty directory, such as that of a write that has only begun.
  if (!patterns.empty()) watched_patterns.insert({pattern, pattern + '/'});
  for (size_t level = 0; level <= depth; ++level) {
    pattern += "/*";
    watched_patterns.insert({pattern, pattern + '/'});
  }
  watched_patterns.insert(pattern + "/**");
}

// Widens the components from `index` on. Each also matches its own text, which needs a second pattern if it keeps a
// bracket expression.
void watch_components(const fs::path& root, std::vector<std::string> patterns, size_t index, const std::string& regex,
                      ParquetScanPlan& plan) {
  if (index == patterns.size()) return watch_pattern(root, patterns, regex, plan);
  const std::string component = patterns[index];
  check_glob_pattern(component);
  patterns[index] = widen_component(component);
  watch_components(root, patterns, index + 1, regex, plan);
  if (patterns[index].find('[') == std::string::npos) return;
  patterns[index] = escape_glob_pattern(component);
  watch_components(root, patterns, index + 1, regex, plan);
}

}  // namespace

void watch_input_paths(const std::vector<std::string>& input_paths, ParquetScanPlan& plan) {
  std::map<fs::path, bool> ancestors;
  for (const std::string& input_path : input_paths) {
    std::error_code error;
    fs::path root;
    std::vector<std::string> patterns;
    for (const fs::path& component : fs::path(input_path)) {
      if (component == "**") break;
      if (patterns.empty() && fs::exists(root / component, error)) {
        root /= component;
      } else if (!component.empty() && component != ".") {
        patterns.push_back(component);
      }
    }
    const bool is_file = fs::is_regular_file(root, error);
    if (!is_file) watch_components(root, patterns, 0, convert_to_regex(patterns), plan);
    const fs::path canonical_root = fs::canonical(root, error);
    if (!error && is_valid_utf8(canonical_root.native()))
      add_ancestors(is_file ? canonical_root.parent_path() : canonical_root, ancestors);
  }
  for (const auto& [directory, is_partition_root] : ancestors) watch_markers(directory, {}, is_partition_root, plan);
}

}  // namespace exactsplit
