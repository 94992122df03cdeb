#include "net/peer/connection_pool.h"

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <vector>

#include "net/address.h"

namespace exactsplit {
namespace {

constexpr int kMaxConnectAttemptCount = 3;
// A link that has not emptied a connection's queue for this long is the bottleneck.
constexpr std::chrono::milliseconds kMinBacklogAge{20};
// A bulk connection can pause after each piece.
constexpr size_t kBulkPieceSize = size_t{256} << 10;
constexpr size_t kBackloggedPieceSize = size_t{64} << 10;
constexpr auto kChannelNames = std::to_array<std::string_view>({"control", "bulk", "small-job", "exchange"});

}  // namespace

class ConnectionPool::OutboundConnection final : public Connection {
 public:
  OutboundConnection(ConnectionPool& pool, WorkerIdentity peer, FrameQueue queue, int attempt_count)
      : Connection(pool.state_, TcpSocket(pool.context_)),
        pool_(pool),
        peer_(std::move(peer)),
        idle_timer_(pool.context_),
        queue_(std::move(queue)),
        attempt_count_(attempt_count) {}

  void start() { spawn_coroutine(send_frames()); }

  void enqueue_frame(uint64_t flow_id, Frame frame) {
    queue_.push_frame(flow_id, std::move(frame));
    idle_timer_.cancel();
  }

 private:
  // The connection fails when `coroutine` throws, unless it was closed before.
  void spawn_coroutine(asio::awaitable<void> coroutine) {
    asio::co_spawn(pool_.context_, std::move(coroutine),
                   [this, owner = shared_from_this()](const std::exception_ptr& exception) {
                     if (exception && !is_closed_) handle_exception(exception);
                   });
  }

  void handle_exception(const std::exception_ptr& exception) {
    log_failure(exception, "connection to " + peer_.peer_address);
    try {
      std::rethrow_exception(exception);
    } catch (const std::exception& error) {
      abort_connection(error.what(), /*is_transient=*/dynamic_cast<const std::system_error*>(&error) != nullptr);
    }
  }

  void handle_handshake_timeout() override { abort_connection("the handshake timed out", /*is_transient=*/true); }

  void abort_connection(std::string_view error, bool is_transient) {
    if (is_closed_) return;
    FrameQueue queue = std::move(queue_);
    close_connection();
    // No frame is lost before the handshake ends.
    if (is_transient && !is_established_ && !is_peer_terminated_ && attempt_count_ < kMaxConnectAttemptCount) {
      return pool_.open_connection(peer_, std::move(queue), attempt_count_ + 1);
    }
    state_.callbacks.handle_connection_failure(
        peer_, is_peer_terminated_,
        fmt::format("{} connection: {}", kChannelNames[static_cast<size_t>(pool_.channel_)], error));
  }

  void close_connection() {
    if (std::exchange(is_closed_, true)) return;
    stream_.close();
    idle_timer_.cancel();
    queue_ = {};
    pool_.connections_.erase(peer_.incarnation);
  }

  asio::awaitable<void> send_frames() {
    co_await establish_connection();
    is_established_ = true;
    spawn_coroutine(wait_for_close());
    backlog_time_ = BulkThrottle::Clock::now();
    while (!queue_.empty()) {
      std::vector<Frame> batch = take_batch();
      co_await write_frames(batch);
      batch.clear();
      if (queue_.empty() && !is_closed_) {
        idle_timer_.expires_after(state_.options.idle_timeout);
        co_await idle_timer_.async_wait(asio::as_tuple);
        backlog_time_ = BulkThrottle::Clock::now();
      }
    }
    close_connection();
  }

  asio::awaitable<void> write_buffers(std::span<const asio::const_buffer> buffers) override {
    const bool may_pause = pool_.channel_ == Channel::kBulk && is_established_;
    return may_pause ? write_pieces({buffers.begin(), buffers.end()}) : stream_.write_buffers(buffers);
  }

  asio::awaitable<void> write_pieces(std::vector<asio::const_buffer> buffers) {
    for (auto buffer = buffers.begin(); buffer != buffers.end();) {
      const auto now = BulkThrottle::Clock::now();
      const bool is_backlogged = now - backlog_time_ >= kMinBacklogAge;
      if (is_backlogged && state_.has_urgent_job && pool_.throttle_.should_pause(now)) {
        asio::steady_timer timer(pool_.context_, BulkThrottle::kPauseDuration);
        co_await timer.async_wait();
        continue;
      }
      std::vector<asio::const_buffer> piece;
      for (size_t size = is_backlogged ? kBackloggedPieceSize : kBulkPieceSize; size != 0 && buffer != buffers.end();) {
        const size_t part_size = piece.emplace_back(asio::buffer(*buffer, size)).size();
        size -= part_size;
        *buffer += part_size;
        if (buffer->size() == 0) ++buffer;
      }
      co_await stream_.write_buffers(piece);
    }
  }

  // The receiver sends nothing after its hello, so the read completes only when the connection fails.
  asio::awaitable<void> wait_for_close() {
    char byte = 0;
    co_await stream_.read_bytes({&byte, 1});
    throw_internal("received a byte after the handshake");
  }

  // Coalesces small frames, and lets each large frame be freed as soon as it is written.
  std::vector<Frame> take_batch() {
    std::vector<Frame> batch;
    size_t batch_size = 0;
    while (!queue_.empty() && batch_size < StreamBuffer::kCapacity) {
      batch_size += batch.emplace_back(queue_.pop_frame()).get_wire_size();
    }
    const std::lock_guard lock(state_.statistics_mutex);
    state_.statistics.sent_frame_count += batch.size();
    state_.statistics.sent_bytes += batch_size;
    return batch;
  }

  asio::awaitable<void> establish_connection() {
    const auto timer = start_handshake_timer();
    const NetworkAddress address = parse_address(peer_.peer_address);
    co_await connect_socket(address);
    configure_socket(stream_.get_socket(), state_.options.send_timeout);
    // Frames wait in queue_, where another flow can pass them, instead of in the kernel.
    limit_unsent_bytes(stream_.get_socket(), 2 * StreamBuffer::kCapacity);
    if (state_.options.requires_tls || !is_loopback_host(address.host)) {
      co_await stream_.start_tls(state_.tls_context.create_session(TlsRole::kClient));
    }

    const Frame request = encode_hello({state_.identity, peer_.incarnation, pool_.channel_}, state_.tokens.front(), "");
    co_await write_frames({&request, 1});
    const Frame reply = co_await read_frame(kHelloLimits);
    is_peer_terminated_ =
        decode_hello(reply, state_.tokens.front(), request.payload).sender.incarnation != peer_.incarnation;
    if (is_peer_terminated_) throw std::system_error(asio::error::connection_refused, "another incarnation answered");
  }

  // The peer is terminated only if every address of its host refuses the connection.
  asio::awaitable<void> connect_socket(const NetworkAddress& address) {
    const std::vector<asio::ip::address> ip_addresses = co_await resolve_server(address);
    std::error_code failure = asio::error::connection_refused;
    for (const asio::ip::address& ip_address : ip_addresses) {
      if (is_closed_) break;
      stream_.close();
      const auto [error] = co_await stream_.get_socket().async_connect({ip_address, address.port}, asio::as_tuple);
      if (!error) co_return;
      if (error != asio::error::connection_refused) failure = error;
    }
    is_peer_terminated_ = failure == asio::error::connection_refused;
    throw std::system_error(failure, "connect");
  }

  ConnectionPool& pool_;
  const WorkerIdentity peer_;
  asio::steady_timer idle_timer_;  // Cancelled to signal a new frame.
  FrameQueue queue_;
  BulkThrottle::Clock::time_point backlog_time_;  // When the connection was last idle.
  const int attempt_count_;
  bool is_established_ = false;
  bool is_closed_ = false;
  bool is_peer_terminated_ = false;
};

void ConnectionPool::send_frame(const WorkerIdentity& peer, uint64_t flow_id, Frame frame) {
  if (const auto entry = connections_.find(peer.incarnation); entry != connections_.end()) {
    return entry->second->enqueue_frame(flow_id, std::move(frame));
  }
  FrameQueue queue;
  queue.push_frame(flow_id, std::move(frame));
  open_connection(peer, std::move(queue), 1);
}

void ConnectionPool::open_connection(const WorkerIdentity& peer, FrameQueue queue, int attempt_count) {
  const auto connection = std::make_shared<OutboundConnection>(*this, peer, std::move(queue), attempt_count);
  connections_.emplace(peer.incarnation, connection);
  connection->start();
}

}  // namespace exactsplit
