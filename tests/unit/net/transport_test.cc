#include <asio/co_spawn.hpp>
#include <filesystem>
#include <future>
#include <list>
#include <random>
#include <thread>

#include "common/hash.h"
#include "net/peer/byte_stream.h"
#include "net/peer/frame_queue.h"
#include "net/tls/tls_context.h"
#include "unit/error_matcher.h"
#include "unit/net/test_peer.h"

namespace exactsplit {
namespace {

using namespace std::chrono_literals;

Bytes encode_frame(const Frame& frame) { return encode_frame_prefix(frame) + frame.header + frame.payload; }

void wait_until_disconnected(const Transport& transport) {
  while (transport.get_statistics().open_connection_count > 0) std::this_thread::sleep_for(1ms);
}

// Sends a frame, and returns `is_terminated` of the resulting failure.
bool send_undeliverable_frame(TestPeer& sender, const WorkerIdentity& peer) {
  sender.transport.send_frame(peer, Channel::kControl, "header", "payload");
  const auto [failed_peer, is_terminated] = sender.failures.pop();
  EXPECT_EQ(failed_peer, peer);
  return is_terminated;
}

void expect_delivery(TestPeer& sender, TestPeer& receiver, Channel channel = Channel::kBulk) {
  sender.transport.send_frame(receiver.identity, channel, "header", "payload");
  EXPECT_EQ(receiver.frames.pop().first, sender.identity);
}

class TransportTest : public testing::TestWithParam<bool> {
 protected:
  TransportOptions options_{.requires_tls = GetParam()};
  TestPeer sender_{1, options_};
  TestPeer receiver_{2, options_};
};

TEST_P(TransportTest, DeliversFramesOfAllSizesInOrder) {
  std::mt19937 generator(1);
  const Bytes content = generate_random_bytes(4 << 20);
  const auto draw_bytes = [&] { return content.substr(generator() % 64, generator() % (1U << (generator() % 23))); };
  std::vector<Frame> frames(200);
  uint64_t wire_size = 0;
  for (Frame& frame : frames) {
    frame = {draw_bytes(), draw_bytes()};
    wire_size += frame.get_wire_size();
    sender_.transport.send_frame(receiver_.identity, Channel::kBulk, frame.header, frame.payload);
  }
  for (const Frame& expected : frames) {
    const Frame frame = receiver_.frames.pop().second;
    ASSERT_TRUE(frame.header == expected.header && frame.payload == expected.payload);
  }
  EXPECT_EQ(sender_.transport.get_statistics().sent_bytes, wire_size);
  EXPECT_EQ(sender_.transport.get_statistics().peak_connection_count, 1);
  EXPECT_EQ(receiver_.transport.get_statistics().received_bytes, wire_size);
  EXPECT_EQ(receiver_.transport.get_statistics().received_frame_count, frames.size());
}

TEST_P(TransportTest, DeliversAFlushedFrameAlthoughItsSenderStops) {
  sender_.transport.send_frame(receiver_.identity, Channel::kControl, "last", "");
  sender_.transport.flush_frames(std::chrono::minutes(1));
  sender_.transport.stop();
  EXPECT_EQ(receiver_.frames.pop().second.header, "last");
}

TEST_P(TransportTest, DeliversFrameToItself) { expect_delivery(sender_, sender_); }

TEST_P(TransportTest, DeliversOtherChannelsWhileBulkCallbackBlocks) {
  std::promise<void> control_arrival;
  BlockingQueue<Bytes> headers;
  Transport transport(kAnyLoopbackPort, get_test_credentials());
  const WorkerIdentity identity{3, "", format_loopback_address(transport.get_port())};
  transport.start(identity, {.handle_frame = [&](const WorkerIdentity&, const Bytes& header, const Bytes&) {
                    headers.push(header);
                    if (header == "bulk") control_arrival.get_future().wait();
                    if (header == "control") control_arrival.set_value();
                  }});
  sender_.transport.send_frame(identity, Channel::kBulk, "bulk", "");
  EXPECT_EQ(headers.pop(), "bulk");
  sender_.transport.send_frame(identity, Channel::kSmallJobs, "small", "");
  EXPECT_EQ(headers.pop(), "small");
  sender_.transport.send_frame(identity, Channel::kControl, "control", "");
  EXPECT_EQ(headers.pop(), "control");
}

TEST_P(TransportTest, ReportsResetThenTerminationWhenPeerStops) {
  expect_delivery(sender_, receiver_);
  receiver_.transport.stop();
  EXPECT_EQ(sender_.failures.pop(), std::pair(receiver_.identity, false));
  EXPECT_TRUE(send_undeliverable_frame(sender_, receiver_.identity));
}

TEST_P(TransportTest, ReportsTerminationWhenAnotherIncarnationAnswers) {
  WorkerIdentity old_identity = receiver_.identity;
  old_identity.incarnation = 9;
  EXPECT_TRUE(send_undeliverable_frame(sender_, old_identity));
  EXPECT_TRUE(receiver_.frames.empty());
  expect_delivery(sender_, receiver_);
}

TEST_P(TransportTest, ReconnectsAfterReceiverClosesConnection) {
  BlockingQueue<Bytes> payloads;
  Transport transport("localhost:0", get_test_credentials());
  const WorkerIdentity identity{3, "", format_address({"localhost", transport.get_port()})};
  transport.start(identity, {.handle_frame = [&](const WorkerIdentity&, const Bytes& header, const Bytes& payload) {
                    if (!header.empty()) throw_internal("cannot decode header");
                    payloads.push(payload);
                  }});
  EXPECT_FALSE(send_undeliverable_frame(sender_, identity));
  sender_.transport.send_frame(identity, Channel::kControl, "", "second");
  EXPECT_EQ(payloads.pop(), "second");
}

TEST_P(TransportTest, ReportsTimeoutWhenPeerDoesNotAnswer) {
  const Transport unstarted_transport(kAnyLoopbackPort, get_test_credentials());
  options_.connect_timeout = 50ms;
  TestPeer sender(3, options_);
  EXPECT_FALSE(send_undeliverable_frame(sender, {4, "", format_loopback_address(unstarted_transport.get_port())}));
  wait_until_disconnected(sender.transport);
}

TEST_P(TransportTest, KeepsFramesWhenConnectionClosesDuringHandshake) {
  asio::io_context context;
  TcpAcceptor acceptor = open_acceptor(context, kAnyLoopbackPort);
  const WorkerIdentity identity{3, "", format_loopback_address(acceptor.local_endpoint().port())};
  sender_.transport.send_frame(identity, Channel::kBulk, "", "payload");
  TcpSocket first_socket = acceptor.accept();
  acceptor.close();
  TestPeer receiver(3, options_, get_test_credentials(), identity.peer_address);
  first_socket.close();
  EXPECT_EQ(receiver.frames.pop().second.payload, "payload");
  EXPECT_TRUE(sender_.failures.empty());
}

TEST_P(TransportTest, ClosesIdleConnectionWithoutCallback) {
  options_.idle_timeout = 10ms;
  TestPeer sender(3, options_);
  for (int repetition = 0; repetition < 2; ++repetition) {
    expect_delivery(sender, receiver_);
    wait_until_disconnected(sender.transport);
    wait_until_disconnected(receiver_.transport);
  }
  EXPECT_TRUE(sender.failures.empty() && receiver_.failures.empty());
}

TEST_P(TransportTest, RefusesWrongToken) {
  TestPeer sender(3, options_, create_credentials_with_wrong_token());
  EXPECT_FALSE(send_undeliverable_frame(sender, receiver_.identity));
  EXPECT_TRUE(receiver_.frames.empty());
}

TEST_P(TransportTest, RefusesTokenFileOfUser) {
  TestPeer sender(3, options_, generate_token_file(get_test_credentials()));
  EXPECT_FALSE(send_undeliverable_frame(sender, receiver_.identity));
  EXPECT_TRUE(receiver_.frames.empty());
}

TEST_P(TransportTest, ContactsManyPeersAtOnce) {
  std::list<TestPeer> peers;
  for (Incarnation incarnation = 10; incarnation < 110; ++incarnation) peers.emplace_back(incarnation, options_);
  for (TestPeer& peer : peers)
    sender_.transport.send_frame(peer.identity, Channel::kControl, peer.identity.peer_address, "");
  for (TestPeer& peer : peers) EXPECT_EQ(peer.frames.pop().second.header, peer.identity.peer_address);
  EXPECT_EQ(sender_.transport.get_statistics().open_connection_count, peers.size());
}

TEST_P(TransportTest, ReleasesConnectionsWhenStoppedDuringTransfer) {
  for (int index = 0; index < 20; ++index) {
    TestPeer peer(10 + index, options_);
    peer.transport.send_frame(receiver_.identity, Channel::kBulk, "", Bytes(1 << 20, 'x'));
    sender_.transport.send_frame(peer.identity, Channel::kBulk, "", Bytes(1 << 20, 'x'));
    std::this_thread::sleep_for(index * 200us);
    peer.transport.stop();
    peer.transport.send_frame(receiver_.identity, Channel::kBulk, "", "");
    EXPECT_EQ(peer.transport.get_statistics().open_connection_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Tls, TransportTest, testing::Bool());

TEST(TransportInputTest, RefusesPlaintextAndUntrustedCertificateWhenTlsIsRequired) {
  TestPeer receiver(1, {.requires_tls = true});
  TestPeer plaintext_sender(2);
  TestPeer untrusted_peer(3, {.requires_tls = true}, create_credentials_with_untrusted_certificate());
  EXPECT_FALSE(send_undeliverable_frame(plaintext_sender, receiver.identity));
  EXPECT_FALSE(send_undeliverable_frame(untrusted_peer, receiver.identity));
  EXPECT_FALSE(send_undeliverable_frame(receiver, untrusted_peer.identity));
  EXPECT_TRUE(receiver.frames.empty() && untrusted_peer.frames.empty());
}

TEST(TransportInputTest, ClosesConnectionWhenAnyByteIsCorrupt) {
  TestPeer receiver(1);
  const Bytes hello = encode_frame(encode_hello({{2, "", ""}, 1, Channel::kBulk}, get_test_credentials().token, ""));
  const Bytes frame = encode_frame({"header", "payload"});
  for (size_t index = 0; index < frame.size(); ++index) {
    Bytes corrupt_frame = frame;
    corrupt_frame[index] ^= 0x10;
    RawClient client(receiver.transport.get_port());
    client.write_bytes(fmt::format("{}{}{}{}", hello, frame, corrupt_frame, frame));
    client.read_until_closed();
    EXPECT_EQ(receiver.frames.pop().second.payload, "payload");
    EXPECT_TRUE(receiver.frames.empty()) << index;
  }
}

TEST(TransportInputTest, ClosesConnectionWhenTlsRecordStaysIncomplete) {
  const TestPeer receiver(1, {.record_timeout = 50ms});
  TlsContext tls_context(get_test_credentials());
  asio::io_context context;
  ByteStream stream(TcpSocket(context), 1h);
  stream.get_socket().connect({asio::ip::address_v4::loopback(), receiver.transport.get_port()});
  const auto run_coroutine = [&](asio::awaitable<void> coroutine) {
    asio::co_spawn(context, std::move(coroutine), [](const std::exception_ptr& exception) {
      if (exception) std::rethrow_exception(exception);
    });
    context.restart();
    context.run_for(30s);
  };
  run_coroutine(stream.start_tls(tls_context.create_session(TlsRole::kClient)));
  const Bytes hello = encode_frame(encode_hello({{2, "", ""}, 1, Channel::kBulk}, get_test_credentials().token, ""));
  const asio::const_buffer buffer = asio::buffer(hello);
  run_coroutine(stream.write_buffers({&buffer, 1}));
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(receiver.transport.get_statistics().open_connection_count, 1);

  // An application data record whose header announces 0x2020 bytes.
  asio::write(stream.get_socket(), asio::buffer(Bytes("\x17\x03\x03\x20\x20") + Bytes(0x20, 'x')));
  Bytes reply(1 << 16, '\0');
  EXPECT_THROW(run_coroutine(stream.read_bytes(reply)), std::system_error);
}

TEST(TransportInputTest, FirstConnectionOfAChannelNeedsOnlyItsOwnDescriptor) {
  TestPeer sender(1);
  TestPeer receiver(2, {.connect_timeout = 1h});
  const Bytes hello = encode_frame(encode_hello({{3, "", ""}, 2, Channel::kBulk}, get_test_credentials().token, ""));
  RawClient client(receiver.transport.get_port());
  while (receiver.transport.get_statistics().open_connection_count == 0) std::this_thread::sleep_for(1ms);
  const auto count_descriptors = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  const auto descriptor_count = count_descriptors();
  client.write_bytes(hello + encode_frame({"header", "payload"}));
  receiver.frames.pop();
  expect_delivery(sender, receiver, Channel::kSmallJobs);
  EXPECT_EQ(count_descriptors(), descriptor_count + 2);
}

TEST(TransportInputTest, ClosesConnectionOnMalformedOrOversizedHello) {
  const TestPeer receiver(1, {.connect_timeout = 1h});
  for (const Bytes& bytes :
       {Bytes("GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n"), encode_frame_prefix({Bytes(4096, 'x'), ""})}) {
    RawClient client(receiver.transport.get_port());
    client.write_bytes(bytes);
    EXPECT_EQ(client.read_until_closed(), "");
  }
}

TEST(TransportInputTest, ClosesSilentConnectionAfterConnectTimeout) {
  const TestPeer receiver(1, {.connect_timeout = 20ms});
  EXPECT_EQ(RawClient(receiver.transport.get_port()).read_until_closed(), "");
}

TEST(FrameQueueTest, SharesBytesEquallyAndKeepsTheOrderOfEachFlow) {
  FrameQueue queue;
  for (const char* name : {"a", "b", "c"}) queue.push_frame(1, {name, Bytes(3000, 'x')});
  Bytes order = queue.pop_frame().header;
  for (const char* name : {"1", "2", "3", "4", "5"}) queue.push_frame(2, {name, Bytes(1000, 'x')});
  while (!queue.empty()) order += queue.pop_frame().header;
  EXPECT_EQ(order, "ab123c45");
}

TEST(FrameQueueTest, DoesNotStarveABacklogForAFlowOfSingleFrames) {
  FrameQueue queue;
  for (int index = 0; index < 100; ++index) queue.push_frame(1, {"1", ""});
  Bytes order;
  for (int index = 0; index < 100; ++index) {
    if (!order.ends_with('1')) queue.push_frame(2, {"2", ""});
    order += queue.pop_frame().header;
  }
  EXPECT_GE(std::ranges::count(order, '1'), 45);
}

TEST(HelloTest, RefusesRequestEchoedAsReply) {
  const Hello hello{{1, "a:1", "a:2"}, 2, Channel::kBulk};
  const Frame request = encode_hello(hello, "token", "");
  EXPECT_EQ(decode_hello(request, "token", ""), hello);
  EXPECT_THAT([&] { decode_hello(request, "token", request.payload); },
              throws_error(ErrorKind::kRefused, "authenticate"));
}

}  // namespace
}  // namespace exactsplit
