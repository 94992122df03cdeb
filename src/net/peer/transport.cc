#include "net/peer/transport.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <shared_mutex>
#include <thread>

#include "net/peer/connection_pool.h"
#include "net/peer/inbound_connection.h"

namespace exactsplit {
namespace {

// The event loop of one channel.
struct ChannelLoop {
  ChannelLoop(TransportState& state, Channel channel) : pool(state, context, channel) {
    // asio opens the reactor's descriptors with the first socket object. A failure in a handler would end the process.
    const TcpSocket socket(context);
  }

  void start_thread(const char* name) {
    thread = std::thread([this, name] {
      ::pthread_setname_np(::pthread_self(), name);
      const auto work_guard = asio::make_work_guard(context);
      context.run();
    });
  }

  void stop_thread() {
    context.stop();
    if (thread.joinable()) thread.join();
  }

  asio::io_context context{1};
  ConnectionPool pool;
  std::thread thread;
};

// Everything that Transport::stop destroys. Destroying a context destroys its coroutines, which closes their sockets.
struct EventLoops {
  EventLoops(TransportState& state, const std::string& listen_address)
      : bulk(state, Channel::kBulk),
        small_jobs(state, Channel::kSmallJobs),
        exchange(state, Channel::kExchange),
        control(state, Channel::kControl),
        acceptor(open_acceptor(control.context, listen_address)) {}

  ~EventLoops() {
    control.stop_thread();
    bulk.stop_thread();
    small_jobs.stop_thread();
    exchange.stop_thread();
  }

  ChannelLoop& get_loop(Channel channel) {
    return *std::array{&control, &bulk, &small_jobs, &exchange}[static_cast<size_t>(channel)];
  }

  ChannelLoop bulk;
  ChannelLoop small_jobs;
  ChannelLoop exchange;
  ChannelLoop control;  // Destroyed first, because its handlers can own a connection that has moved to another loop.
  TcpAcceptor acceptor;
};

asio::awaitable<void> accept_connections(TransportState& state, EventLoops& loops) {
  asio::steady_timer retry_timer(loops.control.context);
  for (std::error_code previous_error;;) {
    auto [error, socket] = co_await loops.acceptor.async_accept(asio::as_tuple);
    if (error) {
      if (error != previous_error) spdlog::warn("cannot accept a peer connection: {}", error.message());
      retry_timer.expires_after(kAcceptRetryInterval);
      co_await retry_timer.async_wait();
    } else {
      start_inbound_connection(
          state, std::move(socket),
          {&loops.control.context, &loops.bulk.context, &loops.small_jobs.context, &loops.exchange.context});
    }
    previous_error = error;
  }
}

}  // namespace

class Transport::Implementation {
 public:
  Implementation(const std::string& listen_address, const Credentials& credentials, const TransportOptions& options)
      : state{.options = options, .tokens = credentials.list_accepted_tokens(), .tls_context = TlsContext(credentials)},
        loops(std::make_unique<EventLoops>(state, listen_address)),
        port(loops->acceptor.local_endpoint().port()) {}

  TransportState state;
  std::shared_mutex loops_mutex;
  std::unique_ptr<EventLoops> loops;  // Null after stop.
  const uint16_t port;
  std::atomic<uint64_t> queued_frame_count = 0;
};

Transport::Transport(const std::string& listen_address, const Credentials& credentials, const TransportOptions& options)
    : implementation_(std::make_unique<Implementation>(listen_address, credentials, options)) {
  raise_descriptor_limit();
}

Transport::~Transport() { stop(); }

uint16_t Transport::get_port() const { return implementation_->port; }

void Transport::start(WorkerIdentity identity, TransportCallbacks callbacks) {
  TransportState& state = implementation_->state;
  state.identity = std::move(identity);
  state.callbacks = std::move(callbacks);
  EventLoops& loops = *implementation_->loops;
  asio::co_spawn(loops.control.context, accept_connections(state, loops), asio::detached);
  loops.control.start_thread("net-control");
  loops.bulk.start_thread("net-bulk");
  loops.small_jobs.start_thread("net-small-jobs");
  loops.exchange.start_thread("net-exchange");
}

void Transport::send_frame(const WorkerIdentity& peer, Channel channel, Bytes header, Bytes payload, uint64_t flow_id,
                           std::shared_ptr<void> charge) {
  validate_frame_size(header.size(), payload.size(), FrameLimits());
  const std::shared_lock lock(implementation_->loops_mutex);
  if (!implementation_->loops) return;
  ++implementation_->queued_frame_count;
  ChannelLoop& loop = implementation_->loops->get_loop(channel);
  asio::post(loop.context,
             [&loop, peer, flow_id, frame = Frame{std::move(header), std::move(payload), std::move(charge)}]() mutable {
               loop.pool.send_frame(peer, flow_id, std::move(frame));
             });
}

void Transport::set_urgent_job(bool has_urgent_job) { implementation_->state.has_urgent_job = has_urgent_job; }

void Transport::flush_frames(std::chrono::milliseconds timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (get_statistics().sent_frame_count < implementation_->queued_frame_count &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void Transport::stop() {
  std::unique_lock lock(implementation_->loops_mutex);
  const std::unique_ptr<EventLoops> loops = std::move(implementation_->loops);
  lock.unlock();  // A running callback may call send_frame while the threads are joined.
}

TransportStatistics Transport::get_statistics() const {
  const std::lock_guard lock(implementation_->state.statistics_mutex);
  return implementation_->state.statistics;
}

}  // namespace exactsplit
