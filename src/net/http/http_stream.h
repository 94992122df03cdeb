#pragma once

#include <asio/awaitable.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <functional>
#include <optional>

#include "common/bytes.h"
#include "net/socket.h"
#include "net/tls/tls_context.h"

namespace exactsplit {

enum class ClientTrust {
  kNone,       // Plaintext from another machine, or any plaintext if TLS is required.
  kEncrypted,  // TLS without a client certificate.
  kTrusted,    // TLS with a certificate of the cluster, or plaintext on loopback.
};

// An accepted socket with optional TLS and timeouts. Operations throw on failure, end of stream or timeout. Only one
// may be pending. Not thread-safe: use it on the socket's thread.
class HttpStream {
 public:
  using Clock = std::chrono::steady_clock;

  explicit HttpStream(TcpSocket socket) : socket_(std::move(socket)) {}

  // Waits for the first byte, and runs the TLS handshake if the client starts one.
  asio::awaitable<ClientTrust> accept_client(TlsContext& tls_context, bool requires_tls);

  // Appends from 1 to `max_size` bytes to `destination`.
  asio::awaitable<void> append_input(Bytes& destination, size_t max_size, Clock::time_point deadline);

  asio::awaitable<void> write_bytes(ByteView bytes);

  // The client reads the end of the stream after the written bytes.
  void close_output();

  // Ends the output, and discards input while it arrives: closing a socket with unread input resets the connection,
  // which can discard the response before the client reads it.
  asio::awaitable<void> shut_down();

  // Makes pending and later operations fail.
  void close();
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

  // Returns a function that tells whether the client has ended its output or reset the connection. Any thread may call
  // it until the stream is destroyed.
  [[nodiscard]] std::function<bool()> create_close_detector();

  // Returns when the pending operation began to wait for the client, or the greatest time if none is pending.
  [[nodiscard]] Clock::time_point get_wait_start_time() const { return wait_start_time_; }

 private:
  // Runs a deferred asio operation.
  template <typename Result, typename Operation>
  asio::awaitable<Result> run_operation(Operation operation, Clock::duration timeout);

  TcpSocket socket_;
  std::atomic<bool> is_closed_ = false;
  asio::steady_timer timeout_timer_{socket_.get_executor()};
  std::optional<asio::ssl::stream<TcpSocket&>> tls_stream_;
  Clock::time_point wait_start_time_ = Clock::now();
};

}  // namespace exactsplit
