#include "net/http_connection.h"

#include <httplib.h>

#include <charconv>

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr time_t kFirstByteTimeoutSeconds = 10;
constexpr time_t kTransferTimeoutSeconds = 30;                // For each read and write.
constexpr std::chrono::milliseconds kRequestTimeout{120000};  // For reading a whole request.
constexpr std::chrono::seconds kLingerTimeout{1};

// Removes the first segment and its leading '/' from `path`, and returns the segment.
std::string_view take_segment(std::string_view& path) {
  const std::string_view segment = path.substr(1, path.find('/', 1) - 1);
  path.remove_prefix(1 + segment.size());
  return segment;
}

// Returns whether `route` matches `request`, and sets the request's path parameters.
bool match_route(const HttpRoute& route, HttpRequest& request) {
  request.path_parameters.clear();
  std::string_view pattern = route.pattern;
  std::string_view path = request.path;
  while (pattern.starts_with('/') && path.starts_with('/')) {
    const std::string_view expected_segment = take_segment(pattern);
    const std::string_view segment = take_segment(path);
    if (expected_segment.starts_with(':') && !segment.empty()) {
      request.path_parameters.emplace(expected_segment.substr(1), segment);
    } else if (segment != expected_segment) {
      return false;
    }
  }
  return pattern.empty() && path.empty() && route.method == request.method;
}

void copy_response(HttpResponse source, httplib::Response& destination) {
  destination.status = source.status;
  if (!source.read_chunk) return destination.set_content(std::move(source.body), source.content_type);
  destination.set_chunked_content_provider(
      source.content_type, [read_chunk = std::move(source.read_chunk)](size_t /*offset*/, httplib::DataSink& sink) {
        const std::optional<Bytes> chunk = read_chunk();
        if (!chunk) sink.done();
        return !chunk || chunk->empty() || sink.write(chunk->data(), chunk->size());
      });
}

// One request and its response. httplib parses the headers and writes the response. This class reads the body, because
// httplib would read that of a refused request too, and would interpret it by its Content-Type.
class Exchange final : private httplib::Server {
 public:
  Exchange(const HttpServerState& state, httplib::Stream& stream) : state_(state), stream_(stream) {
    svr_sock_ = stream.socket();  // httplib streams a response only while this is valid.
    set_keep_alive_timeout(kHttpIdleTimeout);
    set_pre_routing_handler([this](const httplib::Request& /*request*/, httplib::Response& response) {
      copy_response(refusal_ ? std::move(*refusal_) : run_handler(), response);
      is_success_ = response.status < 400;
      return HandlerResponse::Handled;
    });
  }

  // Returns whether the connection can serve another request.
  bool serve_request() {
    bool is_closed = false;
    const auto on_headers = [this](httplib::Request& request) { handle_headers(request); };
    return process_request(stream_, "", 0, "", 0, false, is_closed, on_headers) && !is_closed && is_success_;
  }

 private:
  void handle_headers(httplib::Request& source) {
    request_ = {.method = source.method, .path = source.path, .query = {source.params.begin(), source.params.end()}};
    refusal_ = check_request(source);
    if (refusal_) source.headers.erase("Expect");
    source.ranges.clear();
    source.body_consumed_ = true;
  }

  std::optional<HttpResponse> check_request(const httplib::Request& source) {
    const auto route =
        std::ranges::find_if(state_.routes, [&](const auto& entry) { return match_route(entry, request_); });
    route_ = route != state_.routes.end() ? &*route : nullptr;
    if ((route_ == nullptr || route_->requires_token) &&
        !are_secrets_equal(source.get_header_value("Authorization"), "Bearer " + state_.token)) {
      return create_error_response(401,
                                   "cannot authenticate request: expected the token of this cluster's credentials");
    }
    if (route_ == nullptr) {
      return create_error_response(404, fmt::format("cannot serve {} {}: no such route", source.method, source.path));
    }
    return check_body_size(source);
  }

  std::optional<HttpResponse> check_body_size(const httplib::Request& source) {
    const std::string text = source.get_header_value("Content-Length", "0");
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), body_size_);
    if (source.has_header("Transfer-Encoding") || source.get_header_value_count("Content-Length") > 1 ||
        error != std::errc() || end != text.data() + text.size()) {
      return create_error_response(411,
                                   "cannot read request: expected one numeric Content-Length and no Transfer-Encoding");
    }
    if (body_size_ <= route_->max_body_size) return std::nullopt;
    return create_error_response(413, fmt::format("cannot read request: Content-Length={}, expected at most {}",
                                                  body_size_, route_->max_body_size));
  }

  HttpResponse run_handler() {
    try {
      read_body();
      return route_->handler(request_);
    } catch (const Error& error) {
      return create_error_response(get_error_status(error.get_kind()), error.what());
    } catch (const std::exception& error) {
      return create_error_response(500, error.what());
    }
  }

  void read_body() {
    request_.body.resize(body_size_);
    for (size_t offset = 0; offset < body_size_;) {
      const ssize_t size = stream_.read(request_.body.data() + offset, body_size_ - offset);
      if (size <= 0) throw_unavailable("cannot read request: received {} bytes, expected {}", offset, body_size_);
      offset += size;
    }
  }

  const HttpServerState& state_;
  httplib::Stream& stream_;
  HttpRequest request_;
  const HttpRoute* route_ = nullptr;
  uint64_t body_size_ = 0;
  std::optional<HttpResponse> refusal_;
  bool is_success_ = false;
};

bool wait_until_readable(int descriptor, time_t timeout_seconds) {
  return httplib::detail::select_read(descriptor, timeout_seconds, 0) > 0;
}

TlsSession accept_tls(TlsContext& context, int descriptor) {
  TlsSession session = context.create_session(TlsRole::kServer);
  check_openssl(SSL_set_fd(session.get(), descriptor) == 1 && SSL_accept(session.get()) == 1, "accept a TLS session");
  return session;
}

std::unique_ptr<httplib::Stream> create_request_stream(int descriptor, SSL* session) {
  if (session == nullptr) {
    return std::make_unique<httplib::detail::SocketStream>(
        descriptor, kTransferTimeoutSeconds, 0, kTransferTimeoutSeconds, 0, kRequestTimeout.count(), Clock::now());
  }
  return std::make_unique<httplib::detail::SSLSocketStream>(descriptor, session, kTransferTimeoutSeconds, 0,
                                                            kTransferTimeoutSeconds, 0, kRequestTimeout.count(),
                                                            Clock::now());
}

// Closing a socket with unread input resets the connection, which can discard the response before the client reads it.
void discard_input(int descriptor) {
  ::shutdown(descriptor, SHUT_WR);
  const auto deadline = Clock::now() + kLingerTimeout;
  std::vector<char> buffer(size_t{64} << 10);
  while (Clock::now() < deadline && wait_until_readable(descriptor, kLingerTimeout.count())) {
    if (::recv(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT) <= 0) return;
  }
}

}  // namespace

void serve_http_connection(HttpServerState& state, TcpSocket& socket) {
  const int descriptor = socket.native_handle();
  configure_socket(socket, std::chrono::seconds(kTransferTimeoutSeconds));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    httplib::detail::set_socket_opt_time(descriptor, SOL_SOCKET, option, kTransferTimeoutSeconds, 0);
  }
  if (!wait_until_readable(descriptor, kFirstByteTimeoutSeconds)) return;
  const TlsSession session =
      detect_tls_client(socket, state.options.requires_tls) ? accept_tls(state.tls_context, descriptor) : nullptr;
  while (Exchange(state, *create_request_stream(descriptor, session.get())).serve_request()) {
    if (!wait_until_readable(descriptor, kHttpIdleTimeout.count())) return;
  }
  discard_input(descriptor);
}

}  // namespace exactsplit
