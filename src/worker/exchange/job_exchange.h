#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "step/member_exchange.h"
#include "worker/exchange/exchange_dispatcher.h"
#include "worker/exchange/request_server.h"

namespace exactsplit {

// Returns the member that `target` names in the current plan, unless that is this worker or nobody.
using MemberFinder = std::function<std::optional<WorkerIdentity>(const RequestTarget& target)>;

// One member's exchange in one job. It must outlive its registrations and pending replies. Thread-safe.
//
// A request to the member of rows that this worker cannot read is **required**. While it has no reply, it is repeated
// several times in each `reply_timeout`. It waits as long as the peer acknowledges that, because only a new plan can
// replace the peer. Otherwise the wait throws kUnavailable.
//
// Any other request has no reply if its peer has sent none for `reply_timeout`, or if `replanning_timeout` has passed
// since the peer or its connection failed. A new epoch usually ends the wait before, so that a member's failure does
// not make its whole row group read its rows. Such a peer gets only required requests in the rest of the step.
class JobExchange final : public MemberExchange, private ExchangeDispatcher::Receiver {
 public:
  using Clock = std::chrono::steady_clock;

  struct Options {
    std::string job_key;  // Equal on all members, and unique to the job.
    size_t thread_count = 1;
    uint64_t max_queued_bytes = 0;  // As in RequestServer.
    Clock::duration reply_timeout;
    Clock::duration replanning_timeout;
    decltype(RequestServer::Options::run_handler) run_handler;
    decltype(RequestServer::Options::reserve_memory) reserve_memory;
  };

  // `dispatcher` must outlive the exchange.
  JobExchange(ExchangeDispatcher& dispatcher, Options options);
  ~JobExchange() override;

  // Cancels the waits, and starts no further handler. Returns the `generation` for the next begin_step. Does not block.
  uint64_t end_step();
  // Blocks until no handler runs. Call it after end_step, before the program changes.
  void wait_for_handlers() { server_.wait_for_handlers(); }
  // Does nothing if end_step was called again after it returned `generation`.
  void begin_step(uint64_t generation, const StepIdentity& step, MemberFinder find_member,
                  RangeSet unreadable_rows = {});

  // Returns whether a thread waits for a required request that it has had to repeat.
  [[nodiscard]] bool awaits_late_reply() const { return late_call_count_ != 0; }
  [[nodiscard]] bool has_blocked_handler() const { return server_.has_blocked_handler(options_.replanning_timeout); }

  [[nodiscard]] uint64_t get_sent_bytes(TrafficKind kind) const { return sent_bytes_[static_cast<size_t>(kind)]; }

  std::shared_ptr<void> register_handler(const ExchangeMethod& method, const Handler& handler) override;
  [[nodiscard]] bool is_remote(const RequestTarget& target) const override;
  std::unique_ptr<PendingReply> send_request(const ExchangeMethod& method, const RequestTarget& target,
                                             ByteView argument) override;

 private:
  class Call;

  // Within the current step.
  struct PeerState {
    Clock::time_point last_response_time;
    std::optional<Clock::time_point> failure_deadline;
    bool is_unresponsive = false;  // A required request has failed, and no frame has arrived since.
  };

  void handle_frame(ExchangeFrame frame) override;
  void handle_connection_failure(Incarnation peer) override;
  void send_frame(ExchangeFrame frame, TrafficKind kind);
  // Requires mutex_.
  void record_failure(Incarnation peer, Clock::time_point deadline);

  ExchangeDispatcher& dispatcher_;
  const Options options_;
  std::array<std::atomic<uint64_t>, 2> sent_bytes_{};  // By TrafficKind.
  std::atomic<size_t> late_call_count_ = 0;
  mutable std::mutex mutex_;
  uint64_t generation_ = 0;
  std::optional<StepIdentity> step_;  // Empty between steps.
  MemberFinder find_member_;          // Of the latest step, like the next.
  RangeSet unreadable_rows_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Call*> calls_;  // By request id.
  std::map<Incarnation, PeerState> peers_;
  RequestServer server_;
};

}  // namespace exactsplit
