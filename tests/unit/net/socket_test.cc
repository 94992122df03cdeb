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

}  // namespace
}  // namespace exactsplit
