#include "net/http/http_stream.h"

#include <poll.h>

#include <asio/cancel_after.hpp>

namespace exactsplit {
namespace {

constexpr std::chrono::seconds kHandshakeTimeout{10};  // Also for the first byte.
constexpr std::chrono::seconds kTransferTimeout{30};   // For each read and write.
constexpr std::chrono::seconds kLingerTimeout{30};     // For the rest of a refused upload.
constexpr std::chrono::seconds kLingerIdleTimeout{5};
constexpr size_t kDiscardSize = size_t{16} << 10;

}  // namespace

template <typename Result, typename Operation>
asio::awaitable<Result> HttpStream::run_operation(Operation operation, Clock::duration timeout) {
  if (timeout <= Clock::duration::zero()) throw std::system_error(std::make_error_code(std::errc::timed_out));
  wait_start_time_ = Clock::now();
  const std::shared_ptr<void> wait_guard(nullptr, [this](void*) { wait_start_time_ = Clock::time_point::max(); });
  co_return co_await std::move(operation)(asio::cancel_after(timeout_timer_, timeout, asio::deferred));
}

asio::awaitable<ClientTrust> HttpStream::accept_client(TlsContext& tls_context, bool requires_tls) {
  configure_socket(socket_, kTransferTimeout);
  socket_.non_blocking(true);
  char first_byte = 0;
  co_await run_operation<size_t>(socket_.async_receive(asio::buffer(&first_byte, 1), TcpSocket::message_peek),
                                 kHandshakeTimeout);
  if (!detect_tls_client(socket_))
    co_return is_plaintext_trusted(socket_, requires_tls) ? ClientTrust::kTrusted : ClientTrust::kNone;
  tls_stream_.emplace(socket_, tls_context.create_session(TlsRole::kServer).release());
  // Users have no certificate. One that is presented must still be valid.
  SSL_set_verify(tls_stream_->native_handle(), SSL_VERIFY_PEER, nullptr);
  co_await run_operation<void>(tls_stream_->async_handshake(asio::ssl::stream_base::server), kHandshakeTimeout);
  co_return SSL_get0_peer_certificate(tls_stream_->native_handle()) != nullptr ? ClientTrust::kTrusted
                                                                               : ClientTrust::kEncrypted;
}

asio::awaitable<void> HttpStream::append_input(Bytes& destination, size_t max_size, Clock::time_point deadline) {
  const Clock::duration timeout = std::min<Clock::duration>(kTransferTimeout, deadline - Clock::now());
  size_t size = destination.size();
  destination.resize(size + max_size);
  const asio::mutable_buffer buffer = asio::buffer(destination) + size;
  if (tls_stream_) {
    size += co_await run_operation<size_t>(tls_stream_->async_read_some(buffer), timeout);
  } else {
    size += co_await run_operation<size_t>(socket_.async_read_some(buffer), timeout);
  }
  destination.resize(size);
}

asio::awaitable<void> HttpStream::write_bytes(ByteView bytes) {
  for (asio::const_buffer buffer = asio::buffer(bytes); buffer.size() > 0;) {
    if (tls_stream_) {
      buffer += co_await run_operation<size_t>(tls_stream_->async_write_some(buffer), kTransferTimeout);
    } else {
      buffer += co_await run_operation<size_t>(socket_.async_write_some(buffer), kTransferTimeout);
    }
  }
}

void HttpStream::close_output() { socket_.shutdown(TcpSocket::shutdown_send); }

asio::awaitable<void> HttpStream::shut_down() {
  close_output();
  const Clock::time_point deadline = Clock::now() + kLingerTimeout;
  for (Bytes input; Clock::now() < deadline; input.clear())
    co_await append_input(input, kDiscardSize, std::min(deadline, Clock::now() + kLingerIdleTimeout));
}

std::function<bool()> HttpStream::create_close_detector() {
  return [this, descriptor = socket_.native_handle()] {
    pollfd entry{.fd = descriptor, .events = POLLRDHUP};
    return is_closed_ || ::poll(&entry, 1, 0) > 0;
  };
}

void HttpStream::close() {
  is_closed_ = true;
  std::error_code ignored_error;
  std::ignore = socket_.close(ignored_error);
}

}  // namespace exactsplit
