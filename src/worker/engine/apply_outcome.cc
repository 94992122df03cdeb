#include "worker/engine/apply_outcome.h"

#include "common/error_json.h"
#include "jobs/apply/apply_program.h"
#include "jobs/apply/legacy_request.h"
#include "jobs/apply/output_commit.h"
#include "store/store.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

// Without a pin, a _SUCCESS may be from a lost job with the same request and earlier input, so there is no digest.
std::set<std::string> load_legacy_request_digests(Store& store, JobStore& job_store, const JobRecord& record) {
  const auto complete_record = job_store.load_record(record.id);  // With its policy.
  if (!complete_record || complete_record->checksum != record.checksum) return {};
  const Job job = parse_job(job_store.complete_job_document(*complete_record));
  std::optional<std::string> inventory_digest = job.input.inventory;
  if (!inventory_digest) inventory_digest = store.get_without_barrier(get_pin_key(record));
  // The pin of release 0.2.0.
  if (!inventory_digest) inventory_digest = store.get_without_barrier(get_job_prefix(record.id) + "inventory");
  if (!inventory_digest) return {};
  return compute_legacy_request_digests(*inventory_digest, job.settings, complete_record->parameters);
}

}  // namespace

Outcome resolve_outcome(Store& store, JobStore& job_store, const JobRecord& record, Outcome outcome) {
  if (record.kind != "apply" || outcome.state == OutcomeState::kSucceeded) return outcome;
  const OutputCommit commit(store, record.id, record.checksum, record.parameters.at("output"),
                            [&] { return load_legacy_request_digests(store, job_store, record); });
  OutputCommit::Decision decision;
  try {
    decision = commit.abort_output(
        {{"state", get_state_name(outcome.state)}, {"error", outcome.error}, {"cause", outcome.cause}});
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return {.state = OutcomeState::kRefused, .error = error.what()};
  }
  if (decision.summary) {
    JobOutput output = create_apply_output(*decision.summary);
    return {.state = OutcomeState::kSucceeded,
            .result = std::move(output.result),
            .details = std::move(output.details),
            .inventory_digest = nlohmann::json::parse(*decision.summary).at("inventory")};
  }
  for (const OutcomeState state : {OutcomeState::kRefused, OutcomeState::kCancelled, OutcomeState::kFailed}) {
    if (decision.abort_reason.at("state") == get_state_name(state)) outcome.state = state;
  }
  decision.abort_reason.at("error").get_to(outcome.error);
  decision.abort_reason.at("cause").get_to(outcome.cause);
  return outcome;
}

}  // namespace exactsplit
