#include "net/http/http_client.h"

#include <httplib.h>

#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>
#include <csignal>

#include "net/address.h"
#include "net/socket.h"
#include "net/tls/tls_context.h"

namespace exactsplit {
namespace {

std::unique_ptr<httplib::ClientImpl> create_tls_client(const NetworkAddress& address, const Credentials& credentials) {
  auto client = std::make_unique<httplib::SSLClient>(address.host, address.port);
  configure_tls_context(static_cast<SSL_CTX*>(client->tls_context()), credentials);
  // Without this call, httplib would also trust the system's CAs.
  const std::string ca_certificates = credentials.join_ca_certificates();
  client->load_ca_cert_store(ca_certificates.data(), ca_certificates.size());
  // The cluster's CA has signed only the cluster's certificate, which all its hosts share.
  client->enable_server_hostname_verification(false);
  return client;
}

// httplib tries no further address after a connection timeout.
void select_ip_address(httplib::ClientImpl& client) {
  if (parse_ip_address(client.host())) return;
  try {
    asio::io_context context;
    auto result = asio::co_spawn(context, resolve_server({client.host(), static_cast<uint16_t>(client.port())}),
                                 asio::use_future);
    context.run();
    client.set_hostname_addr_map({{client.host(), result.get().at(0).to_string()}});
  } catch (const std::system_error& error) {
    throw_unavailable("cannot resolve host {}: {}", client.host(), error.what());
  }
}

httplib::Request convert_request(const HttpRequest& source) {
  httplib::Request request;
  request.method = source.method;
  request.path = source.path;
  request.params = {source.query.begin(), source.query.end()};
  request.body = source.body;
  return request;
}

std::string describe_error(httplib::Error error) {
  // httplib reports an unknown CA as either error, and an interrupted handshake as the first.
  const bool is_tls_error = error == httplib::Error::SSLConnection || error == httplib::Error::SSLServerVerification;
  return httplib::to_string(error) +
         (is_tls_error ? "; the credentials may be another cluster's, or lack the CA certificate of `cluster rotate`"
                       : "");
}

}  // namespace

class HttpClient::Implementation {
 public:
  std::string address;
  std::unique_ptr<httplib::ClientImpl> client;
  std::chrono::steady_clock::time_point last_response_time;
};

HttpClient::HttpClient(const std::string& address, const Credentials& credentials, const HttpClientOptions& options)
    : implementation_(std::make_unique<Implementation>()) {
  std::signal(SIGPIPE, SIG_IGN);
  const NetworkAddress server = parse_address(address);
  auto client = options.requires_tls || !is_loopback_host(server.host)
                    ? create_tls_client(server, credentials)
                    : std::make_unique<httplib::ClientImpl>(server.host, server.port);
  client->set_bearer_token_auth(credentials.token);
  client->set_connection_timeout(options.connect_timeout);
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  implementation_->address = address;
  implementation_->client = std::move(client);
}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const HttpRequest& request, std::chrono::milliseconds timeout) {
  return download_response(request, nullptr, timeout);
}

void HttpClient::abort_request() { implementation_->client->stop(); }

HttpResponse HttpClient::download_response(const HttpRequest& request, const std::function<void(ByteView)>& write_chunk,
                                           std::chrono::milliseconds timeout) {
  httplib::ClientImpl& client = *implementation_->client;
  // Reconnects instead of racing with the server's idle timeout.
  if (std::chrono::steady_clock::now() - implementation_->last_response_time > kHttpIdleTimeout / 2) client.stop();
  if (client.is_socket_open() == 0) select_ip_address(client);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);

  HttpResponse response;
  httplib::Request message = convert_request(request);
  message.response_handler = [&](const httplib::Response& headers) {
    response.status = headers.status;
    return true;
  };
  message.content_receiver = [&](const char* data, size_t size, size_t /*offset*/, size_t /*total_size*/) {
    if (write_chunk && response.status == 200) {
      write_chunk({data, size});
    } else {
      response.body.append(data, size);
    }
    return true;
  };
  httplib::Response reply;
  if (auto error = httplib::Error::Success; !client.send(message, reply, error)) {
    throw_unavailable("cannot complete {} {} at {}: {}", request.method, request.path, implementation_->address,
                      describe_error(error));
  }
  implementation_->last_response_time = std::chrono::steady_clock::now();
  response.status = reply.status;
  response.content_type = reply.get_header_value("Content-Type");
  return response;
}

}  // namespace exactsplit
