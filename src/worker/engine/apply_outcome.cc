#include "worker/engine/apply_outcome.h"

#include "common/error_json.h"
#include "jobs/apply/apply_program.h"
#include "jobs/apply/output_commit.h"

namespace exactsplit {

Outcome resolve_outcome(Store& store, const JobRecord& record, Outcome outcome) {
  if (record.kind != "apply" || outcome.state == OutcomeState::kSucceeded) return outcome;
  const OutputCommit commit(store, record.id, record.checksum, record.parameters.at("output"));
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
