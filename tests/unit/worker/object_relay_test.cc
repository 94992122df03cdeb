#include <deque>
#include <future>

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "model/manifest_encoding.h"
#include "unit/error_matcher.h"
#include "unit/worker/service_fixture.h"
#include "worker/relay/object_transfer.h"

namespace exactsplit {
namespace {

const std::string kKey = "inventories/object";

Bytes create_object() {
  ByteWriter writer;
  for (uint64_t index = 0; index < 200'000; ++index) writer.write_fixed(mix_bits(index));
  return writer.take_bytes();
}

class ObjectRelayTest : public testing::Test {
 protected:
  void SetUp() override { root_.store->put_if_absent(kKey, object_); }

  // Fetches the object from an upstream worker that runs `handler`.
  bool fetch_from_mock(const std::function<HttpResponse(const HttpRequest&)>& handler) {
    root_.server.add_route({"GET", "/internal/objects/" + kKey, handler});
    root_.server.start();
    RelayNode node(directory_.get_path(), std::chrono::milliseconds(200));
    return *node.relay.fetch_object(kKey, root_.identity) == object_;
  }

  const Bytes object_ = create_object();
  TemporaryDirectory directory_;
  RelayNode root_{directory_.get_path()};
};

TEST_F(ObjectRelayTest, PassesObjectDownChainWhoseStoresLackIt) {
  root_.start_serving();
  std::deque<RelayNode> nodes;
  for (WorkerIdentity upstream = root_.identity; nodes.size() < 3; upstream = nodes.back().identity) {
    RelayNode& node = nodes.emplace_back(directory_.get_path() / "empty");
    node.start_serving();
    IoTaskRunner().run_parallel(4, [&](size_t) { EXPECT_TRUE(*node.relay.fetch_object(kKey, upstream) == object_); });
  }
  EXPECT_EQ(nodes.back().relay.fetch_object("inventories/absent", root_.identity), nullptr);
}

TEST_F(ObjectRelayTest, ReadsStoreWhenUpstreamSendsCorruptBytes) {
  EXPECT_TRUE(fetch_from_mock([](const HttpRequest&) { return HttpResponse{.body = Bytes(100'000, 'x')}; }));
}

TEST_F(ObjectRelayTest, ReadsStoreWhenUpstreamStalls) {
  std::promise<void> release;
  EXPECT_TRUE(fetch_from_mock([released = release.get_future().share()](const HttpRequest&) {
    released.wait();
    return HttpResponse();
  }));
  release.set_value();
}

TEST_F(ObjectRelayTest, DecodesManifestOnceAndChecksItsDigest) {
  const Manifest manifest = create_manifest({create_numeric_column("income", {1, 2})});
  const std::string digest = manifest.compute_digest();
  EXPECT_THAT([&] { root_.relay.load_manifest(digest, {}); }, throws_error(ErrorKind::kRefused, digest));
  root_.store->put_if_absent(get_manifest_key(digest), encode_manifest(manifest));
  EXPECT_EQ(root_.relay.load_manifest(digest, {}, ManifestContent::kWithoutEdges)->columns,
            std::vector<ManifestColumn>{{.name = "income"}});
  const auto loaded = root_.relay.load_manifest(digest, {});
  EXPECT_EQ(*loaded, manifest);
  EXPECT_EQ(root_.relay.load_manifest(digest, {}), loaded);

  const std::string other_digest = compute_sha256("");
  root_.store->put_if_absent(get_manifest_key(other_digest), encode_manifest(manifest));
  EXPECT_THAT([&] { root_.relay.load_manifest(other_digest, {}); }, throws_error(ErrorKind::kInternal, digest));
}

TEST(ObjectTransferTest, StreamsBeforeCompletionAndContinuesFromFallback) {
  ObjectTransfer upstream;
  upstream.append_chunk("0123456789ab");
  Bytes stream = upstream.read_chunk(0).value();
  EXPECT_EQ(stream, "0123");
  upstream.set_object(std::make_shared<Bytes>("0123456789abcdef"));
  while (const auto chunk = upstream.read_chunk(stream.size())) stream += *chunk;

  ObjectTransfer downstream;
  downstream.append_chunk(stream);
  EXPECT_EQ(*downstream.finish_stream(), "0123456789abcdef");
}

TEST(LruCacheTest, FindsOversizedValueOnlyWhileItIsUnused) {
  LruCache<int> cache(10'000);
  auto value = cache.insert("large", std::make_shared<int>(), 20'000);
  cache.insert("small", std::make_shared<int>(), 10);
  EXPECT_EQ(cache.find_unused_oversized_key(), std::nullopt);
  value.reset();
  EXPECT_EQ(cache.find_unused_oversized_key(), "large");
  cache.erase("large");
  EXPECT_EQ(cache.find_unused_oversized_key(), std::nullopt);
}

TEST(LruCacheTest, EvictsLeastRecentlyUsedAndHoldsOneOversizedValue) {
  LruCache<int> cache(10'000);
  const auto value = std::make_shared<int>(1);
  cache.insert("first", value, 4000);
  cache.insert("second", value, 4000);
  cache.find("first");
  cache.insert("third", value, 4000);
  EXPECT_EQ(cache.find("second"), nullptr);
  EXPECT_EQ(cache.find("first"), value);
  cache.insert("large", value, 50'000);
  cache.insert("larger", value, 60'000);
  EXPECT_EQ(cache.find("large"), nullptr);
  EXPECT_EQ(cache.find("larger"), value);
}

}  // namespace
}  // namespace exactsplit
