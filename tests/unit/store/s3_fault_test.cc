#include <httplib.h>

#include <deque>

#include "store/object_format.h"
#include "store/s3_store.h"
#include "unit/error_matcher.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr const char* kFirstPage =
    "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>page2</NextContinuationToken>"
    "<Contents><Key>root/a</Key></Contents></ListBucketResult>";
constexpr const char* kLastPage =
    "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>root/b</Key></Contents></ListBucketResult>";

struct ScriptedResponse {
  int status = 503;
  Bytes body;
  bool has_writer_id = false;  // Whether to return the writer id of the latest put.
  httplib::Headers headers;
};

// Runs the client against a server that returns scripted responses, and then 503.
class S3FaultTest : public testing::Test {
 protected:
  void start_server(std::deque<ScriptedResponse> script, std::chrono::milliseconds timeout = std::chrono::seconds(30)) {
    set_s3_test_variables();
    script_ = std::move(script);
    const auto handler = [this](const httplib::Request& request, httplib::Response& response) {
      handle_request(request, response);
    };
    server_.Get(".*", handler).Put(".*", handler).Delete(".*", handler).set_keep_alive_max_count(1);
    const int port = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    server_.wait_until_ready();
    client_.emplace(S3Options{fmt::format("http://127.0.0.1:{}", port), timeout});
    store_ = open_s3_store(*client_, {"bucket", "root"});
  }

  void TearDown() override { server_.stop(); }

  void handle_request(const httplib::Request& request, httplib::Response& response) {
    constexpr const char* kWriterHeader = "x-amz-meta-exactsplit-writer";
    const std::lock_guard lock(mutex_);
    requests_.push_back(request.method + " " + request.target);
    const_cast<httplib::Request&>(request).ranges.clear();  // The library would apply them to the scripted body.
    if (request.has_header(kWriterHeader)) writer_id_ = request.get_header_value(kWriterHeader);
    if (script_.empty()) script_.emplace_back();
    response.status = script_.front().status;
    response.body = script_.front().body;
    response.headers = script_.front().headers;
    authorization_ = request.get_header_value("Authorization");
    if (script_.front().has_writer_id) response.set_header(kWriterHeader, writer_id_);
    script_.pop_front();
  }

  std::vector<std::string> take_requests() {
    const std::lock_guard lock(mutex_);
    return std::exchange(requests_, {});
  }

  std::string get_last_authorization() {
    const std::lock_guard lock(mutex_);
    return authorization_;
  }

  std::mutex mutex_;
  std::string authorization_;
  std::deque<ScriptedResponse> script_;
  std::vector<std::string> requests_;
  std::string writer_id_;
  httplib::Server server_;
  std::jthread thread_;
  std::optional<S3Client> client_;
  std::unique_ptr<Store> store_;
};

TEST_F(S3FaultTest, RetriesConflictAndServerError) {
  start_server({{409}, {500}, {200}});
  EXPECT_TRUE(client_->put_object_if_absent({"bucket", "key"}, "value"));
  EXPECT_EQ(take_requests().size(), 3);
}

TEST_F(S3FaultTest, IdentifiesWinnerAfterAmbiguousAttempt) {
  start_server({{504}, {412}, {.status = 200, .has_writer_id = true}, {504}, {412}, {200}});
  EXPECT_TRUE(client_->put_object_if_absent({"bucket", "key"}, "value"));
  EXPECT_FALSE(client_->put_object_if_absent({"bucket", "key"}, "value"));
}

TEST_F(S3FaultTest, IdentifiesWinnerWhenHttpLibraryRepeatedRequest) {
  start_server({{412}, {.status = 200, .has_writer_id = true}});
  EXPECT_TRUE(client_->put_object_if_absent({"bucket", "key"}, "value"));
}

TEST_F(S3FaultTest, RunsBarrierForWinnerLoserAndReader) {
  start_server({{404}, {200}, {200}, {404}, {412}, {200}, {200}, {200, encode_object("value")}, {200}});
  const auto barrier = StartsWith("PUT /bucket/root/.barriers/");
  const std::string lookup = "HEAD /bucket/root/key";
  EXPECT_TRUE(store_->put_if_absent("key", "value"));
  EXPECT_THAT(take_requests(), ElementsAre(lookup, "PUT /bucket/root/key", barrier));
  EXPECT_FALSE(store_->put_if_absent("key", "value"));
  EXPECT_THAT(take_requests(), ElementsAre(lookup, "PUT /bucket/root/key", lookup, barrier));
  EXPECT_EQ(store_->get("key"), "value");
  EXPECT_THAT(take_requests(), ElementsAre("GET /bucket/root/key", barrier));
}

TEST_F(S3FaultTest, WithholdsObjectWhenBarrierFails) {
  start_server({{200, encode_object("value")}}, std::chrono::seconds(1));
  EXPECT_THAT([&] { return store_->get("key"); }, throws_error(ErrorKind::kUnavailable, "s3://bucket/root/"));
}

TEST_F(S3FaultTest, AcceptsServerWhenResponseToFirstProbeIsLost) {
  start_server({{504}, {412}, {200}, {412}, {200}, {204}});  // The object's metadata does not name its writer.
  store_->check_put_if_absent();
  EXPECT_EQ(take_requests().size(), 6);
}

TEST_F(S3FaultTest, RefusesServerThatIgnoresIfNoneMatch) {
  start_server({{200}, {200}, {204}});
  EXPECT_THAT([&] { store_->check_put_if_absent(); }, throws_error(ErrorKind::kRefused, "If-None-Match"));
}

TEST_F(S3FaultTest, ReportsRepeatedDenialAsUnavailable) {
  start_server({{400, "<Error><Code>ExpiredToken</Code></Error>"}, {401}, {403}});
  EXPECT_THAT([&] { return store_->get("key"); }, throws_error(ErrorKind::kUnavailable, "AWS_ACCESS_KEY_ID"));
  EXPECT_EQ(take_requests().size(), 3);
}

TEST_F(S3FaultTest, RefusesStatus400OnlyForInvalidLocation) {
  const ScriptedResponse unknown_error{400, "<Error><Code>VendorSpecific</Code></Error>"};
  start_server({{400, "<Error><Code>InvalidBucketName</Code></Error>"}, unknown_error, unknown_error, unknown_error});
  const auto read_object = [&] { return client_->get_object({"bucket", "key"}); };
  EXPECT_THAT(read_object, throws_error(ErrorKind::kRefused, "HTTP status 400"));
  EXPECT_THAT(read_object, throws_error(ErrorKind::kUnavailable, "HTTP status 400"));
}

TEST_F(S3FaultTest, RemembersTheRegionOfEachBucket) {
  start_server(
      {{.status = 301, .headers = {{"x-amz-bucket-region", "eu-north-1"}}},
       {200},
       {400, "<Error><Code>AuthorizationHeaderMalformed</Code><Message>expecting 'sa-east-1'</Message></Error>"},
       {200},
       {200}});
  EXPECT_TRUE(client_->head_object({"first", "key"}));
  client_->put_object({"second", "key"}, "value");
  EXPECT_THAT(get_last_authorization(), testing::HasSubstr("/sa-east-1/s3/"));
  EXPECT_TRUE(client_->head_object({"first", "key"}));
  EXPECT_THAT(get_last_authorization(), testing::HasSubstr("/eu-north-1/s3/"));
}

TEST_F(S3FaultTest, SignsWithTheServersTimeWhenTheClockIsSkewed) {
  start_server({{.status = 403,
                 .body = "<Error><Code>RequestTimeTooSkewed</Code></Error>",
                 .headers = {{"Date", "Sat, 03 Feb 2001 12:00:00 GMT"}}},
                {200},
                {.status = 403, .headers = {{"Date", "Sun, 04 Feb 2001 12:00:00 GMT"}}},
                {200}});
  client_->put_object({"bucket", "key"}, "value");
  EXPECT_THAT(get_last_authorization(), testing::HasSubstr("/20010203/"));
  EXPECT_TRUE(client_->head_object({"bucket", "key"}));
  EXPECT_THAT(get_last_authorization(), testing::HasSubstr("/20010204/"));
}

TEST_F(S3FaultTest, ProbesIgnoreMissingPermissionButNotInvalidCredentials) {
  std::deque<ScriptedResponse> script(6, {403, "<Error><Code>AccessDenied</Code></Error>"});
  script.resize(9, {403, "<Error><Code>InvalidAccessKeyId</Code></Error>"});
  start_server(script);
  EXPECT_FALSE(client_->probe_object({"bucket", "data"}));
  EXPECT_TRUE(client_->probe_prefix({"bucket", "_delta_log/"}).empty());
  EXPECT_THAT([&] { return client_->probe_prefix({"bucket", "_delta_log/"}); },
              throws_error(ErrorKind::kUnavailable, "403"));
}

TEST_F(S3FaultTest, FollowsContinuationToken) {
  start_server({{200, kFirstPage}, {200, kLastPage}});
  EXPECT_EQ(store_->list("").size(), 2);
  EXPECT_THAT(take_requests().back(), testing::HasSubstr("continuation-token=page2"));
}

TEST_F(S3FaultTest, RetriesInvalidOrRepeatedListingPage) {
  start_server({{200, kFirstPage},
                {200, ""},
                {200, "<html><body>Unavailable</body></html>"},
                {200, "<ListBucketResult><Name>bucket</Name></ListBucketResult>"},
                {200, Bytes(kLastPage).substr(0, 60)},
                {200, kFirstPage},
                {200, kLastPage}});
  EXPECT_EQ(store_->list("").size(), 2);
  EXPECT_EQ(take_requests().size(), 7);
}

TEST_F(S3FaultTest, RefusesTruncatedListingWithoutToken) {
  start_server({{200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}});
  EXPECT_THAT([&] { return store_->list(""); }, throws_error(ErrorKind::kRefused, "NextContinuationToken"));
}

TEST_F(S3FaultTest, RequestsKeyAsSpelledOrRefusesIt) {
  start_server({{200}});
  EXPECT_TRUE(client_->head_object({"bucket", "a//b"}));
  for (const char* key : {"/a", "a/../b", "./a"}) {
    EXPECT_THAT([&] { return client_->head_object({"bucket", key}); }, throws_error(ErrorKind::kRefused, key));
  }
  EXPECT_THAT(take_requests(), ElementsAre("HEAD /bucket/a//b"));
}

TEST_F(S3FaultTest, RefusesArchivedObjectWithoutRetry) {
  start_server({{403, "<Error><Code>InvalidObjectState</Code></Error>"}});
  EXPECT_THAT([&] { return store_->get("key"); }, throws_error(ErrorKind::kRefused, "archived"));
}

TEST_F(S3FaultTest, RetriesThrottlingWithStatus400MoreOftenThanDenial) {
  std::deque<ScriptedResponse> script(4, {400, "<Error><Code>ThrottlingException</Code></Error>"});
  script.push_back({200, "value"});
  start_server(script);
  EXPECT_EQ(client_->get_object({"bucket", "key"}), "value");
}

TEST_F(S3FaultTest, AcceptsOnlyTheRequestedRange) {
  const auto create_response = [](const char* range) {
    return ScriptedResponse{.status = 206, .body = "cd", .headers = {{"ETag", "1"}, {"Content-Range", range}}};
  };
  start_server({create_response("bytes 2-3/9"), create_response("bytes 4-5/9"), create_response("")});
  Bytes bytes(2, '\0');
  const auto read_range = [&] { return client_->read_range({"bucket", "key"}, "1", 2, bytes); };
  EXPECT_TRUE(read_range());
  EXPECT_EQ(bytes, "cd");
  EXPECT_THAT(read_range, throws_error(ErrorKind::kRefused, "bytes 4-5/9"));
  EXPECT_THAT(read_range, throws_error(ErrorKind::kRefused, "Content-Range"));
}

}  // namespace
}  // namespace exactsplit
