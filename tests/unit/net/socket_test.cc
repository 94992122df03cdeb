#include "net/socket.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

namespace exactsplit {
namespace {

TEST(SocketTest, LimitsSegmentsOnLoopbackToJumboFrames) {
  asio::io_context context;
  TcpAcceptor acceptor = open_acceptor(context, "127.0.0.1:0");
  TcpSocket client(context);
  client.connect(acceptor.local_endpoint());
  TcpSocket server = acceptor.accept();
  for (TcpSocket* socket : {&client, &server}) {
    int segment_size = 0;
    socklen_t option_size = sizeof(segment_size);
    ASSERT_EQ(::getsockopt(socket->native_handle(), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &option_size), 0);
    EXPECT_LE(segment_size, 8960);
  }
}

TEST(SocketTest, SendsSeveralKeepAliveProbesWithinTheTimeout) {
  asio::io_context context;
  TcpSocket socket(context, asio::ip::tcp::v4());
  configure_socket(socket, std::chrono::seconds(30));
  const auto get_option = [&socket](int option) {
    int value = 0;
    socklen_t option_size = sizeof(value);
    EXPECT_EQ(::getsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, &option_size), 0);
    return value;
  };
  EXPECT_LE(get_option(TCP_KEEPIDLE) + 4 * get_option(TCP_KEEPINTVL), get_option(TCP_USER_TIMEOUT) / 1000);
}

}  // namespace
}  // namespace exactsplit
