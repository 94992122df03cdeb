#pragma once

#include <array>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "step/member_exchange.h"
#include "worker/exchange/exchange_dispatcher.h"

namespace exactsplit {

// Runs the handlers of one job for the requests of other members. It has its own threads, because all compute threads
// may be waiting for replies. Requests for a later step wait until that begins. Thread-safe.
class RequestServer {
 public:
  struct Options {
    size_t thread_count = 1;        // For each RequestLevel. They start when they are first needed.
    uint64_t max_queued_bytes = 0;  // No handler starts while the step's unsent replies exceed this.
    std::function<void(ExchangeFrame response, TrafficKind kind)> send_response;
    // Wraps each call of a handler. An exception of `call` must pass through it.
    std::function<void(const ExchangeHeader& request, const std::function<void()>& call)> run_handler;
    // Returns the charge for a handler's scratch memory and reply, or null. One handler of each level needs none.
    std::function<std::shared_ptr<void>(RowRange shard)> reserve_memory;
  };

  explicit RequestServer(Options options);
  // Waits for the running handlers.
  ~RequestServer();

  // As in MemberExchange. A method's name determines its replies, so any of several handlers serves it.
  [[nodiscard]] std::shared_ptr<void> register_handler(const ExchangeMethod& method,
                                                       const MemberExchange::Handler& handler);

  void begin_step(const StepIdentity& step);
  // Starts no handler until the next begin_step.
  void end_step();
  // Blocks until no handler runs.
  void wait_for_handlers();

  // A request that it has not answered yet is only acknowledged.
  void handle_request(ExchangeFrame request);

  // Returns whether handlers have been running for `duration`, and none has returned.
  [[nodiscard]] bool has_blocked_handler(std::chrono::steady_clock::duration duration) const;

  // Returns the level of the handler that the calling thread runs, if it does.
  static std::optional<RequestLevel> get_thread_level();

 private:
  class SendWindow;

  struct Method {
    ExchangeMethod description;
    MemberExchange::Handler handler;
  };

  struct Level {
    std::list<ExchangeFrame> waiting_requests;
    std::list<ExchangeFrame> running_requests;
    uint64_t turn_count = 0;                     // The requests that have started.
    std::map<Incarnation, uint64_t> last_turns;  // By peer: turn_count when its latest request of the step started.
    std::vector<std::thread> threads;
    std::condition_variable request_available;
    std::mutex uncharged_handler_mutex;
  };

  // Returns the waiting request to start next, or the end. Requires mutex_.
  static std::list<ExchangeFrame>::iterator select_request(Level& level);
  void serve_requests(RequestLevel level_id);
  void serve_request(const Method& method, const ExchangeFrame& request, SendWindow& window);
  void send_status(const ExchangeFrame& request, ExchangeFrameKind kind) const;
  // These require mutex_.
  void queue_request(ExchangeFrame request);
  [[nodiscard]] bool contains_request(const ExchangeFrame& request) const;
  [[nodiscard]] bool has_running_handler() const;

  const Options options_;
  mutable std::mutex mutex_;
  std::condition_variable handler_returned_;
  std::multimap<std::string, Method> methods_;
  StepIdentity step_;  // The latest that has begun.
  bool is_step_running_ = false;
  std::shared_ptr<SendWindow> window_;  // Of the step, so that replies to a lost peer block no later one.
  bool is_stopping_ = false;
  std::chrono::steady_clock::time_point progress_time_;  // When a handler last returned, or started as the only one.
  std::vector<ExchangeFrame> early_requests_;
  std::array<Level, 2> levels_;  // By RequestLevel.
};

}  // namespace exactsplit
