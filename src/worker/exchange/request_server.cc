#include "worker/exchange/request_server.h"

#include <pthread.h>

#include <algorithm>
#include <system_error>
#include <tuple>
#include <utility>

namespace exactsplit {
namespace {

thread_local std::optional<RequestLevel> thread_level;

bool is_earlier(const StepIdentity& left, const StepIdentity& right) {
  return std::tie(left.epoch, left.step_index) < std::tie(right.epoch, right.step_index);
}

// A member prepares its own next step until the root's first Start replaces its history.
bool differs_only_in_history(StepIdentity left, const StepIdentity& right) {
  return std::exchange(left.history_checksum, right.history_checksum) != right.history_checksum && left == right;
}

// Such requests usually wait for one computation, so serving both at once would only occupy a thread.
bool needs_same_data(const ExchangeFrame& left, const ExchangeFrame& right) {
  return left.header.shard == right.header.shard && left.header.argument_checksum == right.header.argument_checksum &&
         left.header.method_name == right.header.method_name;
}

}  // namespace

// The replies that the transport has not yet written. Thread-safe.
class RequestServer::SendWindow : public std::enable_shared_from_this<SendWindow> {
 public:
  explicit SendWindow(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] std::shared_ptr<void> charge_bytes(uint64_t size_bytes) {
    const std::scoped_lock lock(mutex_);
    queued_bytes_ += size_bytes;
    return {this, [self = shared_from_this(), size_bytes](void* /*window*/) {
              const std::scoped_lock release_lock(self->mutex_);
              self->queued_bytes_ -= size_bytes;
              self->room_available_.notify_all();
            }};
  }

  void wait_for_room() {
    std::unique_lock lock(mutex_);
    room_available_.wait(lock, [this] { return queued_bytes_ <= limit_bytes_; });
  }

  void remove_limit() {
    const std::scoped_lock lock(mutex_);
    limit_bytes_ = UINT64_MAX;
    room_available_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable room_available_;
  uint64_t limit_bytes_;
  uint64_t queued_bytes_ = 0;
};

RequestServer::RequestServer(Options options)
    : options_(std::move(options)), window_(std::make_shared<SendWindow>(options_.max_queued_bytes)) {}

std::optional<RequestLevel> RequestServer::get_thread_level() { return thread_level; }

RequestServer::~RequestServer() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    window_->remove_limit();
  }
  for (Level& level : levels_) {
    level.request_available.notify_all();
    for (std::thread& thread : level.threads) thread.join();
  }
}

std::shared_ptr<void> RequestServer::register_handler(const ExchangeMethod& method,
                                                      const MemberExchange::Handler& handler) {
  const std::scoped_lock lock(mutex_);
  return {this, [entry = methods_.emplace(method.name, Method{method, handler})](RequestServer* server) {
            const std::scoped_lock removal_lock(server->mutex_);
            server->methods_.erase(entry);
          }};
}

void RequestServer::begin_step(const StepIdentity& step) {
  const std::scoped_lock lock(mutex_);
  step_ = step;
  is_step_running_ = true;
  for (ExchangeFrame& request : std::exchange(early_requests_, {})) queue_request(std::move(request));
}

void RequestServer::end_step() {
  const std::scoped_lock lock(mutex_);
  is_step_running_ = false;
  std::exchange(window_, std::make_shared<SendWindow>(options_.max_queued_bytes))->remove_limit();
  for (Level& level : levels_) {
    level.last_turns.clear();
    for (ExchangeFrame& request : std::exchange(level.waiting_requests, {})) queue_request(std::move(request));
  }
}

void RequestServer::wait_for_handlers() {
  std::unique_lock lock(mutex_);
  handler_returned_.wait(lock, [this] { return !has_running_handler(); });
}

bool RequestServer::has_running_handler() const {
  return std::ranges::any_of(levels_, [](const Level& level) { return !level.running_requests.empty(); });
}

bool RequestServer::has_blocked_handler(std::chrono::steady_clock::duration duration) const {
  const std::scoped_lock lock(mutex_);
  return has_running_handler() && std::chrono::steady_clock::now() - progress_time_ >= duration;
}

bool RequestServer::contains_request(const ExchangeFrame& request) const {
  const auto is_same = [&](const ExchangeFrame& other) {
    return other.header.request_id == request.header.request_id && other.peer.incarnation == request.peer.incarnation &&
           other.header == request.header;
  };
  return std::ranges::any_of(early_requests_, is_same) || std::ranges::any_of(levels_, [&](const Level& level) {
           return std::ranges::any_of(level.waiting_requests, is_same) ||
                  std::ranges::any_of(level.running_requests, is_same);
         });
}

void RequestServer::handle_request(ExchangeFrame request) {
  const std::scoped_lock lock(mutex_);
  if (contains_request(request)) return send_status(request, ExchangeFrameKind::kPending);
  queue_request(std::move(request));
}

void RequestServer::send_status(const ExchangeFrame& request, ExchangeFrameKind kind) const {
  ExchangeFrame response{request.peer, request.header};
  response.header.kind = kind;
  options_.send_response(std::move(response), TrafficKind::kRowState);
}

void RequestServer::queue_request(ExchangeFrame request) {
  const StepIdentity& step = request.header.step;
  if (is_earlier(step_, step) || (step == step_ && !is_step_running_) || differs_only_in_history(step, step_))
    return early_requests_.push_back(std::move(request));
  if (step != step_) return send_status(request, ExchangeFrameKind::kFailed);
  const auto entry = methods_.find(request.header.method_name);
  if (entry == methods_.end()) return send_status(request, ExchangeFrameKind::kDeclined);
  const RequestLevel level_id = entry->second.description.level;
  Level& level = levels_[static_cast<size_t>(level_id)];
  const size_t request_count = level.waiting_requests.size() + level.running_requests.size() + 1;
  if (level.threads.size() < std::min(options_.thread_count, request_count)) {
    try {
      level.threads.emplace_back(&RequestServer::serve_requests, this, level_id);
    } catch (const std::system_error&) {
      if (level.threads.empty()) return send_status(request, ExchangeFrameKind::kDeclined);
    }
  }
  level.waiting_requests.push_back(std::move(request));
  level.request_available.notify_one();
}

// Peers take turns. In the order of arrival, a peer would wait for all requests of all others, which a slow disk can
// make longer than the reply timeout.
std::list<ExchangeFrame>::iterator RequestServer::select_request(Level& level) {
  auto selected = level.waiting_requests.end();
  uint64_t min_turn = UINT64_MAX;
  for (auto request = level.waiting_requests.begin(); request != level.waiting_requests.end(); ++request) {
    const uint64_t turn = level.last_turns[request->peer.incarnation];
    if (turn >= min_turn ||
        std::ranges::any_of(level.running_requests, std::bind_front(needs_same_data, std::cref(*request))))
      continue;
    selected = request;
    min_turn = turn;
  }
  return selected;
}

void RequestServer::serve_requests(RequestLevel level_id) {
  ::pthread_setname_np(::pthread_self(), "exchange");
  thread_level = level_id;
  Level& level = levels_[static_cast<size_t>(level_id)];
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto request = select_request(level);
    if (request == level.waiting_requests.end()) {
      level.request_available.wait(lock);
      continue;
    }
    level.last_turns[request->peer.incarnation] = ++level.turn_count;
    if (!has_running_handler()) progress_time_ = std::chrono::steady_clock::now();
    level.running_requests.splice(level.running_requests.end(), level.waiting_requests, request);
    const Method& method = methods_.find(request->header.method_name)->second;
    const std::shared_ptr<SendWindow> window = window_;
    lock.unlock();
    serve_request(method, *request, *window);
    lock.lock();
    level.running_requests.erase(request);
    progress_time_ = std::chrono::steady_clock::now();
    handler_returned_.notify_all();
  }
}

void RequestServer::serve_request(const Method& method, const ExchangeFrame& request, SendWindow& window) {
  window.wait_for_room();
  std::unique_lock uncharged_lock(levels_[static_cast<size_t>(method.description.level)].uncharged_handler_mutex,
                                  std::try_to_lock);
  const std::shared_ptr<void> charge =
      !uncharged_lock && options_.reserve_memory ? options_.reserve_memory(request.header.shard) : nullptr;
  if (!uncharged_lock && !charge) uncharged_lock.lock();
  std::optional<Bytes> reply;
  try {
    options_.run_handler(request.header, [&] { reply = method.handler(request.header.shard, request.payload); });
  } catch (const std::exception&) {
    return send_status(request, ExchangeFrameKind::kFailed);
  }
  if (!reply) return send_status(request, ExchangeFrameKind::kDeclined);
  ExchangeFrame response{request.peer, request.header, std::move(*reply)};
  response.header.kind = ExchangeFrameKind::kReply;
  response.charge = window.charge_bytes(response.payload.size());
  options_.send_response(std::move(response), method.description.traffic_kind);
}

}  // namespace exactsplit
