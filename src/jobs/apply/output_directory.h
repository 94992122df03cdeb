#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/mount.h"
#include "input/io/input_storage.h"
#include "input/paths/confined_directory.h"

namespace exactsplit {

// The content of the file _JOB. It determines the name and the rows of every part, in every plan and release.
struct OutputIdentity {
  std::string job_id;
  uint64_t record_checksum = 0;
  std::string inventory_digest;
  uint64_t part_row_count = 0;
  // Set, beside only job_id, in the _JOB of release 0.4.1 and earlier. See compute_legacy_request_digests.
  std::string legacy_request_digest;

  bool operator==(const OutputIdentity&) const = default;
};

void to_json(nlohmann::json& document, const OutputIdentity& identity);
void from_json(const nlohmann::json& document, OutputIdentity& identity);

// The directory or s3:// prefix that one job fills with write-once files. A file appears whole or not at all, and every
// attempt writes the same rows to it, so a repeated or late write changes nothing. A writer first stores a temporary
// file, then checks _JOB, and then links or copies that file. A claim removes the temporary files, so no write of an
// earlier job can follow it.
//
// Const methods are thread-safe. They throw kUnavailable for an I/O error, a missing bucket or a timeout, and kRefused
// if the directory has content that is not this job's.
class OutputDirectory {
 public:
  // Performs no I/O. On a machine that lacks `volume`, the directory is unavailable.
  OutputDirectory(InputStorage storage, std::string uri, OutputIdentity identity, Volume volume = {});

  [[nodiscard]] const OutputIdentity& get_identity() const { return identity_; }
  void set_part_row_count(uint64_t part_row_count) { identity_.part_row_count = part_row_count; }

  // Reserves the directory, which must be absent, empty or already reserved by this job. Returns the part_row_count of
  // the first claim, or 0 if release 0.4.1 or earlier made it. Throws kRefused if the file system or server cannot
  // create files atomically.
  [[nodiscard]] uint64_t claim_directory() const;

  // For a directory that jobs share without a claim. Creates it, and throws kRefused if it can never be written.
  void create_shared_directory() const;
  // Runs `write` on such a directory, as run_output_operation does.
  void run_shared_write(std::chrono::milliseconds timeout, std::function<void()> write) const;

  // Returns the content of _JOB if the directory has no other files than temporary ones.
  [[nodiscard]] std::optional<OutputIdentity> find_unused_claim() const;
  // Replaces _JOB with this job's, if find_unused_claim still gives `owner`. That job must have ended.
  void replace_unused_claim(const OutputIdentity& owner) const;

  // Creates a part durably, unless it exists with the same rows.
  void write_part(size_t part_index, Bytes bytes) const;

  // Checks that the directory is this job's, and that its data files are exactly the first `part_count` parts.
  // Returns the content of _JOB.
  OutputIdentity check_parts(size_t part_count) const;  // NOLINT(modernize-use-nodiscard)

  // The file _SIGNATURE, which precedes _SUCCESS. See sign_output_summary.
  void write_signature(const Bytes& signature) const;
  [[nodiscard]] bool has_signature(const Bytes& signature) const;

  // Writes `summary` to the file _SUCCESS, durably. Only OutputCommit may call it. `check_commit` is called on this
  // thread once the temporary file exists, and may throw.
  void write_summary(const Bytes& summary, const std::function<void()>& check_commit) const;

  // If _JOB has this job_id and either this record_checksum or a legacy_request_digest, and _SUCCESS exists, returns
  // both, whoever wrote them. Otherwise removes that job's temporary copies of _SUCCESS, so that a writer that has
  // passed `check_commit` fails.
  [[nodiscard]] std::optional<std::pair<OutputIdentity, Bytes>> find_summary() const;

  // Returns the mount point of the directory on this machine, or "" on S3.
  [[nodiscard]] std::string find_mount_point() const;

  // Returns the inodes of the directory and its ancestors on the same volume, or none on S3.
  [[nodiscard]] std::vector<std::string> list_ancestor_inodes() const;

  // Returns the id of the directory's file system, or "" on S3.
  [[nodiscard]] std::string compute_file_system_id() const;

  // Tells a deleted directory from one on a volume that this machine lacks. If the directory is absent or empty, throws
  // kUnavailable unless the deepest existing directory of its path has one of `expected_inodes`, or there are none.
  void check_ancestor_inodes(const std::vector<std::string>& expected_inodes) const;

 private:
  // Returns the result of `operation` on a copy of this object, as run_output_operation does. Errors name the output.
  template <typename Function>
  auto run_operation(std::chrono::milliseconds timeout, Function operation,
                     ConfinedDirectory::Creation creation = ConfinedDirectory::Creation::kNever) const;

  // The remaining methods have no timeout.
  // Calls `operation` with this object, or under a token's scope with a copy that has confined_directory_.
  void run_in_scope(ConfinedDirectory::Creation creation,
                    const std::function<void(const OutputDirectory&)>& operation) const;
  // Returns the path for the system calls on the file `name`, or on the directory.
  [[nodiscard]] std::string get_file_path(const std::string& name = "") const;
  [[nodiscard]] uint64_t store_identity() const;
  [[nodiscard]] std::optional<std::pair<OutputIdentity, Bytes>> read_summary() const;
  // Returns nothing if _JOB is absent or malformed.
  [[nodiscard]] std::optional<OutputIdentity> read_identity() const;
  [[nodiscard]] std::optional<OutputIdentity> read_unused_claim() const;
  // Replaces _JOB if read_unused_claim gives `expected`. It first removes the temporary files of other writers, so
  // their delayed writes fail.
  void replace_identity(const OutputIdentity& expected, const OutputIdentity& replacement) const;
  void check_volume() const;
  void check_writable(const std::string& name) const;
  // Returns the content of _JOB.
  OutputIdentity check_identity() const;  // NOLINT(modernize-use-nodiscard)
  void write_file(const std::string& name, ByteView bytes) const;
  void check_existing_file(const std::string& name, ByteView bytes) const;
  // Returns the name of a new temporary file with `bytes`.
  [[nodiscard]] std::string stage_file(const std::string& name, ByteView bytes) const;
  // Returns false if `name` exists. On S3 the caller checks that, because a copy replaces its destination.
  [[nodiscard]] bool publish_file(const std::string& temporary_name, const std::string& name) const;
  // Throws kUnavailable if the temporary file was removed. On S3, that file remains.
  void overwrite_file(const std::string& temporary_name, const std::string& name) const;
  [[nodiscard]] bool has_s3_object(const std::string& name) const;
  [[nodiscard]] bool is_s3() const;
  [[nodiscard]] std::set<std::string> list_names(const std::string& name_prefix = "") const;
  // Returns empty content for a file of over `max_size` bytes, which no job has written.
  [[nodiscard]] std::optional<Bytes> read_object(const std::string& name, uint64_t max_size) const;
  void remove_object(const std::string& name) const;
  void try_remove_object(const std::string& name) const;

  InputStorage storage_;
  std::string prefix_;  // Ends in '/'.
  OutputIdentity identity_;
  Volume volume_;
  const ConfinedDirectory* confined_directory_ = nullptr;  // Set only during run_in_scope.
};

// The output's bucket was deleted, or its server has started without its volume. The kind is kUnavailable.
struct MissingOutputBucketError : Error {
  explicit MissingOutputBucketError(const std::string& message) : Error(ErrorKind::kUnavailable, message) {}
};

// Returns whether `error` is an I/O error of an OutputDirectory. Its message names the output.
bool is_output_error(const Error& error);

}  // namespace exactsplit
