#include "net/peer/byte_stream.h"

#include <openssl/err.h>

#include <asio/as_tuple.hpp>
#include <asio/cancel_after.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

namespace exactsplit {
namespace {

// From this size on, plaintext bypasses the input buffer.
constexpr size_t kDirectReadSize = size_t{32} << 10;

// By default, asio::async_write passes at most 64 KiB to one system call.
size_t get_max_write_size(const std::error_code& error, size_t /*written_size*/) { return error ? 0 : size_t{1} << 30; }

}  // namespace

asio::awaitable<void> ByteStream::start_tls(TlsSession session) {
  session_ = std::move(session);
  SSL_set0_rbio(session_.get(), input_.create_bio().release());
  SSL_set0_wbio(session_.get(), output_.create_bio().release());
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_.get());
    if (result != 1) check_tls_error(result, SSL_ERROR_WANT_READ);
    co_await flush_output();
    if (result == 1) co_return;
    co_await socket_.async_wait(TcpSocket::wait_read);
    fill_input();
  }
}

asio::awaitable<void> ByteStream::read_bytes(std::span<char> destination) {
  while (!destination.empty()) {
    size_t size = read_buffered(destination);
    if (size == 0) {
      // Waiting before every receive lets the thread's other connections run.
      if (session_ && SSL_has_pending(session_.get()) != 0) {
        co_await wait_for_record_bytes();
      } else {
        co_await socket_.async_wait(TcpSocket::wait_read);
      }
      if (session_ || destination.size() < kDirectReadSize) {
        fill_input();
      } else {
        size = receive_available(destination);
      }
    }
    destination = destination.subspan(size);
  }
}

// TLS authenticates a record's length only once that many bytes have arrived, which a corrupt length may prevent.
asio::awaitable<void> ByteStream::wait_for_record_bytes() {
  const auto [error] = co_await socket_.async_wait(
      TcpSocket::wait_read, asio::cancel_after(record_timeout_, asio::as_tuple(asio::use_awaitable)));
  // The timer also expires while this process is paused.
  if (error && socket_.available() == 0) throw std::system_error(error, "the TLS record is incomplete");
}

asio::awaitable<void> ByteStream::write_buffers(std::span<const asio::const_buffer> buffers) {
  if (!session_) {
    co_await asio::async_write(socket_, buffers, get_max_write_size);
    co_return;
  }
  for (const asio::const_buffer& buffer : buffers) {
    size_t written_size = 0;
    while (buffer.size() > 0 && SSL_write_ex(session_.get(), buffer.data(), buffer.size(), &written_size) != 1) {
      check_tls_error(0, SSL_ERROR_WANT_WRITE);
      co_await flush_output();
    }
  }
  co_await flush_output();
}

void ByteStream::close() {
  std::error_code ignored_error;
  std::ignore = socket_.close(ignored_error);
}

size_t ByteStream::receive_available(std::span<char> destination) {
  const ssize_t size = ::recv(socket_.native_handle(), destination.data(), destination.size(), MSG_DONTWAIT);
  if (size > 0) return size;
  if (size == 0) throw std::system_error(asio::error::make_error_code(asio::error::eof));
  if (errno != EAGAIN && errno != EINTR) throw std::system_error(errno, std::generic_category(), "recv");
  return 0;
}

size_t ByteStream::read_buffered(std::span<char> destination) {
  if (!session_) return input_.read_bytes(destination);
  size_t size = 0;
  if (SSL_read_ex(session_.get(), destination.data(), destination.size(), &size) == 1) return size;
  check_tls_error(0, SSL_ERROR_WANT_READ);
  return 0;
}

void ByteStream::fill_input() { input_.commit_bytes(receive_available(input_.reserve_space())); }

asio::awaitable<void> ByteStream::flush_output() {
  if (output_.empty()) co_return;
  const size_t size = co_await asio::async_write(socket_, asio::buffer(output_.get_content()), get_max_write_size);
  output_.consume_bytes(size);
}

void ByteStream::check_tls_error(int result, int expected_error) {
  check_openssl(SSL_get_error(session_.get(), result) == expected_error, "continue the TLS session");
}

}  // namespace exactsplit
