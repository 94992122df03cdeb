#include "net/address.h"

#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

TEST(AddressTest, FormatsParsedAddressUnchanged) {
  for (const char* text : {"worker-a:7000", "127.0.0.1:0", "[::1]:65535"})
    EXPECT_EQ(format_address(parse_address(text)), text);
}

TEST(AddressTest, RefusesMalformedAddress) {
  for (const char* text :
       {"", "worker-a", "7000", ":1", "a:", "a:65536", "a:-1", "a:1x", "::1:80", "[]:1", "http://a:1"}) {
    EXPECT_THAT([&] { parse_address(text); }, throws_error(ErrorKind::kRefused, "HOST:PORT")) << text;
  }
}

TEST(AddressTest, ClassifiesHostsWithoutResolvingNames) {
  for (const char* host : {"localhost", "127.8.0.1", "::1", "::ffff:127.0.0.1"})
    EXPECT_TRUE(is_loopback_host(host)) << host;
  for (const char* host : {"0.0.0.0", "192.0.2.1", "127.0.0.1.example"}) EXPECT_FALSE(is_loopback_host(host)) << host;
  EXPECT_TRUE(is_wildcard_host("0.0.0.0") && is_wildcard_host("::") && !is_wildcard_host("localhost"));
}

}  // namespace
}  // namespace exactsplit
