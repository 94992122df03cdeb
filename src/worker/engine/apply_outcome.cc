#include "worker/engine/apply_outcome.h"

#include "cache/memory_limit.h"
#include "common/error_json.h"
#include "input/io/input_path.h"
#include "jobs/apply/apply_program.h"
#include "jobs/apply/legacy_request.h"
#include "jobs/apply/output_commit.h"
#include "jobs/apply/output_summary.h"
#include "jobs/memory/memory_demand.h"
#include "step/program_traits.h"
#include "store/store.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

// Throws kUnavailable unless the input has `expected_digest` in one of `reader_versions`. Other input does not show
// that the output is a lost job's: this worker may lack a volume, or a file may have changed after the job.
void check_current_inventory(const InventoryBuilder& build_inventory, nlohmann::json job_document,
                             const std::vector<uint32_t>& reader_versions, const std::string& expected_digest,
                             const std::string& output) {
  std::string reason = "this worker finds other input files than those of inventory=" + expected_digest;
  for (const uint32_t reader_version : reader_versions) {
    job_document["input"]["reader_version"] = reader_version;
    try {
      if (build_inventory(job_document) == expected_digest) return;
    } catch (const Error& error) {
      reason = error.what();
      if (error.get_cause() != ErrorCause::kInputContent) break;
    }
  }
  throw_unavailable(
      "cannot end the job: the output {:?} has a _SUCCESS of release 0.4.1 or earlier, which is this job's if its "
      "input is unchanged; make all of the input readable, or move the output directory, and retry: {}",
      output, reason);
}

// Without a pin, a _SUCCESS may be from a lost job with the same request and earlier input.
bool matches_legacy_output(Store& store, JobStore& job_store, const JobRecord& record, const RecordLoader& load_record,
                           const InventoryBuilder& build_inventory, const std::string& request_digest,
                           const Bytes& summary) {
  const auto complete_record = load_record();
  if (!complete_record || complete_record->checksum != record.checksum) return false;
  if (const uint64_t policy_bytes = complete_record->omitted_policy_bytes; policy_bytes != 0) {
    throw_unavailable(
        "cannot end the job: the output has a _SUCCESS of release 0.4.1 or earlier, and comparing it with the job's "
        "policy may need --memory-limit {}MiB; retry on such a worker, or move the output directory",
        compute_sufficient_memory_limit(get_program_traits(record.kind).parameter_copy_count * policy_bytes) /
            kMebibyte);
  }
  nlohmann::json job_document = job_store.complete_job_document(*complete_record);
  const Job job = parse_job(job_document);
  std::optional<std::string> inventory_digest = job.input.inventory;
  if (!inventory_digest) inventory_digest = store.get_without_barrier(get_pin_key(record));
  if (!inventory_digest) inventory_digest = store.get_without_barrier(get_pin_key_of_release_0_2_0(record));
  const auto matches_request = [&](const std::string& digest) {
    return compute_legacy_request_digests(digest, job.settings, complete_record->parameters).contains(request_digest);
  };
  if (inventory_digest) return matches_request(*inventory_digest);
  // The inventory's digest covers its reader version.
  if (job.input.reader_version > kReaderVersionOfRelease04) return false;
  const std::optional<OutputSummary> parsed = parse_output_summary(summary);
  if (!parsed || !matches_request(parsed->inventory_digest)) return false;
  std::vector<uint32_t> reader_versions = {job.input.reader_version};
  // Only a worker of the job's pool can tell a record of release 0.3.0, which implies reader version 2.
  if (job.input.reader_version == kReaderVersionOfRelease04 &&
      !complete_record->job_document.at("input").contains("reader_version"))
    reader_versions.push_back(kReaderVersionOfRelease03);
  check_current_inventory(build_inventory, std::move(job_document), reader_versions, parsed->inventory_digest,
                          record.parameters.at("output"));
  return true;
}

// The submitter becomes an owner of the outcome's inventory, and may have written an unsigned `summary`. Returns ""
// for a token's job unless the store confirms the digest.
std::string select_inventory(Store& store, const JobRecord& record, const Bytes& summary) {
  const std::optional<OutputSummary> parsed = parse_output_summary(summary);
  std::string digest = parsed ? parsed->inventory_digest : "";
  const nlohmann::json::json_pointer pointer("/input/inventory");
  if (record.submitter.empty() || (record.job_document.contains(pointer) && record.job_document.at(pointer) == digest))
    return digest;
  try {
    if (store.get_without_barrier(get_pin_key(record)) == digest) return digest;
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
  }
  return "";
}

}  // namespace

Outcome resolve_outcome(Store& store, const InputStorage& storage, JobStore& job_store, const JobRecord& record,
                        Outcome outcome, const RecordLoader& load_record, const InventoryBuilder& build_inventory,
                        bool requires_output) {
  if (!get_program_traits(record.kind).writes_output || outcome.state == OutcomeState::kSucceeded) return outcome;
  const OutputCommit commit(
      store, confine_storage(storage, record.input_prefixes, record.output_prefixes), record.id, record.checksum,
      record.parameters.at("output"), [&](const std::string& request_digest, const Bytes& summary) {
        return matches_legacy_output(store, job_store, record, load_record, build_inventory, request_digest, summary);
      });
  OutputCommit::Decision decision;
  try {
    decision = commit.abort_output(
        {{"state", get_state_name(outcome.state)}, {"error", outcome.error}, {"cause", outcome.cause}},
        record.output_volume, requires_output);
  } catch (const MissingOutputBucketError&) {
    // Only the user knows that the bucket will not return.
    if (outcome.state != OutcomeState::kCancelled) throw;
    outcome.error += "; the output's bucket does not exist, and if it returns, it may have all parts and _SUCCESS";
    return outcome;
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return {.state = OutcomeState::kRefused, .error = error.what()};
  }
  if (decision.summary) {
    JobOutput output = create_apply_output(*decision.summary);
    return {.state = OutcomeState::kSucceeded,
            .result = std::move(output.result),
            .details = std::move(output.details),
            .inventory_digest = select_inventory(store, record, *decision.summary)};
  }
  for (const OutcomeState state : {OutcomeState::kRefused, OutcomeState::kCancelled, OutcomeState::kFailed}) {
    if (decision.abort_reason.at("state") == get_state_name(state)) outcome.state = state;
  }
  decision.abort_reason.at("error").get_to(outcome.error);
  decision.abort_reason.at("cause").get_to(outcome.cause);
  return outcome;
}

void check_legacy_inventory(Store& store, const InputStorage& storage, JobStore& job_store,
                            const std::shared_ptr<const JobRecord>& record, const std::string& inventory_digest) {
  if (!get_program_traits(record->kind).writes_output || !record->release.empty()) return;
  const OutputCommit commit(store, confine_storage(storage, record->input_prefixes, record->output_prefixes),
                            record->id, record->checksum, record->parameters.at("output"),
                            [&](const std::string& request_digest, const Bytes& summary) {
                              return matches_legacy_output(
                                  store, job_store, *record, [&] { return record; },
                                  [&](const nlohmann::json&) { return inventory_digest; }, request_digest, summary);
                            });
  commit.check_decidable(record->output_volume);
}

}  // namespace exactsplit
