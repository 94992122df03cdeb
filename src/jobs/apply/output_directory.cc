#include "jobs/apply/output_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "common/canonical_json.h"
#include "common/file.h"
#include "common/hash.h"
#include "input/paths/file_uri.h"
#include "jobs/apply/output_timeout.h"
#include "jobs/apply/part_comparison.h"
#include "store/missing_bucket_error.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIdentityName = "_JOB";
constexpr const char* kSuccessName = "_SUCCESS";
constexpr const char* kSignatureName = "_SIGNATURE";
constexpr uint64_t kMaxIdentitySize = 4096;
constexpr uint64_t kMaxSummarySize = uint64_t{16} << 20;
constexpr std::string_view kErrorPrefix = "cannot use the output ";
constexpr int kIdentityFormat = 2;
constexpr std::chrono::seconds kOperationTimeout{5};
// A cancellation waits for this, and its client tries another worker after 3 s.
constexpr std::chrono::seconds kSummaryLookupTimeout{2};

bool is_temporary_name(const std::string& name) {
  constexpr size_t kRandomDigitCount = 16;
  return name.starts_with(kTemporaryFilePrefix) &&
         name.find_last_not_of("0123456789abcdef") + 1 + kRandomDigitCount == name.size();
}

// Omits the extension, which the patterns of readers would match.
std::string create_temporary_name(const std::string& name) {
  return fmt::format("{}{}-{}", kTemporaryFilePrefix, name.substr(0, name.find('.')),
                     encode_hex(generate_random_bytes(8)));
}

std::string get_part_name(size_t part_index) { return fmt::format("part-{:08}.parquet", part_index); }

// Releases up to 0.4.1 identified the job by its id and a digest that depends on the release. Their directories are
// accepted by the id, and write_file compares each existing part.
bool is_format_1(const OutputIdentity& identity) { return identity.part_row_count == 0; }

Bytes encode_identity(const OutputIdentity& identity) { return encode_canonical_json(identity) + "\n"; }

// Returns whether another worker, or a later attempt, may succeed in spite of `error_number`.
bool is_retryable(int error_number, const Volume& volume) {
  constexpr std::array kInvalidPathErrors = {EEXIST,       EILSEQ, EINVAL, EISDIR,  ELOOP,   EMLINK,
                                             ENAMETOOLONG, ENOENT, ENOSYS, ENOTDIR, ENOTSUP, EPERM};
  if (error_number == EROFS || error_number == EACCES) return !volume.mount_point.empty() && !volume.is_read_only;
  return std::ranges::count(kInvalidPathErrors, error_number) == 0;
}

// Reports errno after an `operation` on an existing file.
[[noreturn]] void throw_entry_error(std::string_view operation, const std::string& path, const Volume& volume) {
  const std::error_code error(errno, std::generic_category());
  if (is_retryable(error.value(), volume))
    throw_unavailable("cannot {} {}: {}", operation, quote_text(path), error.message());
  throw_refused("cannot {} {}: {}; name a new directory", operation, quote_text(path), error.message());
}

// Returns 0 for a directory, or an error number.
int probe_directory(const fs::path& path) {
  std::error_code error;
  if (fs::is_directory(path, error)) return 0;
  return error ? error.value() : ENOTDIR;
}

// Returns 0, or an error number. fs::create_directories takes an ancestor for present if its status is unreadable, and
// then reports ENOENT.
int try_create_directories(const fs::path& path) {
  if (const int error_number = probe_directory(path); error_number != ENOENT || !path.has_relative_path())
    return error_number;
  if (const int error_number = try_create_directories(path.parent_path())) return error_number;
  if (::mkdir(path.c_str(), ACCESSPERMS) == 0) return 0;
  if (errno != EEXIST) return errno;
  const int error_number = probe_directory(path);
  return error_number == ENOENT ? EEXIST : error_number;  // ENOENT means a dangling link.
}

// Waiting would not make an invalid path writable, so this refuses what a later write reports as unavailable.
[[noreturn]] void throw_directory_error(const fs::path& directory, int error_number, const Volume& volume) {
  throw Error(is_retryable(error_number, volume) ? ErrorKind::kUnavailable : ErrorKind::kRefused,
              fmt::format("cannot write to directory {}: {}", quote_text(directory.string()),
                          std::generic_category().message(error_number)));
}

void create_accessible_directory(const fs::path& directory, const Volume& volume) {
  revalidate_ancestors(directory);
  if (const int error_number = try_create_directories(directory))
    throw_directory_error(directory, error_number, volume);
  if (::access(directory.c_str(), R_OK | W_OK | X_OK) != 0) throw_directory_error(directory, errno, volume);
}

void create_writable_directory(const fs::path& directory, const Volume& volume) {
  create_accessible_directory(directory, volume);
  check_file_creation(directory);
  create_directories_durably(directory);
}

}  // namespace

void to_json(nlohmann::json& document, const OutputIdentity& identity) {
  if (!identity.legacy_request_digest.empty()) {
    document = {{"format", 1}, {"job_id", identity.job_id}, {"request_digest", identity.legacy_request_digest}};
    return;
  }
  document = {{"format", kIdentityFormat},
              {"job_id", identity.job_id},
              {"record_checksum", fmt::format("{:016x}", identity.record_checksum)},
              {"inventory", identity.inventory_digest},
              {"part_row_count", identity.part_row_count}};
}

void from_json(const nlohmann::json& document, OutputIdentity& identity) {
  document.at("job_id").get_to(identity.job_id);
  if (document.at("format") == 1) {
    identity.legacy_request_digest = document.value("request_digest", "");
    return;
  }
  identity.record_checksum = std::stoull(document.at("record_checksum").get<std::string>(), nullptr, 16);
  document.at("inventory").get_to(identity.inventory_digest);
  document.at("part_row_count").get_to(identity.part_row_count);
}

OutputDirectory::OutputDirectory(InputStorage storage, std::string uri, OutputIdentity identity, Volume volume)
    : storage_(std::move(storage)),
      prefix_(std::move(uri)),
      identity_(std::move(identity)),
      volume_(std::move(volume)) {
  if (!prefix_.ends_with('/')) prefix_ += '/';
}

template <typename Function>
auto OutputDirectory::run_operation(std::chrono::milliseconds timeout, Function operation,
                                    ConfinedDirectory::Creation creation) const {
  using Result = std::invoke_result_t<Function, const OutputDirectory&>;
  try {
    if constexpr (std::is_void_v<Result>) {
      run_output_operation(prefix_, timeout, [output = *this, operation = std::move(operation), creation] {
        output.run_in_scope(creation, std::cref(operation));
      });
    } else {
      const auto result = std::make_shared<Result>();
      run_output_operation(prefix_, timeout, [output = *this, operation = std::move(operation), creation, result] {
        output.run_in_scope(creation, [&](const OutputDirectory& scoped) { *result = std::invoke(operation, scoped); });
      });
      return Result(std::move(*result));
    }
  } catch (const MissingBucketError& error) {
    throw MissingOutputBucketError(fmt::format("{}{}: {}; mount the server's volume, or create the bucket",
                                               kErrorPrefix, quote_text(prefix_), error.what()));
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    throw Error(error.get_kind(), fmt::format("{}{}: {}", kErrorPrefix, quote_text(prefix_), error.what()),
                error.get_cause());
  }
}

uint64_t OutputDirectory::claim_directory() const {
  return run_operation(kOperationTimeout, &OutputDirectory::store_identity, ConfinedDirectory::Creation::kIfAbsent);
}

void OutputDirectory::create_shared_directory() const {
  if (is_s3()) return;
  const auto create_directory = [](const OutputDirectory& output) {
    output.check_volume();
    // Existing blocks may be complete, and then need no write. run_shared_write refuses a needed one.
    std::error_code error;
    for (fs::directory_iterator entry(output.get_file_path(), error), end; entry != end; entry.increment(error)) {
      if (entry->path().filename().string().starts_with("blocks-")) return;
    }
    create_accessible_directory(output.get_file_path(), output.volume_);
  };
  run_operation(kOperationTimeout, create_directory, ConfinedDirectory::Creation::kIfAbsent);
}

void OutputDirectory::run_shared_write(std::chrono::milliseconds timeout, std::function<void()> write) const {
  const auto check_and_write = [write = std::move(write)](const OutputDirectory& output) {
    output.check_volume();
    try {
      write();
    } catch (const Error& error) {
      // An expired token has the status 400, and may be renewed.
      if (error.get_cause() == ErrorCause::kAccessDenied &&
          std::string_view(error.what()).find("HTTP status 403") != std::string_view::npos) {
        throw_refused("cannot write to {}: {}; give the workers access, or name another output",
                      quote_text(output.prefix_), error.what());
      }
      if (!output.is_s3()) create_accessible_directory(output.get_file_path(), output.volume_);
      throw;
    }
  };
  run_operation(timeout, check_and_write, ConfinedDirectory::Creation::kIfAbsent);
}

std::optional<OutputIdentity> OutputDirectory::find_unused_claim() const {
  return run_operation(kOperationTimeout, &OutputDirectory::read_unused_claim);
}

void OutputDirectory::replace_unused_claim(const OutputIdentity& owner) const {
  // The owner's writers accept its _JOB until the first replacement. The second removes their temporary files.
  OutputIdentity tombstone = owner;
  tombstone.inventory_digest.clear();
  run_operation(kOperationTimeout, [owner, tombstone](const OutputDirectory& output) {
    if (owner != tombstone) output.replace_identity(owner, tombstone);
    output.replace_identity(tombstone, output.identity_);
  });
}

void OutputDirectory::write_part(size_t part_index, Bytes bytes) const {
  run_operation(kOperationTimeout, [part_index, bytes = std::move(bytes)](const OutputDirectory& output) {
    output.write_file(get_part_name(part_index), bytes);
  });
}

OutputIdentity OutputDirectory::check_parts(size_t part_count) const {
  auto [identity, names] = run_operation(kOperationTimeout, [](const OutputDirectory& output) {
    OutputIdentity stored = output.check_identity();
    if (!output.is_s3()) revalidate_ancestors(output.get_file_path());
    return std::pair(std::move(stored), output.list_names());
  });
  std::erase_if(names, [](const std::string& name) { return name.starts_with('_') || name.starts_with('.'); });
  for (size_t index = 0; index < part_count; ++index) {
    if (names.erase(get_part_name(index)) == 1) continue;
    throw_refused("cannot complete {}: file {} is missing", quote_text(prefix_), quote_text(get_part_name(index)));
  }
  if (names.empty()) return identity;
  throw_refused("cannot complete {}: file {} is not from this job", quote_text(prefix_), quote_text(*names.begin()));
}

void OutputDirectory::write_signature(const Bytes& signature) const {
  run_operation(kOperationTimeout,
                [signature](const OutputDirectory& output) { output.write_file(kSignatureName, signature); });
}

bool OutputDirectory::has_signature(const Bytes& signature) const {
  return run_operation(kSummaryLookupTimeout, [signature](const OutputDirectory& output) {
    return output.read_object(kSignatureName, signature.size()) == signature;
  });
}

void OutputDirectory::write_summary(const Bytes& summary, const std::function<void()>& check_commit) const {
  const std::string temporary_name = run_operation(kOperationTimeout, [summary](const OutputDirectory& output) {
    output.check_identity();
    return output.stage_file(kSuccessName, summary);
  });
  check_commit();
  run_operation(kOperationTimeout, [summary, temporary_name](const OutputDirectory& output) {
    if (output.has_s3_object(kSuccessName) || !output.publish_file(temporary_name, kSuccessName))
      output.check_existing_file(kSuccessName, summary);
    // As in the store, a further put is the barrier that makes the previous one durable on MinIO.
    if (output.is_s3())
      output.storage_.get_s3_client().put_object(parse_s3_uri(output.prefix_ + create_temporary_name("barrier")), "1");
    for (const std::string& name : output.list_names()) {
      if (is_temporary_name(name)) output.try_remove_object(name);
    }
  });
}

std::optional<std::pair<OutputIdentity, Bytes>> OutputDirectory::find_summary() const {
  return run_operation(kSummaryLookupTimeout, &OutputDirectory::read_summary);
}

std::string OutputDirectory::find_mount_point() const {
  if (is_s3()) return "";
  return run_operation(kOperationTimeout,
                       [](const OutputDirectory& output) { return exactsplit::find_mount_point(output.prefix_); });
}

std::vector<std::string> OutputDirectory::list_ancestor_inodes() const {
  if (is_s3()) return {};
  return run_operation(kOperationTimeout,
                       [](const OutputDirectory& output) { return exactsplit::list_ancestor_inodes(output.prefix_); });
}

std::string OutputDirectory::compute_file_system_id() const {
  if (is_s3()) return "";
  return run_operation(kOperationTimeout, [](const OutputDirectory& output) {
    return exactsplit::compute_file_system_id(output.prefix_);
  });
}

void OutputDirectory::check_ancestor_inodes(const std::vector<std::string>& expected_inodes) const {
  if (expected_inodes.empty()) return;
  run_operation(kOperationTimeout, [expected_inodes](const OutputDirectory& output) {
    if (std::error_code error; !fs::is_empty(output.get_file_path(), error) && !error) return;
    const std::vector<std::string> inodes = exactsplit::list_ancestor_inodes(output.prefix_);
    // The roots of all local file systems of a type have the same inode number.
    const bool is_local_root = inodes.size() == 1 && !is_network_file_system(find_existing_ancestor(output.prefix_));
    if (!is_local_root && std::ranges::count(expected_inodes, inodes.front()) > 0) return;
    throw_unavailable(
        "this worker has no volume mounted at or below {}, or that directory was replaced after the commit; if it was, "
        "create the output directory with any file in it to end the job",
        quote_text(find_existing_ancestor(output.prefix_).string()));
  });
}

uint64_t OutputDirectory::store_identity() const {
  const auto create_identity = [this, bytes = encode_identity(identity_)] {
    if (!is_s3()) return create_file_if_absent(get_file_path(kIdentityName), bytes);
    return storage_.get_s3_client().put_object_if_absent(parse_s3_uri(prefix_ + kIdentityName), bytes);
  };
  if (!is_s3()) {
    check_volume();
    create_writable_directory(get_file_path(), volume_);
  }
  if (const std::set<std::string> names = list_names(); std::ranges::all_of(names, is_temporary_name)) {
    for (const std::string& name : names) remove_object(name);
    // An earlier job's writer may have used its temporary file before the removal.
    if (names.empty() || std::ranges::all_of(list_names(), is_temporary_name)) create_identity();
  }
  const std::optional<OutputIdentity> stored = read_identity();
  if (stored && is_format_1(*stored) && stored->job_id == identity_.job_id) return 0;
  OutputIdentity expected = identity_;
  if (stored) expected.part_row_count = stored->part_row_count;
  if (stored != expected) {
    throw_refused("cannot write to {}: it is not empty; name a new directory", quote_text(prefix_));
  }
  if (create_identity()) {
    throw_refused("cannot write to {}: {}, so put-if-absent does not work", quote_text(prefix_),
                  is_s3() ? "the server ignores If-None-Match" : "link replaces existing files");
  }
  return expected.part_row_count;
}

std::optional<std::pair<OutputIdentity, Bytes>> OutputDirectory::read_summary() const {
  // No worker has written to a path that a claim refuses. ENOENT may be cached, which read_identity handles. EPERM
  // hides existing files too.
  if (const std::string path = get_file_path(kIdentityName); !is_s3() && ::access(path.c_str(), R_OK) != 0 &&
                                                             errno != ENOENT &&
                                                             !is_retryable(errno == EPERM ? EACCES : errno, volume_)) {
    check_volume();  // The path may be invalid only on a worker that lacks the volume.
    return std::nullopt;
  }
  const std::optional<OutputIdentity> stored = read_identity();
  if (!stored) check_volume();
  if (!stored || stored->job_id != identity_.job_id ||
      (!is_format_1(*stored) && stored->record_checksum != identity_.record_checksum)) {
    return std::nullopt;
  }
  std::optional<Bytes> summary = read_object(kSuccessName, kMaxSummarySize);
  if (!summary) {
    const std::set<std::string> names = list_names(fmt::format("{}{}-", kTemporaryFilePrefix, kSuccessName));
    for (const std::string& name : names) try_remove_object(name);
    summary = read_object(kSuccessName, kMaxSummarySize);
  }
  // Another job may have reused the directory between the reads.
  if (!summary || read_identity() != stored) return std::nullopt;
  return std::pair(*stored, std::move(*summary));
}

std::optional<OutputIdentity> OutputDirectory::read_identity() const {
  const std::optional<Bytes> bytes = read_object(kIdentityName, kMaxIdentitySize);
  if (!bytes) return std::nullopt;
  try {
    return nlohmann::json::parse(*bytes).get<OutputIdentity>();
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

std::optional<OutputIdentity> OutputDirectory::read_unused_claim() const {
  const std::string path = get_file_path(kIdentityName);
  const bool is_accessible =
      is_s3() || (::access(path.c_str(), R_OK) == 0 && ::access(get_file_path().c_str(), R_OK | W_OK) == 0);
  if (!is_accessible && !is_retryable(errno, volume_)) return std::nullopt;
  std::set<std::string> names = list_names();
  names.erase(kIdentityName);
  return std::ranges::all_of(names, is_temporary_name) ? read_identity() : std::nullopt;
}

void OutputDirectory::replace_identity(const OutputIdentity& expected, const OutputIdentity& replacement) const {
  const std::string temporary_name = stage_file(kIdentityName, encode_identity(replacement));
  const std::set<std::string> names = list_names();
  const bool is_expected = read_unused_claim() == expected;
  for (const std::string& name : names) {
    if (is_expected && is_temporary_name(name) && name != temporary_name) remove_object(name);
  }
  if (is_expected && read_unused_claim() == expected) overwrite_file(temporary_name, kIdentityName);
  try_remove_object(temporary_name);
}

OutputIdentity OutputDirectory::check_identity() const {
  const std::optional<OutputIdentity> stored = read_identity();
  if (stored && (is_format_1(*stored) ? stored->job_id == identity_.job_id : stored == identity_)) return *stored;
  check_volume();
  throw_refused(
      "cannot write to {}: a worker does not find this job's file {} there; the directory must be shared by all "
      "workers, or be an s3:// prefix, and stay in place until the job ends",
      quote_text(prefix_), kIdentityName);
}

void OutputDirectory::run_in_scope(ConfinedDirectory::Creation creation,
                                   const std::function<void(const OutputDirectory&)>& operation) const {
  if (storage_.scope) storage_.scope->check_output(prefix_);
  if (!storage_.scope || is_s3()) return operation(*this);
  const bool may_create = creation == ConfinedDirectory::Creation::kIfAbsent;
  if (may_create) check_volume();
  revalidate_ancestors(prefix_);
  const ConfinedDirectory directory(*storage_.scope, prefix_, creation);
  if (const int error_number = directory.get_error_number();
      error_number != 0 && (may_create || is_retryable(error_number == EPERM ? EACCES : error_number, volume_))) {
    throw_directory_error(prefix_, error_number == EPERM && !may_create ? EACCES : error_number, volume_);
  }
  OutputDirectory confined_output = *this;
  confined_output.confined_directory_ = &directory;
  try {
    operation(confined_output);
  } catch (const Error& error) {
    throw directory.translate_error(error);
  }
}

std::string OutputDirectory::get_file_path(const std::string& name) const {
  return (confined_directory_ != nullptr ? confined_directory_->get_path() : prefix_) + name;
}

void OutputDirectory::check_volume() const {
  if (is_s3() || !is_volume_missing(volume_, prefix_)) return;
  throw_unavailable("this worker has no volume mounted at {}", quote_text(volume_.mount_point));
}

// A _JOB of format 1 does not fix the size of the parts, so a complete output could gain a part with repeated rows.
void OutputDirectory::check_writable(const std::string& name) const {
  if (is_format_1(check_identity()) && read_object(kSuccessName, /*max_size=*/0) &&
      !read_object(name, /*max_size=*/0)) {
    throw_refused("cannot write {}: the directory already has {}", quote_text(prefix_ + name), kSuccessName);
  }
}

void OutputDirectory::write_file(const std::string& name, ByteView bytes) const {
  check_identity();
  const bool is_created = is_s3()
                              ? !has_s3_object(name) && publish_file(stage_file(name, bytes), name)
                              : create_file_if_absent(get_file_path(name), bytes, {}, [&] { check_writable(name); });
  if (!is_created) check_existing_file(name, bytes);
}

void OutputDirectory::check_existing_file(const std::string& name, ByteView bytes) const {
  // Another release or library may have compressed the same rows less.
  const std::optional<Bytes> stored = read_object(name, kMaxSummarySize + 4 * bytes.size());
  if (!stored || (*stored != bytes && !have_equal_rows(*stored, bytes))) {
    throw_refused("cannot write {}: it exists with other content", quote_text(prefix_ + name));
  }
}

std::string OutputDirectory::stage_file(const std::string& name, ByteView bytes) const {
  std::string temporary_name = create_temporary_name(name);
  if (is_s3()) {
    storage_.get_s3_client().put_object(parse_s3_uri(prefix_ + temporary_name), bytes);
  } else {
    replace_file(get_file_path(temporary_name), bytes);
  }
  return temporary_name;
}

bool OutputDirectory::publish_file(const std::string& temporary_name, const std::string& name) const {
  try {
    check_writable(name);
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kRefused) try_remove_object(temporary_name);
    throw;
  }
  bool is_created = true;
  if (!is_s3()) {
    is_created = link_if_absent(get_file_path(temporary_name), get_file_path(name));
    sync_parent_directory(get_file_path(name));
  } else {
    overwrite_file(temporary_name, name);
  }
  try_remove_object(temporary_name);
  return is_created;
}

void OutputDirectory::overwrite_file(const std::string& temporary_name, const std::string& name) const {
  const std::string source = get_file_path(temporary_name);
  const std::string destination = get_file_path(name);
  if (is_s3()) {
    if (storage_.get_s3_client().copy_object(parse_s3_uri(source), parse_s3_uri(destination))) return;
  } else {
    if (::rename(source.c_str(), destination.c_str()) == 0) return sync_parent_directory(destination);
    if (errno != ENOENT) throw_entry_error("replace", destination, volume_);
  }
  throw_unavailable("cannot write {}: the temporary object {} was removed", name, temporary_name);
}

bool OutputDirectory::has_s3_object(const std::string& name) const {
  return is_s3() && storage_.get_s3_client().head_object(parse_s3_uri(prefix_ + name));
}

bool OutputDirectory::is_s3() const { return prefix_.starts_with(kS3Scheme); }

std::set<std::string> OutputDirectory::list_names(const std::string& name_prefix) const {
  std::set<std::string> names;
  if (is_s3()) {
    const S3Location location = parse_s3_uri(prefix_);
    for (const S3ObjectInfo& object : storage_.get_s3_client().list_objects(parse_s3_uri(prefix_ + name_prefix))) {
      if (object.key != location.key) names.insert(object.key.substr(location.key.size()));
    }
    return names;
  }
  std::error_code error;
  for (fs::directory_iterator entry(get_file_path(), error); !error && entry != fs::directory_iterator();
       entry.increment(error))
    names.insert(entry->path().filename());
  if (error) throw_unavailable("cannot list the directory: {}", error.message());
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(name_prefix); });
  return names;
}

std::optional<Bytes> OutputDirectory::read_object(const std::string& name, uint64_t max_size) const {
  if (is_s3()) {
    auto bytes = storage_.get_s3_client().get_object_prefix(parse_s3_uri(prefix_ + name), max_size + 1);
    return bytes && bytes->size() > max_size ? Bytes() : std::move(bytes);
  }
  const auto read_entry = [&]() -> std::optional<Bytes> {
    struct stat status{};
    if (::fstatat(AT_FDCWD, get_file_path(name).c_str(), &status, storage_.scope ? AT_SYMLINK_NOFOLLOW : 0) == 0 &&
        S_ISREG(status.st_mode) && std::cmp_greater(status.st_size, max_size))
      return Bytes();
    return confined_directory_ != nullptr ? confined_directory_->read_entry(name) : read_file(prefix_ + name);
  };
  if (std::optional<Bytes> bytes = read_entry()) return bytes;
  revalidate_ancestors(get_file_path());
  return read_entry();
}

void OutputDirectory::remove_object(const std::string& name) const {
  if (is_s3()) return storage_.get_s3_client().delete_object(parse_s3_uri(prefix_ + name));
  const std::string path = get_file_path(name);
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) throw_entry_error("remove", path, volume_);
}

void OutputDirectory::try_remove_object(const std::string& name) const {
  try {
    remove_object(name);
  } catch (const Error&) {
    return;  // Readers skip hidden files, so a job needs no permission to delete.
  }
}

bool is_output_error(const Error& error) { return std::string_view(error.what()).starts_with(kErrorPrefix); }

}  // namespace exactsplit
