#include "store/store.h"

#include <future>

#include "store/object_format.h"
#include "store/object_reader.h"
#include "unit/error_matcher.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "s3") {
      start_minio_server();
      uri_ = fmt::format("s3://{}/{}", kTestBucket, directory_.get_path().filename().string());
    }
    store_ = open_store(uri_);
  }

  std::vector<std::string> list_keys(const std::string& prefix) {
    std::vector<std::string> keys;
    for (const StoreEntry& entry : store_->list(prefix)) keys.push_back(entry.key);
    return keys;
  }

  TemporaryDirectory directory_;
  std::string uri_ = "file://" + (directory_.get_path() / "new/store").string();
  std::unique_ptr<Store> store_;
};

TEST_P(StoreTest, KeepsFirstObjectWhenKeyIsPutTwice) {
  EXPECT_TRUE(store_->put_if_absent("jobs/1/outcome", "first"));
  EXPECT_FALSE(store_->put_if_absent("jobs/1/outcome", "second"));
  EXPECT_FALSE(store_->put_if_absent("jobs/1/outcome", "first"));
  EXPECT_EQ(open_store(uri_)->get("jobs/1/outcome"), "first");
}

TEST_P(StoreTest, ReportsAbsentKeyBeforeFirstPut) {
  EXPECT_EQ(store_->get("a/b"), std::nullopt);
  EXPECT_EQ(store_->get_without_barrier("a/b"), std::nullopt);
  EXPECT_FALSE(store_->contains("a/b"));
  EXPECT_THAT(list_keys("a/"), IsEmpty());
}

TEST_P(StoreTest, RoundTripsEmptyAndLargeObjects) {
  for (const size_t size : {0, 1, 5'000'000}) {
    const Bytes bytes = generate_random_bytes(size);
    ASSERT_TRUE(store_->put_if_absent(std::to_string(size), bytes));
    EXPECT_TRUE(store_->get(std::to_string(size)) == bytes) << size;
  }
}

TEST_P(StoreTest, ReadsObjectInChunks) {
  constexpr size_t kChunkSize = 20'000;
  EXPECT_FALSE(verify_object(*store_, "absent", kChunkSize));
  for (const size_t size : {0, 1, 19'999, 20'000, 100'001}) {
    const Bytes bytes = generate_random_bytes(size);
    const std::string key = std::to_string(size);
    store_->put_encoded_object(key, encode_object(bytes, 1 + size % 2), PutMode::kIfAbsent);
    const std::optional<VerifiedObject> object = verify_object(*store_, key, kChunkSize, ReadBarrier::kDurable);
    ASSERT_TRUE(object);
    ObjectReader reader(*store_, *object, kChunkSize);
    Bytes content = reader.read_line();
    EXPECT_EQ(content, bytes.substr(0, std::min(bytes.find('\n'), size) + 1));
    content += reader.read_bytes(reader.get_remaining_size() / 2);
    while (const auto chunk = reader.read_chunk()) content += *chunk;
    EXPECT_TRUE(content == bytes) << size;
  }
}

TEST_P(StoreTest, DetectsCorruptOrReplacedObjectInChunks) {
  constexpr size_t kChunkSize = 20'000;
  Bytes encoded_object = encode_object(Bytes(3 * kChunkSize, 'a'));
  store_->put_encoded_object("key", encoded_object, PutMode::kIfAbsent);
  const std::optional<VerifiedObject> object = verify_object(*store_, "key", kChunkSize);
  ASSERT_TRUE(object);
  encoded_object[kChunkSize / 2] = 'b';
  store_->put_encoded_object("key", encoded_object, PutMode::kReplace);
  EXPECT_THAT([&] { verify_object(*store_, "key", kChunkSize); }, throws_error(ErrorKind::kInternal, "checksum"));
  ObjectReader reader(*store_, *object, kChunkSize);
  reader.skip_bytes(2 * kChunkSize);
  EXPECT_THAT([&] { reader.read_chunk(); }, throws_error(ErrorKind::kUnavailable, "changed"));
}

TEST_P(StoreTest, ShowsOneWinnerToAllConcurrentWriters) {
  std::vector<std::future<std::pair<bool, Bytes>>> writers(12);
  for (size_t index = 0; index < writers.size(); ++index) {
    writers[index] = std::async(std::launch::async, [this, index] {
      const auto store = open_store(uri_);
      const bool is_winner = store->put_if_absent("a/b/key", std::to_string(index));
      return std::pair(is_winner, store->get("a/b/key").value());
    });
  }
  for (size_t index = 0; index < writers.size(); ++index) {
    const auto [is_winner, observed_bytes] = writers[index].get();
    EXPECT_EQ(observed_bytes, store_->get("a/b/key"));
    EXPECT_EQ(is_winner, observed_bytes == std::to_string(index));
  }
}

TEST_P(StoreTest, ListsKeysAtAnyDepthInOrder) {
  for (const char* key : {"jobs/b/x", "jobs/a/y/z", "jobs/a-1", "jobs2/c:@=,+"}) store_->put_if_absent(key, "");
  EXPECT_THAT(list_keys("jobs/"), ElementsAre("jobs/a-1", "jobs/a/y/z", "jobs/b/x"));
  EXPECT_THAT(list_keys("jobs/a"), ElementsAre("jobs/a-1", "jobs/a/y/z"));
  EXPECT_THAT(list_keys(""), ElementsAre("jobs/a-1", "jobs/a/y/z", "jobs/b/x", "jobs2/c:@=,+"));
  EXPECT_LT(std::chrono::abs(store_->list("")[0].modification_time - std::chrono::system_clock::now()),
            std::chrono::hours(1));
}

TEST_P(StoreTest, OverwritesAndRemovesLease) {
  store_->overwrite("leases/1", "old");
  store_->overwrite("leases/1", "new");
  EXPECT_EQ(store_->get_without_barrier("leases/1"), "new");
  store_->remove("leases/1");
  store_->remove("leases/1");
  EXPECT_FALSE(store_->contains("leases/1"));
}

TEST_P(StoreTest, LeavesNoObjectAfterPutIfAbsentCheck) {
  store_->check_put_if_absent();
  EXPECT_THAT(list_keys(""), IsEmpty());
}

TEST_P(StoreTest, RefusesInvalidKeys) {
  for (const std::string& key :
       std::vector<std::string>{"", "/a", "a/", "a//b", "../a", "a/.b", "a b", std::string(201, 'a')}) {
    EXPECT_THAT([&] { return store_->get(key); }, throws_error(ErrorKind::kRefused, "store key")) << key;
  }
  EXPECT_THAT([&] { return store_->list("../"); }, throws_error(ErrorKind::kRefused, "store key"));
}

INSTANTIATE_TEST_SUITE_P(Backends, StoreTest, testing::Values("directory", "s3"),
                         [](const auto& info) { return info.param; });

TEST(OpenStoreTest, RefusesUnknownSchemeAndEmptyLocation) {
  for (const char* uri : {"gs://bucket", "", "s3://", "s3:///key"}) {
    EXPECT_THAT([&] { open_store(uri); }, throws_error(ErrorKind::kRefused, "expected")) << uri;
  }
}

TEST(S3ClientTest, ReadsRangeOnlyWhileEtagMatches) {
  start_minio_server();
  S3Client& client = *get_test_s3_client();
  const S3Location location{kTestBucket, "input/year=2026/a b+ü.csv"};
  client.put_object(location, "0123456789");
  const S3ObjectInfo object = client.list_objects({kTestBucket, "input/"}).at(0);
  EXPECT_EQ(object.key, location.key);
  EXPECT_EQ(object.size, 10);
  EXPECT_EQ(client.head_object(location)->etag, object.etag);
  Bytes bytes(3, '\0');
  EXPECT_TRUE(client.read_range(location, object.etag, 7, bytes));
  EXPECT_EQ(bytes, "789");
  for (const char* replacement : {"abcdefghij", "a"}) {
    client.put_object(location, replacement);
    EXPECT_FALSE(client.read_range(location, object.etag, 7, bytes));
  }
  client.delete_object(location);
  EXPECT_FALSE(client.read_range(location, object.etag, 7, bytes));
}

TEST(S3ClientTest, RefusesMissingBucket) {
  start_minio_server();
  EXPECT_THAT([] { return get_test_s3_client()->get_object({"missing", "key"}); },
              throws_error(ErrorKind::kRefused, "bucket"));
}

}  // namespace
}  // namespace exactsplit
