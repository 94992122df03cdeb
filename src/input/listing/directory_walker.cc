#include "input/listing/directory_walker.h"

#include <algorithm>
#include <cerrno>

#include "common/canonical_json.h"
#include "input/io/file_operation.h"
#include "input/paths/file_uri.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxListedEntryCount = 2'000'000;

bool is_permanent(const fs::filesystem_error& error) {
  const int code = error.code().value();
  return code == ENOENT || code == ENOTDIR || code == EACCES || code == ELOOP || code == ENAMETOOLONG;
}

// Keeps the names of links, which select the format and the partition columns, unless ".." follows a link.
fs::path normalize_path(const fs::path& path, const fs::path& canonical_path) {
  const fs::path normalized = fs::absolute(path).lexically_normal();
  std::error_code error;
  return fs::equivalent(normalized, canonical_path, error) ? normalized : fs::absolute(path);
}

// A mount point may hold hidden entries and empty files, such as .keep or NOT_MOUNTED.
bool is_sign_of_volume(const fs::directory_entry& entry, const std::string& name, uint32_t reader_version) {
  std::error_code error;
  return !has_hidden_component(name, reader_version) &&
         (name.ends_with('/') || may_hold_rows(name, entry.file_size(error)));
}

}  // namespace

Error convert_listing_error(const fs::filesystem_error& error) {
  return {is_permanent(error) ? ErrorKind::kRefused : ErrorKind::kUnavailable,
          fmt::format("cannot list input path {}: {}", quote_text(error.path1().string()), error.code().message()),
          error.code().value() == EACCES ? ErrorCause::kAccessDenied : ErrorCause::kUnspecified};
}

void DirectoryWalker::add_path(const std::string& path) {
  has_content_ = false;
  empty_directory_.clear();
  {
    const FileOperationScope scope(path);
    if (options_.scope != nullptr) options_.scope->check_input(path);
    if (is_local_uri(path)) {
      const std::string uri = normalize_local_uri(path);
      run_unless_denied([&] {
        if (!options_.data_directory.empty() && fs::exists(options_.data_directory)) add_root(uri, path.ends_with('/'));
      });
    } else {
      add_root(fs::absolute(path), /*has_final_slash=*/false);
    }
  }
  collector_.finish_path(path, has_content_);
  if (empty_directory_.empty() || is_local_uri(path) || options_.has_expected_row_count ||
      !reader_rules::kEmptyDirectories.applies_to(collector_.get_reader_version()))
    return;
  throw_refused(
      "cannot list input path {}: the directory {} is empty, as it would be if its volume were not mounted; mount the "
      "volume, remove the directory, or set input.expected_row_count",
      quote_text(path), quote_text(empty_directory_));
}

void DirectoryWalker::run_unless_denied(const std::function<void()>& list_path) {
  const size_t ancestor_count = ancestors_.size();
  try {
    list_path();
  } catch (const fs::filesystem_error& error) {
    if (options_.denial_message == nullptr || error.code().value() != EACCES) throw;
    *options_.denial_message = convert_listing_error(error).what();
    ancestors_.resize(ancestor_count);
  }
}

void DirectoryWalker::add_root(const std::string& uri, bool has_final_slash) {
  std::string root = uri;
  while (has_wildcard(root) && !fs::exists(resolve_file_path(root, options_.data_directory))) {
    root.resize(root.rfind('/', root.find_last_of(kWildcardCharacters)) + 1);
  }
  const fs::path root_path = resolve_file_path(root, options_.data_directory);
  if (is_local_uri(uri) && !fs::exists(root_path)) return;
  const fs::directory_entry entry(fs::canonical(root_path));
  const std::string root_uri = is_local_uri(uri) ? root : normalize_path(root, entry).string();
  has_content_ = !entry.is_directory();
  if (!entry.is_directory()) {
    if (options_.visit_indirect_file) options_.visit_indirect_file(root_uri);
    return add_regular_file(root_uri, entry);
  }
  probe_ancestors(entry);
  collector_.add_used_directory(append_slash(entry.path()));
  const std::string pattern = uri.substr(root.size()) + (has_final_slash && root != uri ? "/" : "");
  add_directory(
      {{append_slash(root_uri), pattern}, PathPattern(pattern, collector_.get_reader_version(), /*root_size=*/0)}, "",
      entry);
}

void DirectoryWalker::probe_ancestors(const fs::path& canonical_path) {
  for (const std::string& candidate : collector_.list_marker_candidates("", append_slash(canonical_path))) {
    try {
      if (!candidate.ends_with('/')) {
        add_marker_entries(candidate);
      } else if (fs::is_directory(candidate)) {
        collector_.add_entry(candidate);
        if (split_path(candidate).back() == DirectoryMarkers::kIcebergDirectory) add_marker_entries(candidate);
      }
    } catch (const fs::filesystem_error& error) {
      if (!is_permanent(error)) throw;
    }
  }
}

void DirectoryWalker::add_marker_entries(const fs::path& prefix) {
  for (const auto& child :
       fs::directory_iterator(prefix.parent_path(), fs::directory_options::skip_permission_denied)) {
    FileOperationScope::record_progress();
    if (child.path().native().starts_with(prefix.native())) collector_.add_entry(child.path().native());
  }
}

void DirectoryWalker::add_directory(const Selection& selection, const std::string& relative_path,
                                    const fs::path& canonical_path) {
  const std::string uri = selection.root.directory + relative_path;
  if (std::ranges::find(ancestors_, canonical_path) != ancestors_.end())
    throw_refused("cannot list input path {}: it is part of a link cycle", quote_text(uri));
  ancestors_.push_back(canonical_path);
  if (options_.visit_directory) options_.visit_directory(selection.root, uri);
  bool is_empty = true;
  for (const fs::directory_entry& child : fs::directory_iterator(canonical_path)) {
    FileOperationScope::record_progress();
    std::error_code error;  // A broken link is reported below, if it is selected.
    const bool is_directory = child.is_directory(error);
    const std::string name = child.path().filename();
    collector_.add_entry(is_directory ? append_slash(child.path()) : child.path().native());
    if (DirectoryMarkers::find_staging_parent(name)) collector_.add_used_directory(append_slash(canonical_path));
    if (is_directory && name == DirectoryMarkers::kIcebergDirectory) add_marker_entries(append_slash(child.path()));
    const std::string child_path = relative_path + name + (is_directory ? "/" : "");
    const bool is_selected =
        selection.pattern.selects_entry(child_path) || (error && selection.pattern.selects_entry(child_path + '/'));
    if (is_selected) check_link(uri + name, child);
    is_empty = is_empty && !(is_selected && is_directory) &&
               !is_sign_of_volume(child, child_path.substr(relative_path.size()), collector_.get_reader_version());
    if (!is_selected) {
      if (add_hidden_child(selection, child_path, child)) is_empty = false;
    } else if (error == std::errc::no_such_file_or_directory && options_.has_expected_row_count && !is_local_uri(uri)) {
      if (options_.visit_directory) options_.visit_directory(selection.root, selection.root.directory + child_path);
    } else {
      run_unless_denied([&] {
        if (error) throw fs::filesystem_error("status", child.path(), error);
        add_selected_child(selection, child_path, child);
      });
    }
  }
  ancestors_.pop_back();
  if (is_empty && (empty_directory_.empty() || uri < empty_directory_)) empty_directory_ = uri;
}

void DirectoryWalker::add_selected_child(const Selection& selection, const std::string& relative_path,
                                         const fs::directory_entry& child) {
  count_entry();
  const fs::directory_entry target = child.is_symlink() ? fs::directory_entry(fs::canonical(child)) : child;
  if (relative_path.ends_with('/')) {
    if (child.is_symlink()) probe_ancestors(target);
    return add_directory(selection, relative_path, target);
  }
  const std::string uri = selection.root.directory + relative_path;
  if (child.is_symlink() && options_.visit_indirect_file) options_.visit_indirect_file(uri);
  add_regular_file(uri, target);
  collector_.add_selected_entry(child.path().native());
  has_content_ = has_content_ || may_hold_rows(uri, target.file_size());
}

void DirectoryWalker::add_regular_file(const std::string& uri, const fs::directory_entry& entry) {
  if (!entry.is_regular_file())
    throw_refused("cannot list input path {}: not a regular file or a directory", quote_text(uri));
  collector_.add_file(uri, entry.path());
}

// A hidden directory that cannot be read, or that a writer removes meanwhile, shows no data.
bool DirectoryWalker::add_hidden_child(const Selection& selection, const std::string& relative_path,
                                       const fs::directory_entry& child) {
  if (!collector_.may_hide_data(selection.pattern, relative_path)) return false;
  check_link(selection.root.directory + relative_path, child);
  count_entry();
  bool has_file = false;
  const size_t ancestor_count = ancestors_.size();
  try {
    const fs::path canonical_path = child.is_symlink() ? fs::canonical(child) : child.path();
    if (!relative_path.ends_with('/')) {
      has_file = child.is_regular_file() && collector_.add_skipped_file(selection.root.directory, relative_path,
                                                                        canonical_path, child.file_size());
    } else if (std::ranges::find(ancestors_, canonical_path) == ancestors_.end()) {
      ancestors_.push_back(canonical_path);
      for (const fs::directory_entry& entry : fs::directory_iterator(canonical_path)) {
        FileOperationScope::record_progress();
        std::error_code error;
        const std::string name = entry.path().filename().native() + (entry.is_directory(error) ? "/" : "");
        has_file |= add_hidden_child(selection, relative_path + name, entry);
      }
    }
  } catch (const fs::filesystem_error& error) {
    if (!is_permanent(error)) throw;
  }
  ancestors_.resize(ancestor_count);
  return has_file;
}

void DirectoryWalker::check_link(const std::string& uri, const fs::directory_entry& entry) const {
  if (std::error_code error; options_.scope != nullptr && entry.is_symlink(error)) options_.scope->check_input(uri);
}

void DirectoryWalker::count_entry() {
  if (++entry_count_ > kMaxListedEntryCount)
    throw_refused("cannot list input.paths: more than {} files and directories", kMaxListedEntryCount);
}

}  // namespace exactsplit
