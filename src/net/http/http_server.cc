#include "net/http/http_server.h"

#include <spdlog/spdlog.h>

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <thread>

#include "net/http/http_connection.h"

namespace exactsplit {
namespace {

// A connection that has waited less for its client is not closed for a new one, which then stays in the backlog.
constexpr std::chrono::milliseconds kMinEvictionAge{100};

}  // namespace

HttpResponse create_unauthenticated_response() {
  return create_error_response(
      401, "cannot authenticate request: expected the token of this cluster's credentials or of a user");
}

class HttpServer::Implementation {
 public:
  Implementation(const std::string& listen_address, const Credentials& credentials, const HttpServerOptions& options)
      : state_(credentials, options),
        acceptor_(open_acceptor(context_, listen_address)),
        port_(acceptor_.local_endpoint().port()) {
    std::signal(SIGPIPE, SIG_IGN);
  }

  [[nodiscard]] uint16_t get_port() const { return port_; }

  void add_route(HttpRoute route) { state_.routes.push_back(std::move(route)); }

  void set_authorizer(HttpAuthorizer authorizer) { state_.authorizer = std::move(authorizer); }

  void start(HttpServerLimits limits) {
    state_.limits = std::move(limits);
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { context_.run(); });
  }

  void stop() {
    if (!thread_.joinable()) return acceptor_.close();
    asio::post(context_, [this] {
      acceptor_.close();
      for (HttpConnection& connection : state_.connections) connection.stream.close();
    });
    thread_.join();
  }

 private:
  asio::awaitable<void> accept_connections() {
    while (acceptor_.is_open()) {
      auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple);
      if (!acceptor_.is_open()) break;
      if (error) {
        spdlog::debug("cannot accept an HTTP connection: {}", error.message());
        if (error == asio::error::no_descriptors) evict_connection();
        co_await sleep_async(kAcceptRetryInterval);
        continue;
      }
      while (state_.connections.size() >= state_.limits.max_connection_count && !evict_connection()) {
        co_await sleep_async(kAcceptRetryInterval);
      }
      if (!acceptor_.is_open()) break;
      const auto connection = state_.connections.emplace(state_.connections.end(), std::move(socket));
      asio::co_spawn(context_, serve_connection(connection), asio::detached);
    }
  }

  // Closes the connection that has waited longest for its client, and returns whether there was one.
  bool evict_connection() {
    HttpStream* oldest_stream = nullptr;
    HttpStream::Clock::time_point oldest_time = HttpStream::Clock::now() - kMinEvictionAge;
    for (HttpConnection& connection : state_.connections) {
      if (!connection.stream.is_open() || connection.stream.get_wait_start_time() > oldest_time) continue;
      oldest_stream = &connection.stream;
      oldest_time = oldest_stream->get_wait_start_time();
    }
    if (oldest_stream != nullptr) oldest_stream->close();
    return oldest_stream != nullptr;
  }

  asio::awaitable<void> serve_connection(std::list<HttpConnection>::iterator connection) {
    try {
      co_await serve_http_connection(state_, *connection);
    } catch (const std::exception& error) {
      spdlog::debug("closed an HTTP connection: {}", error.what());
    }
    state_.connections.erase(connection);
  }

  asio::io_context context_;
  HttpServerState state_;
  TcpAcceptor acceptor_;
  const uint16_t port_;
  std::thread thread_;
};

HttpServer::HttpServer(const std::string& listen_address, const Credentials& credentials,
                       const HttpServerOptions& options)
    : implementation_(std::make_unique<Implementation>(listen_address, credentials, options)) {}

HttpServer::~HttpServer() { stop(); }

uint16_t HttpServer::get_port() const { return implementation_->get_port(); }

void HttpServer::add_route(HttpRoute route) { implementation_->add_route(std::move(route)); }

void HttpServer::set_authorizer(HttpAuthorizer authorizer) { implementation_->set_authorizer(std::move(authorizer)); }

void HttpServer::start(HttpServerLimits limits) { implementation_->start(std::move(limits)); }

void HttpServer::stop() { implementation_->stop(); }

}  // namespace exactsplit
