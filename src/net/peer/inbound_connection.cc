#include "net/peer/inbound_connection.h"

#include <asio/co_spawn.hpp>

namespace exactsplit {
namespace {

class InboundConnection final : public Connection {
 public:
  InboundConnection(TransportState& state, TcpSocket socket) : Connection(state, std::move(socket)) {}

  void start(const ChannelContexts& contexts) { spawn_coroutine(run_handshake(contexts)); }

 private:
  void spawn_coroutine(asio::awaitable<void> coroutine) {
    asio::co_spawn(stream_.get_socket().get_executor(), std::move(coroutine),
                   [this, owner = shared_from_this()](const std::exception_ptr& exception) {
                     if (exception) log_failure(exception, "connection from " + client_host_);
                   });
  }

  asio::awaitable<void> run_handshake(ChannelContexts contexts) {
    const auto timer = start_handshake_timer();
    TcpSocket& socket = stream_.get_socket();
    const asio::ip::tcp::endpoint endpoint = socket.remote_endpoint();
    client_host_ = endpoint.address().to_string();
    configure_socket(socket, state_.options.send_timeout);
    co_await socket.async_wait(TcpSocket::wait_read);
    if (detect_tls_client(socket)) {
      co_await stream_.start_tls(state_.tls_context.create_session(TlsRole::kServer));
    } else if (!is_plaintext_trusted(socket, state_.options.requires_tls)) {
      throw_refused("received plaintext, expected TLS");
    }

    const Frame request = co_await read_frame(kHelloLimits);
    const std::string& token =
        is_hello_authentic(request, state_.tokens.front(), "") ? state_.tokens.front() : state_.tokens.back();
    const Hello hello = decode_hello(request, token, "");
    const Frame reply =
        encode_hello({state_.identity, hello.sender.incarnation, hello.channel}, token, request.payload);
    co_await write_frames({&reply, 1});
    if (hello.receiver_incarnation != state_.identity.incarnation) co_return;

    if (hello.channel != Channel::kControl) {
      socket = TcpSocket(*contexts[static_cast<size_t>(hello.channel)], endpoint.protocol(), socket.release());
    }
    spawn_coroutine(deliver_frames(hello.sender));
  }

  asio::awaitable<void> deliver_frames(WorkerIdentity sender) {
    while (true) {
      Frame frame = co_await read_frame(FrameLimits());
      count_frame(frame);
      state_.callbacks.handle_frame(sender, std::move(frame.header), std::move(frame.payload));
    }
  }

  void count_frame(const Frame& frame) {
    const std::lock_guard lock(state_.statistics_mutex);
    ++state_.statistics.received_frame_count;
    state_.statistics.received_bytes += frame.get_wire_size();
  }

  std::string client_host_;
};

}  // namespace

void start_inbound_connection(TransportState& state, TcpSocket socket, const ChannelContexts& contexts) {
  std::make_shared<InboundConnection>(state, std::move(socket))->start(contexts);
}

}  // namespace exactsplit
