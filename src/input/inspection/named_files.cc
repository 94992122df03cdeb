#include "input/inspection/named_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <ranges>
#include <unordered_set>

#include "common/io_task_runner.h"
#include "input/inventory/path_index.h"
#include "input/paths/file_uri.h"
#include "input/paths/synthetic_uri.h"

namespace exactsplit {
namespace {

// Like weakly_canonical, but resolves the directory of consecutive files once.
class PathResolver {
 public:
  std::string resolve_path(const std::string& path) {
    std::error_code error;
    const size_t name_offset = path.rfind('/') + 1;
    if (std::string_view(path).substr(0, name_offset) != directory_) {
      directory_ = path.substr(0, name_offset);
      is_canonical_ = (std::filesystem::weakly_canonical(directory_, error) / "").native() == directory_;
    }
    struct stat status{};
    if (is_canonical_ && ::lstat(path.c_str(), &status) == 0 && !S_ISLNK(status.st_mode)) return path;
    return std::filesystem::weakly_canonical(path, error);
  }

 private:
  std::string directory_;
  bool is_canonical_ = false;
};

}  // namespace

std::vector<std::string_view> NamedFile::list_ancestors() const {
  const size_t root_size = location.starts_with(kS3Scheme) ? kS3Scheme.size() : 0;
  std::vector<std::string_view> directories;
  for (size_t end = location.rfind('/'); end > root_size && end != std::string::npos;
       end = location.rfind('/', end - 1))
    directories.push_back(std::string_view(location).substr(0, end + 1));
  return directories;
}

std::vector<NamedFile> list_named_files(const InputStorage& storage, std::span<const InputFile> files,
                                        const std::vector<std::string>& paths) {
  constexpr size_t kTaskFileCount = 1024;
  std::unordered_set<std::string> spellings;
  for (const std::string& path : paths) spellings.insert(normalize_spelling(path));
  std::error_code error;
  const std::filesystem::path data_directory = std::filesystem::weakly_canonical(storage.data_directory, error);
  std::vector<NamedFile> named_files;
  std::mutex mutex;
  IoTaskRunner().run_parallel((files.size() + kTaskFileCount - 1) / kTaskFileCount, [&](size_t task_index) {
    PathResolver path_resolver;
    for (const InputFile& file : files.subspan(task_index * kTaskFileCount) | std::views::take(kTaskFileCount)) {
      if (file.row_count == 0 || file.uri.starts_with(kSyntheticScheme)) continue;
      const std::string path = is_local_uri(file.uri) ? resolve_file_path(file.uri, data_directory).native() : file.uri;
      std::string location = path.starts_with(kS3Scheme) ? path : path_resolver.resolve_path(path);
      if (location == path && !spellings.contains(normalize_spelling(file.uri))) continue;
      const std::lock_guard lock(mutex);
      named_files.push_back({&file, std::move(location)});
    }
  });
  std::ranges::sort(named_files, {}, &NamedFile::file);
  return named_files;
}

}  // namespace exactsplit
