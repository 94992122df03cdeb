#include "net/http_server.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <list>
#include <thread>

#include "net/http_connection.h"

namespace exactsplit {

class HttpServer::Implementation {
 public:
  Implementation(const std::string& listen_address, const Credentials& credentials, const HttpServerOptions& options)
      : state_{.options = options, .token = credentials.token, .tls_context = TlsContext(credentials)},
        acceptor_(open_acceptor(context_, listen_address)),
        port_(acceptor_.local_endpoint().port()) {
    std::signal(SIGPIPE, SIG_IGN);
  }

  [[nodiscard]] uint16_t get_port() const { return port_; }

  void add_route(HttpRoute route) { state_.routes.push_back(std::move(route)); }

  void start() {
    accept_thread_ = std::thread([this] { accept_connections(); });
  }

  void stop() {
    if (is_stopped_.exchange(true)) return;
    ::shutdown(acceptor_.native_handle(), SHUT_RDWR);
    if (accept_thread_.joinable()) accept_thread_.join();
    acceptor_.close();
    for (ClientConnection& connection : connections_) {
      const std::lock_guard lock(close_mutex_);
      if (connection.socket.is_open()) ::shutdown(connection.socket.native_handle(), SHUT_RDWR);
    }
    connections_.clear();
  }

 private:
  struct ClientConnection {
    TcpSocket socket;  // Closed when the thread has finished.
    std::jthread thread;
  };

  void accept_connections() {
    while (!is_stopped_) {
      try {
        start_connection(acceptor_.accept());
      } catch (const std::system_error& error) {
        if (is_stopped_) return;
        spdlog::debug("cannot accept an HTTP connection: {}", error.what());
        std::this_thread::sleep_for(kAcceptRetryInterval);
      }
    }
  }

  void start_connection(TcpSocket socket) {
    connections_.remove_if([this](const ClientConnection& connection) {
      const std::lock_guard lock(close_mutex_);
      return !connection.socket.is_open() || !connection.thread.joinable();
    });
    if (connections_.size() >= state_.options.max_connection_count) return;
    ClientConnection& connection = connections_.emplace_back(ClientConnection{.socket = std::move(socket)});
    connection.thread = std::jthread([this, &connection] { serve_connection(connection.socket); });
  }

  void serve_connection(TcpSocket& socket) {
    try {
      serve_http_connection(state_, socket);
    } catch (const std::exception& error) {
      spdlog::debug("closed an HTTP connection: {}", error.what());
    }
    const std::lock_guard lock(close_mutex_);
    socket = TcpSocket(context_);
  }

  HttpServerState state_;
  asio::io_context context_;  // Never runs: all operations are synchronous.
  TcpAcceptor acceptor_;
  const uint16_t port_;
  std::atomic<bool> is_stopped_ = false;
  std::mutex close_mutex_;
  std::list<ClientConnection> connections_;  // Changed only by the accept thread while it runs.
  std::thread accept_thread_;
};

HttpServer::HttpServer(const std::string& listen_address, const Credentials& credentials,
                       const HttpServerOptions& options)
    : implementation_(std::make_unique<Implementation>(listen_address, credentials, options)) {}

HttpServer::~HttpServer() { stop(); }

uint16_t HttpServer::get_port() const { return implementation_->get_port(); }

void HttpServer::add_route(HttpRoute route) { implementation_->add_route(std::move(route)); }

void HttpServer::start() { implementation_->start(); }

void HttpServer::stop() { implementation_->stop(); }

}  // namespace exactsplit
