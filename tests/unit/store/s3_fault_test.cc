#include <httplib.h>

#include <deque>
#include <regex>

#include "store/object_format.h"
#include "store/s3_store.h"
#include "unit/error_matcher.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// Returns a page of a listing, which is truncated unless `next_token` is empty.
Bytes create_page(const std::vector<std::string>& keys, const std::string& next_token = "") {
  Bytes page = fmt::format("<ListBucketResult><IsTruncated>{}</IsTruncated>", !next_token.empty());
  if (!next_token.empty()) page += fmt::format("<NextContinuationToken>{}</NextContinuationToken>", next_token);
  for (const std::string& key : keys) {
    page += fmt::format(
        "<Contents><Key>{}</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>", key);
  }
  return page + "</ListBucketResult>";
}

const Bytes kFirstPage = create_page({"root/a"}, "page2");
const Bytes kLastPage = create_page({"root/b"});

struct ScriptedResponse {
  int status = 503;
  Bytes body;
  bool has_writer_id = false;  // Whether to return the writer id of the latest put.
  httplib::Headers headers;
};

const ScriptedResponse kAccessDenied{403, "<Error><Code>AccessDenied</Code></Error>"};
const ScriptedResponse kAbsentHead{.status = 404, .headers = {{"x-amz-request-id", "1"}}};
const ScriptedResponse kNoSuchKey{404, "<Error><Code>NoSuchKey</Code></Error>"};
const ScriptedResponse kGatewayNotFound{404, "404 page not found\n"};

// Runs the client against a server that returns scripted responses, and then 503.
class S3FaultTest : public testing::Test {
 protected:
  void start_server(std::deque<ScriptedResponse> script, std::chrono::milliseconds timeout = std::chrono::seconds(30),
                    bool is_paced = true) {
    set_s3_test_variables();
    script_ = std::move(script);
    const auto handler = [this](const httplib::Request& request, httplib::Response& response) {
      handle_request(request, response);
    };
    server_.Get(".*", handler).Put(".*", handler).Delete(".*", handler).set_keep_alive_max_count(1);
    const int port = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    server_.wait_until_ready();
    client_.emplace(S3Options{fmt::format("http://127.0.0.1:{}", port), timeout, is_paced});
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

// An exponential backoff would need at least 12 s.
TEST_F(S3FaultTest, RetriesThrottledStoreRequestWithShortBackoff) {
  std::deque<ScriptedResponse> script(30);
  script.push_back({200, "value"});
  start_server(std::move(script), std::chrono::seconds(11), /*is_paced=*/false);
  EXPECT_EQ(client_->get_object({"bucket", "key"}), "value");
}

// The first 60 retries empty the retry budget. The next request has at most 12 attempts, instead of over 30.
TEST_F(S3FaultTest, LengthensBackoffWhileNoStoreRequestSucceeds) {
  start_server({}, std::chrono::seconds(4), /*is_paced=*/false);
  for (size_t request_count = 0; request_count <= 60; request_count += take_requests().size())
    EXPECT_THROW(std::ignore = client_->get_object({"bucket", "key"}), Error);
  EXPECT_THROW(std::ignore = client_->get_object({"bucket", "key"}), Error);
  EXPECT_LE(take_requests().size(), 12);
  EXPECT_GT(store_->get_backoff_factor(), 1);
}

TEST_F(S3FaultTest, RetriesNotFoundWithoutErrorCode) {
  start_server({kGatewayNotFound,
                {404, "<html><body>Not Found</body></html>"},
                {404},
                {200, "value"},
                kGatewayNotFound,
                {204},
                kGatewayNotFound,
                {200}});
  EXPECT_EQ(client_->get_object({"bucket", "key"}), "value");
  client_->delete_object({"bucket", "key"});
  client_->put_object({"bucket", "key"}, "value");
  EXPECT_EQ(take_requests().size(), 8);
}

TEST_F(S3FaultTest, ConfirmsAbsenceIfHeadResponseLacksRequestId) {
  start_server({{404}, kGatewayNotFound, {404}, {200, "v"}, {200, "value"}, {404}, kNoSuchKey});
  EXPECT_TRUE(client_->head_object({"bucket", "key"}));
  EXPECT_FALSE(client_->head_object({"bucket", "key"}));
  EXPECT_EQ(take_requests().size(), 7);
}

TEST_F(S3FaultTest, ReportsAbsentRangeOnlyWithErrorCode) {
  start_server({kGatewayNotFound, kNoSuchKey, kGatewayNotFound, kNoSuchKey});
  for (const size_t size : {1, 1 << 20}) {
    Bytes destination(size, '<');
    EXPECT_FALSE(client_->read_range({"bucket", "key"}, "etag", 0, destination));
    EXPECT_EQ(take_requests().size(), 2);
  }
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
  start_server({kAbsentHead, {200}, {200}, kAbsentHead, {412}, {200}, {200}, {200, encode_object("value")}, {200}});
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

TEST_F(S3FaultTest, FollowsRedirectFromOrToS3Server) {
  start_server({{.status = 307, .headers = {{"Location", "/node/key"}, {"X-Amz-Request-Id", "1"}}},
                {200},
                {.status = 301, .headers = {{"Location", "/moved/key"}}},
                {.status = 200, .headers = {{"Content-Type", "text/csv"}, {"X-Amz-Request-Id", "2"}}}});
  EXPECT_TRUE(client_->head_object({"bucket", "key"}));
  EXPECT_TRUE(client_->head_object({"bucket", "key"}));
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
  std::deque<ScriptedResponse> script;
  for (int probe_index = 0; probe_index < 2; ++probe_index) {
    script.insert(script.end(), 3, kAccessDenied);
    for (int index = 0; index < 12; ++index) script.insert(script.end(), {{200, create_page({})}, kAccessDenied});
  }
  script.insert(script.end(), 3, kAccessDenied);
  script.insert(script.end(), 3, {403, "<Error><Code>InvalidAccessKeyId</Code></Error>"});
  start_server(script);
  const auto probe_prefix = [&] { return client_->probe_prefix({"bucket", "_delta_log/"}, "data/"); };
  EXPECT_FALSE(client_->probe_object({"bucket", "data"}));
  EXPECT_TRUE(probe_prefix().empty());
  EXPECT_TRUE(probe_prefix().empty());  // The denial needs no second confirmation.
  EXPECT_THAT(probe_prefix, throws_error(ErrorKind::kUnavailable, "403"));
}

TEST_F(S3FaultTest, ProbesDoNotTakeTransientDenialForAbsence) {
  std::deque<ScriptedResponse> script(8, kAccessDenied);
  script.insert(script.end(), 3, kAccessDenied);
  script.insert(script.end(), {{200, create_page({})}, {200, kLastPage}});
  start_server(script);
  const auto probe_prefix = [&] { return client_->probe_prefix({"bucket", "root/"}, "data/"); };
  EXPECT_THAT([&] { return client_->probe_object({"bucket", "data"}); }, throws_error(ErrorKind::kUnavailable, "403"));
  EXPECT_THAT(probe_prefix, throws_error(ErrorKind::kUnavailable, "403"));
  EXPECT_EQ(probe_prefix().size(), 1);
}

TEST_F(S3FaultTest, ProbesFollowTruncatedPages) {
  const ScriptedResponse empty_page{200, create_page({}, "page1")};
  start_server({empty_page, {200, kFirstPage}, empty_page, {200, kFirstPage}, {200, kLastPage}});
  EXPECT_EQ(client_->probe_prefix({"bucket", "root/"}, "data/").size(), 1);
  EXPECT_EQ(client_->probe_prefix({"bucket", "root/"}, "data/", ProbeExtent::kAllChildren).size(), 2);
}

TEST_F(S3FaultTest, RetriesListingWithIncompleteOrForeignEntry) {
  const auto erase_element = [](const std::string& name) {
    return std::regex_replace(kLastPage, std::regex(fmt::format("<{0}>.*</{0}>", name)), "");
  };
  start_server({{200, erase_element("Key")},
                {200, erase_element("Size")},
                {200, erase_element("LastModified")},
                {200, create_page({"a"})},
                {200, kLastPage}});
  EXPECT_EQ(store_->list("").size(), 1);
  EXPECT_EQ(take_requests().size(), 5);
}

TEST_F(S3FaultTest, StoreSkipsDirectoryPlaceholders) {
  start_server({{200, create_page({"root/", "root/jobs/", "root/jobs/1/plans/", "root/jobs/1/plans/1",
                                   "root/jobs/.DS_Store", "root/manifests/", "root/manifests_$folder$"})}});
  EXPECT_THAT(store_->list(""), ElementsAre(testing::Field(&StoreEntry::key, "jobs/1/plans/1")));
}

TEST_F(S3FaultTest, RetriesRangeWithoutETagOrWithShortBody) {
  const httplib::Headers headers = {{"ETag", "1"}, {"Content-Range", "bytes 2-3/9"}};
  start_server({{.status = 206, .body = "xy", .headers = {{"Content-Range", "bytes 2-3/9"}}},
                {.status = 206, .body = "c", .headers = headers},
                {.status = 206, .body = "cd", .headers = headers}});
  Bytes bytes(2, '\0');
  EXPECT_TRUE(client_->read_range({"bucket", "key"}, "1", 2, bytes));
  EXPECT_EQ(bytes, "cd");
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
                {200, kLastPage.substr(0, 60)},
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
