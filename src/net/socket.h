#pragma once

#include <asio/awaitable.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "net/address.h"

// Socket set-up that the transport and the HTTP server share.
namespace exactsplit {

using TcpSocket = asio::ip::tcp::socket;
using TcpAcceptor = asio::ip::tcp::acceptor;

// The pause after a failed accept, as when the process has no free file descriptor.
constexpr std::chrono::milliseconds kAcceptRetryInterval{20};

// Returns nothing if `host` needs name resolution. "localhost" is 127.0.0.1.
std::optional<asio::ip::address> parse_ip_address(const std::string& host);

bool is_loopback_ip_address(const asio::ip::address& ip_address);

// Returns the IP addresses of the host. If there are several, probes them for up to 2 s, and moves the first that
// accepts a connection to the front. Throws std::system_error. The executor must have one thread.
asio::awaitable<std::vector<asio::ip::address>> resolve_server(NetworkAddress server);

// Returns whether `host`, a name or an IP address, belongs to this machine.
bool is_host_of_this_machine(const std::string& host);

// Listens on HOST:PORT with the system's largest backlog. Throws kUnavailable on failure.
TcpAcceptor open_acceptor(asio::io_context& context, const std::string& listen_address);

// Returns whether the client of an accepted, readable socket starts a TLS handshake, and consumes nothing.
bool detect_tls_client(TcpSocket& socket);

// Returns whether the client is on loopback, unless `requires_tls`.
bool is_plaintext_trusted(const TcpSocket& socket, bool requires_tls);

// Sets TCP_NODELAY, and makes the kernel reset the connection when the peer's host is silent for `send_timeout`.
void configure_socket(TcpSocket& socket, std::chrono::milliseconds send_timeout);

// Makes writes wait while the kernel holds `max_bytes` that it has not yet sent.
void limit_unsent_bytes(TcpSocket& socket, int max_bytes);

// Raises the soft limit on file descriptors to the hard limit.
void raise_descriptor_limit();

}  // namespace exactsplit
