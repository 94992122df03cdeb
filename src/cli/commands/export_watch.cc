#include "cli/commands/export_watch.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <span>
#include <vector>

#include "input/cells/value_text.h"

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

void watch_pattern(const fs::path& root, const std::vector<std::string>& patterns, ParquetScanPlan& plan) {
  const size_t depth = record_files(root, patterns, plan);
  std::string pattern = escape_glob_pattern(root.native());
  if (pattern.ends_with('/')) pattern.pop_back();
  for (const std::string& component : patterns) pattern += '/' + component;
  check_glob_pattern(pattern);
  // DuckDB's "**" follows no links, so each existing level and the next have their own patterns.
  if (!patterns.empty()) plan.watched_patterns.push_back(pattern);
  for (size_t level = 0; level <= depth; ++level) {
    plan.watched_patterns.push_back(pattern += "/*");
    // A listing refuses an empty directory, such as that of a write that has only begun.
    plan.watched_patterns.push_back(pattern + '/');
  }
  plan.watched_patterns.push_back(pattern + "/**");
}

// Widens the components from `index` on. Each also matches its own text, which needs a second pattern if it keeps a
// bracket expression.
void watch_components(const fs::path& root, std::vector<std::string> patterns, size_t index, ParquetScanPlan& plan) {
  if (index == patterns.size()) return watch_pattern(root, patterns, plan);
  const std::string component = patterns[index];
  check_glob_pattern(component);
  patterns[index] = widen_component(component);
  watch_components(root, patterns, index + 1, plan);
  if (patterns[index].find('[') == std::string::npos) return;
  patterns[index] = escape_glob_pattern(component);
  watch_components(root, patterns, index + 1, plan);
}

}  // namespace

void watch_input_path(const std::string& input_path, ParquetScanPlan& plan) {
  std::error_code error;
  if (fs::is_regular_file(input_path, error)) return;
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
  watch_components(root, patterns, 0, plan);
}

}  // namespace exactsplit
