#include "net/socket.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <algorithm>
#include <asio/as_tuple.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "common/error.h"

namespace exactsplit {
namespace {

constexpr int kBacklog = 65535;  // The kernel reduces it to net.core.somaxconn.
constexpr char kTlsHandshakeRecordType = 0x16;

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

struct ProbeState {
  asio::steady_timer timer;  // Cancelled when a probe succeeds, or none is pending.
  std::optional<size_t> connected_index;
  size_t pending_count = 0;
};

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

asio::awaitable<std::vector<asio::ip::address>> resolve_server(NetworkAddress server) {
  constexpr std::chrono::milliseconds kProbeInterval{250};
  constexpr std::chrono::milliseconds kProbeTimeout{2000};
  if (const auto ip_address = parse_ip_address(server.host)) co_return std::vector(1, *ip_address);
  const auto executor = co_await asio::this_coro::executor;
  asio::ip::tcp::resolver resolver(executor);
  const auto entries = co_await resolver.async_resolve(server.host, "");
  std::vector<asio::ip::address> ip_addresses;
  for (const auto& entry : entries) ip_addresses.push_back(entry.endpoint().address());
  if (ip_addresses.size() < 2) co_return ip_addresses;

  const auto state = std::make_shared<ProbeState>(asio::steady_timer(executor));
  const auto deadline = std::chrono::steady_clock::now() + kProbeTimeout;
  const std::chrono::milliseconds interval = std::min(kProbeInterval, kProbeTimeout / (2 * std::ssize(ip_addresses)));
  std::list<TcpSocket> sockets;
  for (size_t index = 0; index < ip_addresses.size() && !state->connected_index; ++index) {
    sockets.emplace_back(executor).async_connect({ip_addresses[index], server.port},
                                                 [state, index](const std::error_code& error) {
                                                   if (!error && !state->connected_index)
                                                     state->connected_index = index;
                                                   if (--state->pending_count == 0 || !error) state->timer.cancel();
                                                 });
    ++state->pending_count;
    state->timer.expires_at(index + 1 < ip_addresses.size() ? std::chrono::steady_clock::now() + interval : deadline);
    co_await state->timer.async_wait(asio::as_tuple);
  }
  std::swap(ip_addresses.front(), ip_addresses[state->connected_index.value_or(0)]);
  co_return ip_addresses;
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
  // After `send_timeout` without traffic, one unanswered probe resets the connection. So several must precede it.
  const auto timeout_seconds = static_cast<int>(std::chrono::ceil<std::chrono::seconds>(send_timeout).count());
  set_tcp_option(socket, TCP_KEEPIDLE, std::max(1, timeout_seconds / 2));
  set_tcp_option(socket, TCP_KEEPINTVL, std::max(1, timeout_seconds / 10));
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
