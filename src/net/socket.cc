#include "net/socket.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include "common/error.h"
#include "net/address.h"

namespace exactsplit {
namespace {

constexpr int kBacklog = 65535;  // The kernel reduces it to net.core.somaxconn.
constexpr char kTlsHandshakeRecordType = 0x16;
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 10;

// That of a jumbo frame. A full queue drops loopback's segments of 64 KiB until their connections time out.
constexpr int kMaxSegmentSize = 8960;

void set_tcp_option(auto& socket, int option, int value) {
  if (::setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof(value)) != 0) {
    throw std::system_error(errno, std::generic_category(), "setsockopt");
  }
}

// Prefers IPv4.
asio::ip::address resolve_listen_host(asio::io_context& context, const std::string& host) {
  if (const auto ip_address = parse_ip_address(host)) return *ip_address;
  const auto entries = asio::ip::tcp::resolver(context).resolve(host, "");
  for (const auto& entry : entries) {
    if (entry.endpoint().address().is_v4()) return entry.endpoint().address();
  }
  return entries.begin()->endpoint().address();
}

}  // namespace

std::optional<asio::ip::address> parse_ip_address(const std::string& host) {
  if (host == "localhost") return asio::ip::address_v4::loopback();
  std::error_code error;
  const asio::ip::address ip_address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(ip_address);
}

bool is_loopback_ip_address(const asio::ip::address& ip_address) {
  if (ip_address.is_v6() && ip_address.to_v6().is_v4_mapped()) {
    return asio::ip::make_address_v4(asio::ip::v4_mapped, ip_address.to_v6()).is_loopback();
  }
  return ip_address.is_loopback();
}

bool is_host_of_this_machine(const std::string& host) {
  try {
    asio::io_context context;
    const TcpSocket bound_socket(context, asio::ip::tcp::endpoint(resolve_listen_host(context, host), 0));
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

TcpAcceptor open_acceptor(asio::io_context& context, const std::string& listen_address) {
  const NetworkAddress address = parse_address(listen_address);
  try {
    const asio::ip::tcp::endpoint endpoint(resolve_listen_host(context, address.host), address.port);
    TcpAcceptor acceptor(context, endpoint.protocol());
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor.set_option(TcpAcceptor::reuse_address(true));
    set_tcp_option(acceptor, TCP_MAXSEG, kMaxSegmentSize);
    acceptor.bind(endpoint);
    acceptor.listen(kBacklog);
    return acceptor;
  } catch (const std::system_error& error) {
    throw_unavailable("cannot listen on {}: {}", listen_address, error.code().message());
  }
}

bool detect_tls_client(TcpSocket& socket) {
  char first_byte = 0;
  socket.receive(asio::buffer(&first_byte, 1), TcpSocket::message_peek);
  return first_byte == kTlsHandshakeRecordType;
}

bool is_plaintext_trusted(const TcpSocket& socket, bool requires_tls) {
  return !requires_tls && is_loopback_ip_address(socket.remote_endpoint().address());
}

void configure_socket(TcpSocket& socket, std::chrono::milliseconds send_timeout) {
  socket.set_option(asio::ip::tcp::no_delay(true));
  socket.set_option(TcpSocket::keep_alive(true));
  set_tcp_option(socket, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_tcp_option(socket, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  set_tcp_option(socket, TCP_USER_TIMEOUT, static_cast<int>(send_timeout.count()));
}

void limit_unsent_bytes(TcpSocket& socket, int max_bytes) { set_tcp_option(socket, TCP_NOTSENT_LOWAT, max_bytes); }

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace exactsplit
