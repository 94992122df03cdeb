#pragma once

#include <array>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <memory>
#include <mutex>

#include "net/peer/byte_stream.h"
#include "net/peer/frame.h"
#include "net/peer/transport.h"
#include "net/tls/tls_context.h"

namespace exactsplit {

// What all connections of one Transport share. Only `statistics`, `tls_context` and `has_urgent_job` change once its
// threads run.
struct TransportState {
  TransportOptions options;
  std::vector<std::string> tokens;  // All are accepted, and the first is presented.
  TlsContext tls_context;
  WorkerIdentity identity;
  TransportCallbacks callbacks;
  std::mutex statistics_mutex;
  TransportStatistics statistics;
  std::atomic<bool> has_urgent_job = false;
};

// The common part of inbound and outbound connections: framing, the handshake's deadline and statistics. Pending
// operations own the connection through shared_ptr. Not thread-safe.
class Connection : public std::enable_shared_from_this<Connection> {
 protected:
  // `state` must outlive the connection.
  Connection(TransportState& state, TcpSocket socket);
  virtual ~Connection();

  // Closes the stream, so that pending operations fail.
  virtual void handle_handshake_timeout() { stream_.close(); }

  // Calls handle_handshake_timeout after `connect_timeout`, unless the returned timer is destroyed first.
  [[nodiscard]] std::shared_ptr<asio::steady_timer> start_handshake_timer();

  asio::awaitable<Frame> read_frame(FrameLimits limits);
  asio::awaitable<void> write_frames(std::span<const Frame> frames);
  // Writes all of `buffers`, for write_frames.
  virtual asio::awaitable<void> write_buffers(std::span<const asio::const_buffer> buffers) {
    return stream_.write_buffers(buffers);
  }

  // Logs `exception`: as a warning, unless it is an I/O error, which is expected whenever a peer exits.
  static void log_failure(const std::exception_ptr& exception, const std::string& description);

  TransportState& state_;
  ByteStream stream_;
};

}  // namespace exactsplit
