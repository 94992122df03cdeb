#include "store/s3_store.h"

#include "common/hash.h"
#include "store/object_format.h"

namespace exactsplit {
namespace {

class S3Store final : public Store {
 public:
  S3Store(S3Client& client, S3Location root) : client_(client), root_(std::move(root)) {
    if (!root_.key.empty() && !root_.key.ends_with('/')) root_.key += '/';
  }

  bool put_if_absent(const std::string& key, ByteView bytes) override {
    // MinIO serializes the conditional puts of one key. The HEAD request keeps late losers out of that queue.
    const bool is_created = !contains(key) && client_.put_object_if_absent(get_location(key), encode_object(bytes));
    run_barrier();
    return is_created;
  }

  std::optional<Bytes> get(const std::string& key) override {
    std::optional<Bytes> payload = get_without_barrier(key);
    if (payload) run_barrier();
    return payload;
  }

  std::optional<Bytes> get_without_barrier(const std::string& key) override {
    std::optional<Bytes> object = client_.get_object(get_location(key));
    if (!object) return std::nullopt;
    return decode_object(key, std::move(*object));
  }

  bool contains(const std::string& key) override { return client_.head_object(get_location(key)).has_value(); }

  std::vector<StoreEntry> list(const std::string& prefix) override {
    validate_key_prefix(prefix);
    std::vector<StoreEntry> entries;
    for (const S3ObjectInfo& object : client_.list_objects(append_to_root(prefix))) {
      std::string key = object.key.substr(root_.key.size());
      if (!key.empty() && !key.starts_with('.')) entries.push_back({std::move(key), object.modification_time});
    }
    return entries;
  }

  void overwrite(const std::string& key, ByteView bytes) override {
    client_.put_object(get_location(key), encode_object(bytes));
  }

  void remove(const std::string& key) override { client_.delete_object(get_location(key)); }

  void check_put_if_absent() override {
    const S3Location location = append_to_root(".checks/" + encode_hex(generate_random_bytes(8)));
    const bool is_write_once =
        client_.put_object_if_absent(location, "1") && !client_.put_object_if_absent(location, "2");
    client_.delete_object(location);
    if (!is_write_once) {
      throw_refused("cannot use store \"s3://{}/{}\": the server ignores If-None-Match, so put-if-absent does not work",
                    root_.bucket, root_.key);
    }
  }

 private:
  [[nodiscard]] S3Location append_to_root(const std::string& suffix) const {
    return {root_.bucket, root_.key + suffix};
  }

  [[nodiscard]] S3Location get_location(const std::string& key) const {
    validate_key(key);
    return append_to_root(key);
  }

  // MinIO acknowledges a put before its last rename is durable. A later put syncs a new file on the same drives, which
  // commits that rename on a file system with an ordered journal. 256 keys bound both the space and lock contention.
  void run_barrier() { client_.put_object(append_to_root(".barriers/" + encode_hex(generate_random_bytes(1))), "1"); }

  S3Client& client_;
  S3Location root_;
};

}  // namespace

std::unique_ptr<Store> open_s3_store(S3Client& client, S3Location root) {
  return std::make_unique<S3Store>(client, std::move(root));
}

}  // namespace exactsplit
