#pragma once

#include <cstdint>
#include <string>

namespace exactsplit {

struct NetworkAddress {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;
};

// Parses "HOST:PORT" or "[IPV6]:PORT". Throws kRefused for other text.
NetworkAddress parse_address(const std::string& text);

std::string format_address(const NetworkAddress& address);

// Returns whether `host` is "localhost" or a loopback IP address. Resolves no name.
bool is_loopback_host(const std::string& host);

// Returns whether `host` is 0.0.0.0 or ::.
bool is_wildcard_host(const std::string& host);

}  // namespace exactsplit
