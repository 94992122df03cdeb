#pragma once

#include <optional>

#include "worker/admission/admission_queue.h"
#include "worker/engine/job_error_handler.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {

// Admits one job to this worker, and finds the rows that the worker offers in its replies to polls. Runs on the event
// loop.
class AdmissionResponder {
 public:
  // The arguments must outlive the responder.
  AdmissionResponder(HostContext& context, AdmissionQueue& queue, JobErrorHandler& error_handler);

  // A job that is suspended only to run again keeps its rank for its next host.
  ~AdmissionResponder();

  void request_admission(const RequestAdmission& request);
  // Call it after each update of the participant.
  void answer_decided_poll();
  // Sets the rank with which this worker polls for the job.
  void set_rank(StoreSnapshot& snapshot, const JobRecord& record);

  [[nodiscard]] AdmissionTicket& get_ticket() { return ticket_; }
  [[nodiscard]] const AdmissionTicket& get_ticket() const { return ticket_; }

 private:
  void answer_poll();

  HostContext& context_;
  JobErrorHandler& error_handler_;
  AdmissionTicket ticket_;
  int64_t adoption_time_ms_ = get_unix_time_ms();
  std::optional<int64_t> requeue_time_ms_;  // After the last attempt that was admitted, and found rows unreachable.
};

}  // namespace exactsplit
