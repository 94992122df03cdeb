#include "jobs/apply/output_directory.h"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "common/canonical_json.h"
#include "common/file.h"
#include "input/io/file_uri.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIdentityName = "_JOB";
constexpr const char* kSuccessName = "_SUCCESS";

bool is_temporary_file(const fs::path& path) { return path.filename().string().starts_with(kTemporaryFilePrefix); }

// Waiting would not make a path writable, so this refuses what a later write reports as unavailable.
void create_writable_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error && ::access(directory.c_str(), R_OK | W_OK | X_OK) != 0) error.assign(errno, std::generic_category());
  if (error) throw_refused("cannot write to directory {}: {}", quote_text(directory.string()), error.message());
  create_directories_durably(directory);
}

}  // namespace

OutputDirectory::OutputDirectory(std::string uri, Bytes identity)
    : prefix_(std::move(uri)), identity_(std::move(identity)) {
  if (!prefix_.ends_with('/')) prefix_ += '/';
}

void OutputDirectory::claim_directory() const {
  if (!is_s3()) create_writable_directory(prefix_);
  if (list_names().empty()) std::ignore = create_object(kIdentityName, identity_);
  if (read_object(kIdentityName) != identity_) {
    throw_refused("cannot write to {}: it is not empty; name a new directory", quote_text(prefix_));
  }
}

void OutputDirectory::write_file(const std::string& name, ByteView bytes) const {
  check_identity();
  if (!create_object(name, bytes) && read_object(name) != bytes) {
    throw_refused("cannot write {}: it exists with other content", quote_text(prefix_ + name));
  }
}

void OutputDirectory::commit_directory(const std::set<std::string>& expected_names, ByteView summary) const {
  check_identity();
  std::set<std::string> names = list_names();
  std::erase_if(names, [](const std::string& name) { return name.starts_with('_') || name.starts_with('.'); });
  std::vector<std::string> differences;
  std::ranges::set_symmetric_difference(names, expected_names, std::back_inserter(differences));
  if (!differences.empty()) {
    throw_refused("cannot complete {}: file {} is {}", quote_text(prefix_), quote_text(differences.front()),
                  names.contains(differences.front()) ? "not from this job" : "missing");
  }
  write_file(kSuccessName, summary);
  // As in the store, a further put is the barrier that makes the previous one durable on MinIO.
  if (is_s3()) return get_s3_client().put_object(parse_s3_uri(prefix_ + kIdentityName), identity_);
  std::error_code ignored_error;  // Readers skip hidden files.
  for (const fs::path& path : fs::directory_iterator(prefix_, ignored_error)) {
    if (is_temporary_file(path)) fs::remove(path, ignored_error);
  }
}

void OutputDirectory::check_identity() const {
  if (read_object(kIdentityName) == identity_) return;
  throw_refused(
      "cannot write to {}: a worker does not find this job's file {} there; the directory must be shared by all "
      "workers, or be an s3:// prefix, and stay in place until the job ends",
      quote_text(prefix_), kIdentityName);
}

bool OutputDirectory::is_s3() const { return prefix_.starts_with(kS3Scheme); }

std::set<std::string> OutputDirectory::list_names() const {
  std::set<std::string> names;
  if (is_s3()) {
    const S3Location location = parse_s3_uri(prefix_);
    for (const S3ObjectInfo& object : get_s3_client().list_objects(location)) {
      if (object.key != location.key) names.insert(object.key.substr(location.key.size()));
    }
    return names;
  }
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(prefix_, error)) {
    if (!is_temporary_file(path)) names.insert(path.filename());
  }
  if (error) throw_unavailable("cannot list {}: {}", quote_text(prefix_), error.message());
  return names;
}

std::optional<Bytes> OutputDirectory::read_object(const std::string& name) const {
  return is_s3() ? get_s3_client().get_object(parse_s3_uri(prefix_ + name)) : read_file(prefix_ + name);
}

bool OutputDirectory::create_object(const std::string& name, ByteView bytes) const {
  if (!is_s3()) return create_file_if_absent(prefix_ + name, bytes);
  return get_s3_client().put_object_if_absent(parse_s3_uri(prefix_ + name), bytes);
}

}  // namespace exactsplit
