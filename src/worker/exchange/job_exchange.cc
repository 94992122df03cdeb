#include "worker/exchange/job_exchange.h"

#include <algorithm>
#include <utility>

#include "common/hash.h"
#include "input/io/read_statistics.h"

namespace exactsplit {
namespace {

constexpr std::chrono::milliseconds kUnknownJobRetryDelay{20};
// Of a required request, in one reply timeout. Counting them, and not the time, excuses this worker's own pauses.
constexpr int kMaxUnacknowledgedCount = 5;

}  // namespace

// One request. It follows the step into later epochs. The exchange's mutex guards its members.
class JobExchange::Call final : public PendingReply {
 public:
  Call(JobExchange& exchange, const ExchangeMethod& method, const RequestTarget& target, ByteView argument)
      : exchange_(exchange),
        target_(target),
        argument_(argument),
        header_{.job_key = exchange.options_.job_key,
                .method_name = method.name,
                .shard = target.shard,
                .argument_checksum = compute_checksum(argument)} {
    const std::scoped_lock lock(exchange_.mutex_);
    header_.request_id = ++exchange_.last_request_id_;
    if (exchange_.step_) start_request();
    exchange_.calls_[header_.request_id] = this;
  }

  ~Call() override {
    const std::scoped_lock lock(exchange_.mutex_);
    exchange_.calls_.erase(header_.request_id);
  }

  std::optional<Bytes> wait_for_reply() override {
    wait_until_finished(Clock::time_point::max());
    const std::scoped_lock lock(exchange_.mutex_);
    return std::move(reply_);
  }

  bool wait_until_finished(Clock::time_point time) override {
    const InputWaitScope wait_scope;
    std::shared_ptr<void> late_scope;
    std::unique_lock lock(exchange_.mutex_);
    while (!is_finished_) {
      if (!exchange_.step_) throw StepCancelledError();
      const Clock::time_point now = Clock::now();
      if (generation_ != exchange_.generation_) {
        start_request();
      } else if (const Clock::time_point deadline = get_deadline(); now >= deadline && is_required_) {
        if (!late_scope) late_scope = mark_late();
        repeat_request();
      } else if (now >= deadline) {
        exchange_.record_failure(peer_.incarnation, now);
        is_finished_ = true;
      } else if (retry_time_ && now >= *retry_time_) {
        transmit_request();
      } else if (now >= time) {
        return false;
      } else {
        state_changed_.wait_until(lock, std::min({time, deadline, retry_time_.value_or(deadline)}));
      }
    }
    return true;
  }

  // The remaining methods require the exchange's mutex.

  void notify_waiter() { state_changed_.notify_all(); }

  void handle_response(ExchangeFrame response) {
    const ExchangeFrameKind kind = std::exchange(response.header.kind, ExchangeFrameKind::kRequest);
    if (is_finished_ || response.header != header_ || response.peer.incarnation != peer_.incarnation) return;
    const Clock::time_point now = Clock::now();
    unacknowledged_count_ = 0;
    exchange_.peers_[peer_.incarnation].is_unresponsive = false;
    if (kind == ExchangeFrameKind::kPending) return;
    if (kind == ExchangeFrameKind::kUnknownJob) {
      retry_time_ = now + kUnknownJobRetryDelay;
    } else if (kind == ExchangeFrameKind::kFailed) {
      if (generation_ == exchange_.generation_)
        exchange_.record_failure(peer_.incarnation, now + exchange_.options_.replanning_timeout);
    } else {
      exchange_.peers_[peer_.incarnation].last_response_time = now;
      if (kind == ExchangeFrameKind::kReply) reply_ = std::move(response.payload);
      is_finished_ = true;
    }
    notify_waiter();
  }

 private:
  void start_request() {
    generation_ = exchange_.generation_;
    header_.step = *exchange_.step_;
    start_time_ = Clock::now();
    unacknowledged_count_ = 1;
    is_required_ =
        !target_.column_group && !exchange_.unreadable_rows_.compute_intersection(RangeSet(target_.shard)).empty();
    const std::optional<WorkerIdentity> peer = exchange_.find_member_(target_);
    if (peer) peer_ = *peer;
    is_finished_ = !peer || (!is_required_ && get_deadline() <= start_time_);
    if (!is_finished_) transmit_request();
  }

  [[nodiscard]] std::shared_ptr<void> mark_late() {
    ++exchange_.late_call_count_;
    return {&exchange_, [](JobExchange* exchange) { --exchange->late_call_count_; }};
  }

  // The request or its reply may have been lost with a connection.
  void repeat_request() {
    PeerState& state = exchange_.peers_[peer_.incarnation];
    if (state.last_response_time > start_time_) unacknowledged_count_ = 0;
    if (unacknowledged_count_ >= (state.is_unresponsive ? 1 : kMaxUnacknowledgedCount)) {
      state.is_unresponsive = true;
      throw_unavailable("worker {} acknowledges no request for rows {} to {}, which this worker cannot read",
                        peer_.api_address, target_.shard.begin, target_.shard.end - 1);
    }
    ++unacknowledged_count_;
    start_time_ = Clock::now();
    transmit_request();
  }

  void transmit_request() {
    retry_time_.reset();
    exchange_.send_frame({peer_, header_, argument_}, TrafficKind::kRowState);
  }

  // Returns when to repeat a required request, or to abandon another.
  [[nodiscard]] Clock::time_point get_deadline() const {
    const PeerState& state = exchange_.peers_[peer_.incarnation];
    const Clock::time_point silence_start_time = std::max(start_time_, state.last_response_time);
    if (is_required_) return silence_start_time + exchange_.options_.reply_timeout / kMaxUnacknowledgedCount;
    return std::min(silence_start_time + exchange_.options_.reply_timeout,
                    state.failure_deadline.value_or(Clock::time_point::max()));
  }

  JobExchange& exchange_;
  const RequestTarget target_;
  const Bytes argument_;
  ExchangeHeader header_;
  std::optional<uint64_t> generation_;  // In which the request was sent.
  WorkerIdentity peer_;
  bool is_required_ = false;
  int unacknowledged_count_ = 0;
  Clock::time_point start_time_;  // Of the request, or of its latest repetition.
  std::optional<Clock::time_point> retry_time_;
  bool is_finished_ = false;
  std::optional<Bytes> reply_;
  std::condition_variable state_changed_;
};

JobExchange::JobExchange(ExchangeDispatcher& dispatcher, Options options)
    : dispatcher_(dispatcher),
      options_(std::move(options)),
      server_({options_.thread_count, options_.max_queued_bytes, std::bind_front(&JobExchange::send_frame, this),
               options_.run_handler, options_.reserve_memory}) {
  dispatcher_.add_receiver(options_.job_key, *this);
}

JobExchange::~JobExchange() {
  dispatcher_.remove_receiver(*this);
  end_step();
}

uint64_t JobExchange::end_step() {
  const std::scoped_lock lock(mutex_);
  step_.reset();
  server_.end_step();
  for (const auto& [request_id, call] : calls_) call->notify_waiter();
  return ++generation_;
}

void JobExchange::begin_step(uint64_t generation, const StepIdentity& step, MemberFinder find_member,
                             RangeSet unreadable_rows) {
  const std::scoped_lock lock(mutex_);
  if (generation != generation_) return;
  step_ = step;
  find_member_ = std::move(find_member);
  unreadable_rows_ = std::move(unreadable_rows);
  peers_.clear();
  server_.begin_step(step);
}

std::shared_ptr<void> JobExchange::register_handler(const ExchangeMethod& method, const Handler& handler) {
  return server_.register_handler(method, [this, handler](RowRange shard, ByteView argument) -> std::optional<Bytes> {
    try {
      return handler(shard, argument);
    } catch (const Error& error) {
      // A holder need not be able to read the rows, for example after it has found a block corrupt.
      if (error.get_kind() == ErrorKind::kUnavailable && is_remote({shard})) return std::nullopt;
      throw;
    }
  });
}

bool JobExchange::is_remote(const RequestTarget& target) const {
  const std::scoped_lock lock(mutex_);
  return find_member_ && find_member_(target).has_value();
}

std::unique_ptr<PendingReply> JobExchange::send_request(const ExchangeMethod& method, const RequestTarget& target,
                                                        ByteView argument) {
  // A handler that would have to wait for its own level computes the data itself.
  const std::optional<RequestLevel> thread_level = RequestServer::get_thread_level();
  if ((thread_level && method.level >= *thread_level) || !is_remote(target)) return nullptr;
  return std::make_unique<Call>(*this, method, target, argument);
}

void JobExchange::send_frame(ExchangeFrame frame, TrafficKind kind) {
  sent_bytes_[static_cast<size_t>(kind)] += dispatcher_.send_frame(std::move(frame));
}

void JobExchange::handle_frame(ExchangeFrame frame) {
  if (frame.header.kind == ExchangeFrameKind::kRequest) return server_.handle_request(std::move(frame));
  const std::scoped_lock lock(mutex_);
  if (const auto entry = calls_.find(frame.header.request_id); entry != calls_.end())
    entry->second->handle_response(std::move(frame));
}

void JobExchange::handle_connection_failure(Incarnation peer) {
  const std::scoped_lock lock(mutex_);
  if (peers_.contains(peer)) record_failure(peer, Clock::now() + options_.replanning_timeout);
}

void JobExchange::record_failure(Incarnation peer, Clock::time_point deadline) {
  std::optional<Clock::time_point>& failure_deadline = peers_[peer].failure_deadline;
  if (failure_deadline && *failure_deadline <= deadline) return;
  failure_deadline = deadline;
  for (const auto& [request_id, call] : calls_) call->notify_waiter();
}

}  // namespace exactsplit
