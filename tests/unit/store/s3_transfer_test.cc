#include <httplib.h>

#include <atomic>
#include <thread>

#include "unit/error_matcher.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

using namespace std::chrono_literals;

// Runs the client against a server that streams an object of kObjectBytes.
class S3TransferTest : public testing::Test {
 protected:
  static constexpr size_t kObjectBytes = 32 << 10;

  void start_server(const httplib::Server::Handler& handler, std::chrono::milliseconds timeout = 60s) {
    set_s3_test_variables();
    server_.Get(".*", handler).set_keep_alive_max_count(1);
    const int port = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    server_.wait_until_ready();
    client_.emplace(
        S3Options{.endpoint_url = fmt::format("http://127.0.0.1:{}", port), .timeout = timeout, .stall_timeout = 1s});
  }

  void TearDown() override { server_.stop(); }

  // Sends `chunk_bytes` every 100 ms.
  static void stream_object(httplib::Response& response, size_t chunk_bytes) {
    response.set_content_provider(kObjectBytes, "text/plain", [=](size_t, size_t size, httplib::DataSink& sink) {
      std::this_thread::sleep_for(100ms);
      return sink.write(Bytes(chunk_bytes, 'x').data(), std::min(chunk_bytes, size));
    });
  }

  std::atomic<int> request_count_ = 0;
  httplib::Server server_;
  std::jthread thread_;
  std::optional<S3Client> client_;
};

TEST_F(S3TransferTest, RepeatsVerySlowResponse) {
  start_server(
      [this](const auto&, auto& response) { stream_object(response, ++request_count_ == 1 ? 20 : kObjectBytes); });
  EXPECT_EQ(client_->get_object({"bucket", "key"}), Bytes(kObjectBytes, 'x'));
  EXPECT_GE(request_count_, 2);
}

TEST_F(S3TransferTest, CompletesOnSlowLink) {
  start_server([](const auto&, auto& response) { stream_object(response, 1024); });
  EXPECT_EQ(client_->get_object({"bucket", "key"}), Bytes(kObjectBytes, 'x'));
}

TEST_F(S3TransferTest, RejectsObjectThatOnlyTheConnectionDelimits) {
  const auto send_without_length = [](const auto&, httplib::Response& response) {
    response.set_content_provider("text/plain", [](size_t, httplib::DataSink& sink) {
      sink.write("x", 1);
      sink.done();
      return true;
    });
  };
  start_server(send_without_length, 0s);
  EXPECT_THAT([&] { return client_->get_object({"bucket", "key"}); },
              throws_error(ErrorKind::kUnavailable, "Content-Length"));
}

}  // namespace
}  // namespace exactsplit
