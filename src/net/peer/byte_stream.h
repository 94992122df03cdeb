#pragma once

#include <asio/awaitable.hpp>
#include <span>

#include "net/peer/stream_buffer.h"
#include "net/socket.h"

namespace exactsplit {

// A TCP connection with optional TLS. Unlike asio::ssl::stream, which makes a system call for each 16 KiB record, it
// transfers up to StreamBuffer::kCapacity bytes of records in one call. All operations throw on failure or end of
// stream. One read and one write may be pending at a time, on the socket's thread.
class ByteStream {
 public:
  ByteStream(TcpSocket socket, std::chrono::milliseconds record_timeout)
      : socket_(std::move(socket)), record_timeout_(record_timeout) {}
  ByteStream(const ByteStream&) = delete;
  ByteStream& operator=(const ByteStream&) = delete;

  [[nodiscard]] TcpSocket& get_socket() { return socket_; }

  // Runs the handshake of `session`, and encrypts all later transfers.
  asio::awaitable<void> start_tls(TlsSession session);

  // Fills `destination`.
  asio::awaitable<void> read_bytes(std::span<char> destination);

  // Completes when the kernel has accepted all of `buffers`.
  asio::awaitable<void> write_buffers(std::span<const asio::const_buffer> buffers);

  // Makes pending and later operations fail.
  void close();

 private:
  asio::awaitable<void> wait_for_record_bytes();
  // Returns 0 if the socket has no bytes.
  size_t receive_available(std::span<char> destination);
  // Returns 0 if `input_` must be filled first.
  size_t read_buffered(std::span<char> destination);
  void fill_input();
  asio::awaitable<void> flush_output();
  // Throws unless the failed TLS operation only waits for `expected_error`.
  void check_tls_error(int result, int expected_error);

  TcpSocket socket_;
  std::chrono::milliseconds record_timeout_;
  StreamBuffer input_;
  StreamBuffer output_;
  TlsSession session_;
};

}  // namespace exactsplit
