#include "net/address.h"

#include <charconv>

#include "common/error.h"
#include "net/socket.h"

namespace exactsplit {

NetworkAddress parse_address(const std::string& text) {
  const size_t separator_index = text.rfind(':');
  NetworkAddress address{.host = text.substr(0, separator_index)};
  const bool has_brackets = address.host.starts_with('[') && address.host.ends_with(']');
  if (has_brackets) address.host = address.host.substr(1, address.host.size() - 2);
  const std::string port_text = separator_index == std::string::npos ? "" : text.substr(separator_index + 1);
  const char* const port_end = port_text.data() + port_text.size();
  const auto result = std::from_chars(port_text.data(), port_end, address.port);
  if (result.ec != std::errc() || result.ptr != port_end || address.host.empty() ||
      address.host.find_first_of(has_brackets ? "[]/ \t\r\n" : ":[]/ \t\r\n") != std::string::npos) {
    throw_refused("cannot parse address {:?}: expected HOST:PORT or [IPV6]:PORT, with PORT from 0 to 65535", text);
  }
  return address;
}

std::string format_address(const NetworkAddress& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback_host(const std::string& host) {
  const auto ip_address = parse_ip_address(host);
  return ip_address && is_loopback_ip_address(*ip_address);
}

bool is_wildcard_host(const std::string& host) {
  const auto ip_address = parse_ip_address(host);
  return ip_address && ip_address->is_unspecified();
}

}  // namespace exactsplit
