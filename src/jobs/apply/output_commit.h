#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>

#include "jobs/apply/output_directory.h"

namespace exactsplit {

class Store;

// The commit point of one apply job: a write-once object in the store that says either "commit" or "abort". _SUCCESS is
// written only after a commit, and an outcome other than success only after an abort. A commit holds all that _SUCCESS
// needs, so any worker can complete it. Thread-safe. Methods throw kUnavailable for an I/O error, and are safe to
// retry.
class OutputCommit {
 public:
  struct Decision {
    std::optional<Bytes> summary;  // The content of _SUCCESS, if the job has committed. It is well-formed.
    nlohmann::json abort_reason;   // Otherwise that of the first call of abort_output.
  };

  // Returns whether the _JOB with `request_digest` and the _SUCCESS with `summary`, both of release 0.4.1 or earlier,
  // are the job's. Throws kUnavailable if that cannot be decided yet.
  using LegacyOutputMatcher = std::function<bool(const std::string& request_digest, const Bytes& summary)>;

  // `store` must outlive the object. Performs no I/O.
  OutputCommit(Store& store, InputStorage storage, std::string job_id, uint64_t record_checksum, std::string output_uri,
               LegacyOutputMatcher matches_legacy_output);

  // Makes workers of release 0.4.1 and earlier wait instead of resuming the job: they know no commit point, and refuse
  // a directory that this release has written to. Call it before the first write to the output.
  void block_earlier_releases() const;

  // Throws kRefused if the job has a decision, from which abort_output then gives the outcome.
  void check_undecided() const;

  // Throws kUnavailable if the job has no decision, and it is not known yet whether `volume` has the job's _SUCCESS.
  void check_decidable(const Volume& volume) const;

  // Returns output.claim_directory(). Replaces the unused claim of an aborted job, whose delayed write of _JOB may
  // follow the deletion of its output.
  [[nodiscard]] uint64_t claim_output(const OutputDirectory& output) const;

  // Checks the parts, signs `summary`, commits, and writes _SUCCESS. Throws kRefused if the job has another decision.
  void commit_output(const OutputDirectory& output, const Bytes& summary) const;

  // Aborts unless the job has a decision, and returns the decision. After a commit, it first writes _SUCCESS, or
  // throws kRefused if the directory was deleted or changed. If `requires_output`, it throws kUnavailable instead of
  // aborting while it cannot look for _SUCCESS on `volume`.
  [[nodiscard]] Decision abort_output(const nlohmann::json& reason, const Volume& volume, bool requires_output) const;

 private:
  [[nodiscard]] bool is_aborted(const OutputIdentity& identity) const;
  // Returns the first key that has no corrupt object, and its document if it has one.
  [[nodiscard]] std::pair<std::string, std::optional<nlohmann::json>> find_document() const;
  [[nodiscard]] std::optional<nlohmann::json> load_document() const { return find_document().second; }
  // Returns the first document that was stored. Throws kRefused if `key` has a corrupt object and no successor.
  [[nodiscard]] nlohmann::json store_document(const std::string& key, const nlohmann::json& document) const;
  [[nodiscard]] std::optional<nlohmann::json> recover_commit(const Volume& volume, bool requires_output) const;
  // Returns the commit that an existing _SUCCESS of this job implies.
  [[nodiscard]] std::optional<nlohmann::json> find_commit(const OutputDirectory& output) const;
  // Returns the commit that `summary` implies if `identity` is that of this job, and a worker may have written it.
  [[nodiscard]] std::optional<nlohmann::json> match_summary(const OutputDirectory& output,
                                                            const OutputIdentity& identity, const Bytes& summary) const;
  void write_summary(const OutputDirectory& output, const Bytes& summary) const;
  void complete_commit(const nlohmann::json& document) const;

  Store& store_;
  InputStorage storage_;
  OutputIdentity identity_;  // Only its job_id and record_checksum are set.
  std::string output_uri_;
  std::string key_;
  LegacyOutputMatcher matches_legacy_output_;
};

}  // namespace exactsplit
