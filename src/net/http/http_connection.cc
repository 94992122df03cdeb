#include "net/http/http_connection.h"

#include <algorithm>

#include "net/http/http_header.h"

namespace exactsplit {
namespace {

using Clock = HttpStream::Clock;

constexpr std::chrono::seconds kBodyTimeout{120};
// An upload that sends nothing for this long is closed if another needs its memory.
constexpr std::chrono::seconds kStalledUploadTimeout{2};
constexpr size_t kHeaderReadSize = size_t{4} << 10;
constexpr size_t kBodyReadSize = size_t{64} << 10;
// A body up to this size is part of a connection's own memory.
constexpr size_t kSmallBodySize = size_t{16} << 10;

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

// One request and its response.
class Exchange {
 public:
  Exchange(HttpServerState& state, HttpConnection& connection)
      : state_(state), connection_(connection), stream_(connection.stream) {}
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() { release_body(); }

  // Returns whether the connection can serve another request.
  asio::awaitable<bool> serve_request() {
    try {
      co_await read_header();
      find_route();
      std::optional<HttpResponse> refusal = co_await authorize_client();
      if (!refusal) refusal = check_request();
      if (!refusal) {
        co_await read_body();
        // The token may have been revoked, or have expired, while the client withheld the body.
        if (*header_.body_size != 0 || header_.expects_continue) refusal = co_await authorize_client();
      }
      if (refusal) {
        response_ = std::move(*refusal);
      } else {
        co_await run_handler();
      }
    } catch (const Error& error) {
      response_ = create_error_response(get_error_status(error.get_kind()), error.what());
    }
    release_body();
    // An untrusted client must not learn whether a token or a route is valid.
    if (!is_secure() && !is_public_route()) throw_refused("received plaintext, expected TLS");
    const bool is_keep_alive = header_.is_keep_alive && is_secure() && response_.status < 400 &&
                               (header_.accepts_chunks || !response_.read_chunk);
    co_await write_response(is_keep_alive);
    co_return is_keep_alive;
  }

 private:
  [[nodiscard]] bool is_public_route() const { return route_ != nullptr && !route_->requires_token; }

  [[nodiscard]] bool is_secure() const { return connection_.trust != ClientTrust::kNone; }

  [[nodiscard]] std::string get_bearer_token() const {
    constexpr std::string_view kScheme = "Bearer ";
    return header_.authorization.starts_with(kScheme) ? header_.authorization.substr(kScheme.size()) : "";
  }

  [[nodiscard]] bool has_worker_credentials() const {
    return header_.request.is_trusted && std::ranges::any_of(state_.worker_tokens, [this](const std::string& token) {
             return are_secrets_equal(get_bearer_token(), token);
           });
  }

  asio::awaitable<void> read_header() {
    const Clock::time_point deadline = Clock::now() + kHttpIdleTimeout;
    HttpHeaderParser parser;
    std::optional<HttpRequestHeader> header = parser.parse_bytes(connection_.input);
    while (!header) {
      co_await stream_.append_input(connection_.input, kHeaderReadSize, deadline);
      header = parser.parse_bytes(connection_.input);
    }
    header_ = std::move(*header);
  }

  void find_route() {
    HttpRequest& request = header_.request;
    const auto route =
        std::ranges::find_if(state_.routes, [&](const auto& entry) { return match_route(entry, request); });
    route_ = route != state_.routes.end() ? &*route : nullptr;
    request.is_trusted = connection_.trust == ClientTrust::kTrusted;
  }

  asio::awaitable<std::optional<HttpResponse>> authorize_client() {
    if (is_public_route() || has_worker_credentials()) co_return std::nullopt;
    if (!is_secure() || !state_.authorizer) co_return create_unauthenticated_response();
    check_active_request_count();
    std::optional<HttpResponse> refusal;
    const std::function call_authorizer = [&] {
      refusal = state_.authorizer(header_.request, get_bearer_token(), route_ != nullptr ? route_->pattern : "");
    };
    co_await state_.handler_pool.run_function(call_authorizer);
    if (!refusal && !header_.request.token_holder) throw_internal("cannot serve request: it has no token_holder");
    co_return refusal;
  }

  [[nodiscard]] std::optional<HttpResponse> check_request() const {
    const HttpRequest& request = header_.request;
    if (route_ == nullptr) {
      return create_error_response(404, fmt::format("cannot serve {} {}: no such route", request.method, request.path));
    }
    if (!header_.body_size) {
      return create_error_response(411,
                                   "cannot read request: expected one numeric Content-Length and no Transfer-Encoding");
    }
    if (*header_.body_size <= route_->max_body_size) return std::nullopt;
    return create_error_response(413, fmt::format("cannot read request: Content-Length={}, expected at most {}",
                                                  *header_.body_size, route_->max_body_size));
  }

  // A connection that waits for the server is never closed for a new one, so these must not take all connections.
  void check_active_request_count() const {
    const size_t limit = state_.limits.max_connection_count / 4 * 3;
    if (!is_public_route() && state_.handler_pool.get_running_count() >= limit) {
      throw_unavailable("cannot serve request: {} requests are running, which is the limit; retry later", limit);
    }
  }

  asio::awaitable<void> read_body() {
    const uint64_t size = *header_.body_size;
    if (size > kSmallBodySize) co_await reserve_body(size);
    if (header_.expects_continue) co_await stream_.write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
    Bytes& body = header_.request.body;
    body.reserve(size);
    body.append(connection_.input, 0, size);
    connection_.input.erase(0, size);
    const Clock::time_point deadline = Clock::now() + kBodyTimeout;
    while (body.size() < size)
      co_await stream_.append_input(body, std::min(kBodyReadSize, size - body.size()), deadline);
  }

  asio::awaitable<void> reserve_body(uint64_t size) {
    const Clock::time_point deadline = Clock::now() + kHttpMemoryTimeout;
    while (!try_reserve_body(size)) {
      close_stalled_uploads();
      if (Clock::now() >= deadline || !stream_.is_open() ||
          state_.queued_upload_count >= state_.limits.max_connection_count / 8) {
        throw_unavailable("cannot read request: no memory is free for Content-Length={}; retry later", size);
      }
      ++state_.queued_upload_count;
      co_await sleep_async(kHttpMemoryRetryInterval);
      --state_.queued_upload_count;
    }
  }

  bool try_reserve_body(uint64_t size) {
    const HttpServerLimits& limits = state_.limits;
    if (state_.reserved_body_size != 0 && state_.reserved_body_size + size > limits.max_total_body_size) return false;
    if (limits.try_reserve_memory) {
      body_reservation_ = limits.try_reserve_memory(size);
      if (!body_reservation_) return false;
    }
    connection_.reserved_body_size = size;
    state_.reserved_body_size += size;
    return true;
  }

  void release_body() {
    Bytes().swap(header_.request.body);
    body_reservation_.reset();
    state_.reserved_body_size -= std::exchange(connection_.reserved_body_size, 0);
  }

  void close_stalled_uploads() {
    const Clock::time_point stall_time = Clock::now() - kStalledUploadTimeout;
    for (HttpConnection& other : state_.connections) {
      if (other.reserved_body_size != 0 && other.stream.get_wait_start_time() < stall_time) other.stream.close();
    }
  }

  asio::awaitable<void> run_handler() {
    check_active_request_count();
    header_.request.is_client_closed = stream_.create_close_detector();
    const std::function call_handler = [this] { response_ = route_->handler(header_.request); };
    co_await state_.handler_pool.run_function(call_handler);
  }

  asio::awaitable<void> write_response(bool is_keep_alive) {
    Bytes output = format_response_header(response_, is_keep_alive, header_.accepts_chunks);
    if (response_.read_chunk) co_return co_await stream_response(output, is_keep_alive);
    if (response_.body.size() <= kSmallBodySize) output += std::exchange(response_.body, {});
    co_await stream_.write_bytes(output);
    co_await stream_.write_bytes(response_.body);
  }

  asio::awaitable<void> stream_response(ByteView header, bool is_keep_alive) {
    try {
      co_await stream_.write_bytes(header);
      co_await write_chunks();
      // An HTTP/1.0 client reads the body until the end of the stream.
      if (!is_keep_alive) stream_.close_output();
    } catch (const std::exception&) {
      stream_.close();
    }
    // The destructor of read_chunk may block too.
    const std::function destroy_source = [this] { response_.read_chunk = nullptr; };
    co_await state_.handler_pool.run_function(destroy_source);
  }

  asio::awaitable<void> write_chunks() {
    std::optional<Bytes> chunk;
    const std::function read_chunk = [&] {
      chunk = response_.read_chunk();
      if (header_.accepts_chunks && chunk && !chunk->empty())
        chunk = fmt::format("{:x}\r\n{}\r\n", chunk->size(), *chunk);
    };
    const ByteView last_chunk = header_.accepts_chunks ? "0\r\n\r\n" : "";
    do {
      co_await state_.handler_pool.run_function(read_chunk);
      const ByteView output = chunk ? ByteView(*chunk) : last_chunk;
      co_await stream_.write_bytes(output);
    } while (chunk);
  }

  HttpServerState& state_;
  HttpConnection& connection_;
  HttpStream& stream_;
  HttpRequestHeader header_;
  const HttpRoute* route_ = nullptr;
  std::shared_ptr<void> body_reservation_;
  HttpResponse response_;
};

}  // namespace

asio::awaitable<void> serve_http_connection(HttpServerState& state, HttpConnection& connection) {
  connection.trust = co_await connection.stream.accept_client(state.tls_context, state.options.requires_tls);
  for (bool is_keep_alive = true; is_keep_alive;) {
    Exchange exchange(state, connection);
    is_keep_alive = co_await exchange.serve_request();
  }
  co_await connection.stream.shut_down();
}

asio::awaitable<void> sleep_async(std::chrono::milliseconds duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait();
}

}  // namespace exactsplit
