#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace exactsplit {

// The thread on which all protocol state lives, and the threads on which it makes blocking calls.
class EventLoop {
 public:
  // Starts the thread. It calls `handle_tick` about every 50 ms with the seconds since the previous call.
  void start(std::function<void(double)> handle_tick);

  // Runs `event` on the loop's thread, in the order of posting. Thread-safe. After stop, the event is dropped.
  void post_event(std::function<void()> event);

  // Runs `call` on a new thread, so that a stalled store call delays nothing else. At the process's thread limit, it
  // waits for a later tick. Call it from the loop's thread.
  void run_blocking(std::function<void()> call);
  // Returns whether a call waits for a thread. Call it from the loop's thread.
  [[nodiscard]] bool has_waiting_call() const { return !waiting_calls_.empty(); }

  // Runs the posted events, stops the thread, and waits for the blocking calls.
  void stop();

 private:
  void start_waiting_calls();
  void run_events(const std::function<void(double)>& handle_tick);

  std::mutex mutex_;
  std::condition_variable event_available_;
  std::vector<std::function<void()>> events_;
  bool is_stopping_ = false;
  std::deque<std::shared_ptr<std::function<void()>>> waiting_calls_;
  std::list<std::future<void>> blocking_calls_;
  std::thread thread_;
};

}  // namespace exactsplit
