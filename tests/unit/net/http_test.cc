#include <future>
#include <latch>
#include <list>

#include "common/hash.h"
#include "net/http/http_client.h"
#include "net/http/http_server.h"
#include "unit/error_matcher.h"
#include "unit/net/test_peer.h"

namespace exactsplit {
namespace {

using testing::StartsWith;

constexpr int kLongPollCount = 100;

// Streams "3", "2" and "1". Then it ends, or fails if the request has a query.
HttpResponse stream_countdown(const HttpRequest& request) {
  return {.read_chunk = [count = 3, should_fail = !request.query.empty()]() mutable -> std::optional<Bytes> {
    if (count > 0) return std::to_string(count--);
    if (should_fail) throw_unavailable("cannot read chunk");
    return std::nullopt;
  }};
}

class HttpTest : public testing::TestWithParam<bool> {
 protected:
  HttpTest() {
    server_.add_route({"POST", "/echo/:name",
                       [](const HttpRequest& request) {
                         return HttpResponse{201,
                                             request.path_parameters.at("name") + request.query.at("q") + request.body};
                       },
                       1 << 20});
    server_.add_route({"GET", "/fail/:kind", [](const HttpRequest& request) -> HttpResponse {
                         throw Error(static_cast<ErrorKind>(std::stoi(request.path_parameters.at("kind"))),
                                     "a \"cause\"");
                       }});
    server_.add_route({"GET", "/poll", [this](const HttpRequest&) {
                         poll_latch_.arrive_and_wait();
                         return HttpResponse();
                       }});
    server_.add_route({"GET", "/stream", stream_countdown});
    server_.add_route({"GET", "/healthz", [](const HttpRequest&) { return HttpResponse(); }, 0, false});
    server_.start();
  }

  HttpClient create_client(const Credentials& credentials = get_test_credentials()) {
    return {format_loopback_address(server_.get_port()), credentials, {std::chrono::seconds(60), GetParam()}};
  }

  Bytes send_raw_request(const std::string& text) {
    RawClient client(server_.get_port());
    client.write_bytes(text + "\r\n\r\n");
    return client.read_until_closed();
  }

  std::latch poll_latch_{kLongPollCount};
  HttpServer server_{kAnyLoopbackPort, get_test_credentials()};
  HttpClient client_ = create_client();
};

TEST_P(HttpTest, PassesParametersAndBinaryBodyOnOneConnection) {
  for (const size_t size : {0, 10, 1 << 20}) {
    const Bytes body = generate_random_bytes(size);
    const HttpResponse response = client_.send_request({"POST", "/echo/job-1", {{"q", "a&b =%+"}}, body});
    EXPECT_EQ(response.status, 201);
    EXPECT_TRUE(response.body == "job-1a&b =%+" + body) << size;
  }
}

TEST_P(HttpTest, PreservesKindAndMessageOfHandlerError) {
  for (const ErrorKind kind :
       {ErrorKind::kInternal, ErrorKind::kRefused, ErrorKind::kUnavailable, ErrorKind::kMismatch}) {
    const HttpResponse response = client_.send_request({.path = fmt::format("/fail/{}", static_cast<int>(kind))});
    EXPECT_THAT([&] { check_response(response); }, throws_error(kind, "a \"cause\""));
  }
}

TEST_P(HttpTest, RequiresTokenExceptOnPublicRoute) {
  HttpClient client = create_client(create_credentials_with_wrong_token());
  EXPECT_EQ(client.send_request({.path = "/stream"}).status, 401);
  EXPECT_EQ(client.send_request({.path = "/unknown"}).status, 401);
  EXPECT_EQ(client.send_request({.path = "/healthz"}).status, 200);
}

TEST_P(HttpTest, RefusesUnknownRouteAndOversizedBody) {
  for (const char* path : {"/", "/fail", "/fail/", "/fail/1/2", "/echo/a"}) {
    EXPECT_EQ(client_.send_request({.path = path}).status, 404) << path;
  }
  EXPECT_EQ(client_.send_request({"POST", "/echo/a", {}, Bytes((1 << 20) + 1, 'x')}).status, 413);
}

TEST_P(HttpTest, RefusesRequestBeforeItsBodyArrives) {
  const std::string request = "POST /echo/a HTTP/1.1\r\nAuthorization: Bearer " + get_test_credentials().token;
  EXPECT_THAT(send_raw_request(request + "0\r\nContent-Length: 100"), StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(send_raw_request(request + "\r\nContent-Length: 99999999999"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(send_raw_request(request + "\r\nTransfer-Encoding: chunked"), StartsWith("HTTP/1.1 411"));
  EXPECT_THAT(send_raw_request("not HTTP"), StartsWith("HTTP/1.1 400"));
}

TEST_P(HttpTest, RefusesAmbiguousContentLengthAndOversizedHeader) {
  const std::string request = "POST /echo/a HTTP/1.1\r\nAuthorization: Bearer " + get_test_credentials().token;
  EXPECT_THAT(send_raw_request(request + "\r\nContent-Length: x"), StartsWith("HTTP/1.1 411"));
  EXPECT_THAT(send_raw_request(request + "\r\nContent-Length: 1\r\nContent-Length: 2"), StartsWith("HTTP/1.1 411"));
  std::string fields;
  while (fields.size() < 20'000) fields += "\r\nName: value";
  EXPECT_THAT(send_raw_request(request + fields), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_raw_request("GET /" + std::string(20'000, 'a') + " HTTP/1.1"), StartsWith("HTTP/1.1 400"));
}

TEST_P(HttpTest, ServesExpectationAndPipelinedRequests) {
  const Bytes responses =
      send_raw_request("POST /echo/a%20b?q=c HTTP/1.1\r\nauthorization: Bearer " + get_test_credentials().token +
                       "\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\ndeGET /healthz HTTP/1.0");
  EXPECT_THAT(responses, StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201"));
  EXPECT_THAT(responses, testing::HasSubstr("\r\n\r\na bcdeHTTP/1.1 200"));
}

TEST_P(HttpTest, StreamsResponseAndDetectsTruncation) {
  Bytes body;
  EXPECT_EQ(client_.download_response({.path = "/stream"}, [&](ByteView chunk) { body += chunk; }).body, "");
  EXPECT_EQ(body, "321");
  const HttpRequest failing_request{.path = "/stream", .query = {{"fail", "1"}}};
  EXPECT_THAT([&] { client_.send_request(failing_request); }, throws_error(ErrorKind::kUnavailable, "/stream"));
}

TEST_P(HttpTest, StreamsToHttp10ClientWithoutChunksAndClosesConnection) {
  const Bytes response = send_raw_request("GET /stream HTTP/1.0\r\nConnection: keep-alive\r\nAuthorization: Bearer " +
                                          get_test_credentials().token);
  EXPECT_THAT(response, testing::Not(testing::HasSubstr("Transfer-Encoding")));
  EXPECT_THAT(response, testing::EndsWith("Connection: close\r\n\r\n321"));
}

TEST_P(HttpTest, ServesAllLongPollsConcurrently) {
  std::vector<std::future<HttpResponse>> responses(kLongPollCount);
  for (auto& response : responses) {
    response = std::async(std::launch::async, [this] { return create_client().send_request({.path = "/poll"}); });
  }
  for (auto& response : responses) EXPECT_EQ(response.get().status, 200);
}

TEST_P(HttpTest, ReportsUnavailableAfterServerStops) {
  const HttpRequest request{.path = "/healthz"};
  EXPECT_EQ(client_.send_request(request).status, 200);
  server_.stop();
  EXPECT_THAT([&] { client_.send_request(request); }, throws_error(ErrorKind::kUnavailable, "127.0.0.1"));
}

INSTANTIATE_TEST_SUITE_P(Tls, HttpTest, testing::Bool());

TEST(HttpServerTest, ServesOnlyRoutesWithoutTokenToUntrustedPlaintext) {
  HttpServer server(kAnyLoopbackPort, get_test_credentials(), {.requires_tls = true});
  const auto handler = [](const HttpRequest& request) {
    EXPECT_EQ(std::pair(request.path, request.is_trusted), std::pair(std::string("/healthz"), false));
    return HttpResponse();
  };
  server.add_route({"GET", "/healthz", handler, 0, /*requires_token=*/false});
  server.add_route({"GET", "/jobs", handler});
  server.start();
  const auto send_requests = [&](const Bytes& requests) {
    RawClient client(server.get_port());
    client.write_bytes(requests);
    return client.read_until_closed();
  };
  const Bytes token_request =
      "GET /jobs HTTP/1.1\r\nAuthorization: Bearer " + get_test_credentials().token + "\r\n\r\n";
  const Bytes response = send_requests("GET /healthz HTTP/1.1\r\n\r\n" + token_request);
  EXPECT_TRUE(response.starts_with("HTTP/1.1 200") && response.rfind("HTTP/") == 0) << response;
  for (const Bytes& request : {token_request, Bytes("POST /healthz HTTP/1.1\r\n\r\n"), Bytes("text\r\n\r\n")}) {
    EXPECT_EQ(send_requests(request), "") << request;
  }
}

TEST(HttpServerTest, RefusesPlaintextAndUntrustedCertificatesWhenTlsIsRequired) {
  HttpServer server(kAnyLoopbackPort, get_test_credentials(), {.requires_tls = true});
  server.start();
  const auto get_status = [&](const Credentials& credentials, bool requires_tls) {
    HttpClient client(format_loopback_address(server.get_port()), credentials, {.requires_tls = requires_tls});
    return client.send_request({.path = "/"}).status;
  };
  Credentials other_authority = get_test_credentials();
  other_authority.ca_certificate_pem = generate_credentials().ca_certificate_pem;
  EXPECT_EQ(get_status(get_test_credentials(), true), 404);
  EXPECT_THROW(get_status(get_test_credentials(), false), Error);
  EXPECT_THROW(get_status(create_credentials_with_untrusted_certificate(), true), Error);
  EXPECT_THROW(get_status(other_authority, true), Error);
}

TEST(HttpServerTest, ClosesOldestStalledConnectionForNewOne) {
  HttpServer server(kAnyLoopbackPort, get_test_credentials());
  server.start({.max_connection_count = 8});
  std::list<RawClient> stalled_clients;
  for (int index = 0; index < 20; ++index) {
    stalled_clients.emplace_back(server.get_port()).write_bytes(index % 2 == 0 ? "GET /" : "\x16\x03");
  }
  HttpClient client(format_loopback_address(server.get_port()), get_test_credentials());
  EXPECT_EQ(client.send_request({.path = "/"}, std::chrono::seconds(9)).status, 404);
  EXPECT_EQ(stalled_clients.front().read_until_closed(), "");
}

TEST(HttpServerTest, ServesPublicRouteWhileLongPollsAreAtLimit) {
  std::latch started(3);
  std::latch released(1);
  HttpServer server(kAnyLoopbackPort, get_test_credentials());
  server.add_route({"GET", "/poll", [&](const HttpRequest&) {
                      started.count_down();
                      released.wait();
                      return HttpResponse();
                    }});
  server.add_route({"GET", "/healthz", [](const HttpRequest&) { return HttpResponse(); }, 0, false});
  server.start({.max_connection_count = 4});
  const auto get_status = [&](const char* path) {
    return HttpClient(format_loopback_address(server.get_port()), get_test_credentials())
        .send_request({.path = path})
        .status;
  };
  std::vector<std::future<int>> statuses(3);
  for (auto& status : statuses) status = std::async(std::launch::async, get_status, "/poll");
  started.wait();
  EXPECT_EQ(get_status("/poll"), 503);
  EXPECT_EQ(get_status("/healthz"), 200);
  released.count_down();
  for (auto& status : statuses) EXPECT_EQ(status.get(), 200);
}

TEST(HttpServerTest, RefusesPortInUse) {
  const HttpServer server(kAnyLoopbackPort, get_test_credentials());
  EXPECT_THAT([&] { return HttpServer(format_loopback_address(server.get_port()), get_test_credentials()).get_port(); },
              throws_error(ErrorKind::kUnavailable, "cannot listen"));
}

TEST(HttpClientTest, ReportsUnavailableWhenServerIsSilent) {
  const HttpServer unstarted_server(kAnyLoopbackPort, get_test_credentials());
  HttpClient client(format_loopback_address(unstarted_server.get_port()), get_test_credentials());
  EXPECT_THAT([&] { client.send_request({.path = "/"}, std::chrono::milliseconds(20)); },
              throws_error(ErrorKind::kUnavailable, "GET /"));
}

}  // namespace
}  // namespace exactsplit
