#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/error.h"
#include "common/job_id.h"
#include "common/job_priority.h"
#include "common/mount.h"
#include "common/worker_identity.h"
#include "input/tables/table_commit.h"
#include "model/job.h"
#include "store/object_reader.h"
#include "worker/job_store/owner_index.h"

namespace exactsplit {

inline const std::string kRecordPrefix = "records/";

// A record's job_document and parameters may be large, and a status needs neither. A cancellation does not need the
// policies among the parameters.
enum class RecordContent { kComplete, kWithoutPolicies, kWithoutDocuments };

// An accepted request. It never changes.
struct JobRecord {
  std::string id;
  std::string request_id;  // Empty if the client gave none.
  // The SHA-256 of the submission's body. Empty without a request_id, and in records of release 0.4.1 and earlier.
  std::string request_digest;
  // The name and the prefixes of the submitter's token. All are empty for the cluster's own credentials, which have no
  // restriction, and in records of release 0.5.0 and earlier.
  std::string submitter;
  std::vector<std::string> input_prefixes;
  std::vector<std::string> output_prefixes;
  std::string kind;
  nlohmann::json job_document;      // The job file, with absolute input paths and the key "format".
  bool has_default_format = false;  // Whether set_job_document added that key. Not stored.
  nlohmann::json parameters = nlohmann::json::object();
  uint32_t worker_count = 0;  // Requested number of members. 0 is automatic.
  JobPriority priority = JobPriority::kNormal;
  Incarnation acceptor = 0;
  int64_t submission_time_ms = 0;  // Unix time on the acceptor's clock.
  // The acceptor's release, whose defaults the job has, and its pool. Empty in records of release 0.4.1 and earlier.
  std::string release;
  std::string pool_id;
  uint32_t default_reader_version = kLatestReaderVersion;  // That release's, or 0 in those records.
  Volume output_volume;                                    // Of an apply job that writes to a directory.
  std::string archive_uri;  // Where `prepare` has kept blocks of the cited manifest, if it has.
  // At most one is set, and only if the job has plain paths, cites no inventory and is of release 0.6.0 or later.
  std::string listing;                      // A ListingToken: the files that those paths mean.
  std::string listing_refusal;              // Why the acceptor could not list them.
  std::optional<TableCommit> table_commit;  // The last one of a table on S3, when the job was submitted.
  // Of the stored bytes; set by decode_job_record. It distinguishes two jobs with one id, of which the first was lost
  // when the store was restored from a backup.
  uint64_t checksum = 0;
  // The estimate_json_memory of the policies that `parameters` lacks because they are too large. Not stored.
  uint64_t omitted_policy_bytes = 0;

  [[nodiscard]] Owner get_owner() const { return {submitter, input_prefixes}; }
};

enum class OutcomeState { kSucceeded, kRefused, kCancelled, kFailed };

// How a job ended. A job has at most one outcome.
struct Outcome {
  OutcomeState state = OutcomeState::kFailed;
  Bytes result;       // Empty unless the job succeeded.
  std::string error;  // Empty if the job succeeded.
  ErrorCause cause = ErrorCause::kUnspecified;
  nlohmann::json details = nlohmann::json::object();
  std::string inventory_digest;  // Empty if the job ended before pinning its inventory.
  nlohmann::json run_report = nlohmann::json::object();

  // JobStore::save_outcome sets the remaining members.
  std::string result_digest;
  nlohmann::json job_document;
  std::string submitter;
  std::string release;
  int64_t completion_time_ms = 0;
  uint64_t record_checksum = 0;  // 0 in outcomes of release 0.2.0 and earlier.
  // Names the marker that was stored after the objects of the job's bundle. Empty if the outcome needs no marker.
  std::string save_id;
  // Whether this is the tombstone that JobStore::remove_outcome has stored. It ends every record with its job id.
  bool is_tombstone = false;

  // Set by JobStore for a large outcome, whose `result` and `job_document` then stay in the store. The result follows
  // the header line. Not stored.
  std::optional<VerifiedObject> large_object;
  uint64_t header_size = 0;
};

// Sets record.job_document, with `default_format` if `document` names no result format. Throws kRefused unless
// `document` is an object.
void set_job_document(const nlohmann::json& document, uint32_t default_format, JobRecord& record);

// Returns whether both records result from the same submission, or from a repetition of it.
bool have_same_request(const JobRecord& first, const JobRecord& second);

// Returns whether `outcome`, which is stored under the id of `record`, ends that job. It does not if it belongs to a
// job that was lost in a restore.
bool is_outcome_of(const Outcome& outcome, const JobRecord& record);

// Returns 24 hexadecimal digits: a function of both arguments, or random if `request_id` is empty.
std::string create_job_id(const std::string& request_id, const std::string& submitter = "");

int64_t get_unix_time_ms();

// Returns "succeeded", "refused", "cancelled" or "failed".
std::string get_state_name(OutcomeState state);

// Returns all members of `outcome` except `result`, `record_checksum` and `save_id`.
nlohmann::json describe_outcome(const Outcome& outcome);

// The stored formats of docs/store.md. The decoders throw kInternal for malformed bytes. kWithoutDocuments also omits
// an outcome's result.
Bytes encode_job_record(const JobRecord& record);
JobRecord decode_job_record(ByteView bytes, RecordContent content = RecordContent::kComplete);
Bytes encode_outcome(const Outcome& outcome);
Outcome decode_outcome(Bytes bytes, RecordContent content = RecordContent::kComplete);

// Like decode_job_record, but holds only a chunk of the stored bytes. Also omits policies whose estimate_json_memory
// exceeds `max_policy_bytes`. Throws as the store does.
JobRecord read_job_record(Store& store, const VerifiedObject& object, size_t chunk_size, RecordContent content,
                          uint64_t max_policy_bytes);

// Returns the memory of the parsed documents, and as much again for the Job and the Dataset that are built from them.
uint64_t estimate_record_memory(const JobRecord& record);

}  // namespace exactsplit
