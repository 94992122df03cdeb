#include "worker/retention/store_directory.h"

#include <sys/stat.h>

#include <fstream>
#include <regex>

#include "common/error.h"
#include "common/file.h"
#include "common/hash.h"
#include "jobs/apply/output_timeout.h"
#include "store/object_format.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// It doubles after each write that was only slow.
constexpr std::chrono::seconds kWriteTimeout{5};
// The removal of a running writer's file makes its write fail, so a short --older-than does not apply.
constexpr int64_t kMinTemporaryFileAgeMs = 3'600'000;

// A killed writer may have written any prefix of an object.
bool begins_like_object(const fs::path& path) {
  std::ifstream stream(path, std::ios::binary);
  Bytes prefix(kObjectMagic.size(), '\0');
  prefix.resize(stream.read(prefix.data(), std::ssize(prefix)).gcount());
  return stream.is_open() && !stream.bad() && kObjectMagic.starts_with(prefix);
}

}  // namespace

void check_writes_return(const fs::path& directory) {
  const fs::path path = directory / (kTemporaryFilePrefix + encode_hex(generate_random_bytes(8)));
  try {
    run_output_operation(directory, kWriteTimeout, [path] {
      try {
        replace_file(path, kObjectMagic);
      } catch (const Error& error) {
        log_debug({}, "cannot write to the store: {}", error.what());
      }
      std::error_code error;
      fs::remove(path, error);
    });
  } catch (const Error& error) {
    throw_unavailable("cannot write to the store {:?}: {}", directory.string(), error.what());
  }
}

void remove_temporary_files(const fs::path& directory, const GcOptions& options, GcReport& report) {
  const std::regex name_pattern(fmt::format("\\{}[0-9a-f]{{16}}", kTemporaryFilePrefix));
  const int64_t end_time_ms = options.cutoff_time_ms - kMinTemporaryFileAgeMs;
  std::vector<fs::path> directories = {directory};
  while (!directories.empty()) {
    std::error_code error;
    fs::directory_iterator entry(directories.back(), error);
    directories.pop_back();
    for (; !error && entry != fs::directory_iterator(); entry.increment(error)) {
      const fs::path& path = entry->path();
      std::error_code entry_error;
      if (!entry->is_symlink(entry_error) && entry->is_directory(entry_error)) directories.push_back(path);
      struct stat status{};
      if (!std::regex_match(path.filename().native(), name_pattern) || ::lstat(path.c_str(), &status) != 0 ||
          !S_ISREG(status.st_mode) || status.st_mtime >= end_time_ms / 1000 || !begins_like_object(path))
        continue;
      if (!options.is_dry_run && !fs::remove(path, entry_error)) continue;
      GarbageTotals& totals = report.totals[GarbageKind::kLeftovers];
      ++totals.count;
      totals.size_bytes += status.st_size;
    }
  }
}

}  // namespace exactsplit
