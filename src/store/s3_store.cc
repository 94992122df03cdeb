#include "store/s3_store.h"

#include <future>

#include "common/hash.h"
#include "store/concurrent_calls.h"
#include "store/object_format.h"
#include "store/unreadable_object.h"

namespace exactsplit {
namespace {

class S3Store final : public Store {
 public:
  S3Store(S3Client& client, S3Location root, std::string marker_key)
      : client_(client), root_(std::move(root)), marker_key_(std::move(marker_key)) {
    if (!root_.key.empty() && !root_.key.ends_with('/')) root_.key += '/';
  }

  bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) override {
    bool is_created = true;
    if (mode == PutMode::kReplace) {
      check_marker();
      call_client(&S3Client::put_object, get_location(key), object);
    } else {
      is_created = create_object(key, object);
    }
    run_barrier();
    return is_created;
  }

  bool put_without_barrier(const std::string& key, ByteView bytes) override {
    return create_object(key, encode_object(bytes));
  }

  bool put_unconfirmed(const std::string& key, ByteView object) override {
    bool is_created = false;
    run_concurrently([this] { check_marker(); },
                     [&] { is_created = call_client(&S3Client::put_object_if_absent, get_location(key), object); });
    return is_created;
  }

  bool try_put_content(const std::string& key, ByteView object) override {
    bool is_created = false;
    bool is_equal = false;
    run_concurrently([this] { check_marker(); },
                     [&] { is_created = call_client(&S3Client::try_create_object, get_location(key), object); },
                     [&] { is_equal = call_client(&S3Client::get_object, get_location(key)) == object; });
    return is_created || is_equal;
  }

  void confirm_puts() override { run_barrier(); }

  std::optional<Bytes> get(const std::string& key) override {
    std::optional<Bytes> payload = get_without_barrier(key);
    if (payload) run_barrier();
    return payload;
  }

  std::optional<Bytes> get_without_barrier(const std::string& key) override {
    return repeat_read_if_corrupt([&]() -> std::optional<Bytes> {
      std::optional<Bytes> object = look_up_object(&S3Client::get_object, key);
      if (!object) return std::nullopt;
      return decode_object(key, std::move(*object));
    });
  }

  std::optional<EncodedObject> open_encoded_object(const std::string& key, ReadBarrier barrier) override {
    const std::optional<S3ObjectInfo> object = look_up_object(&S3Client::head_object, key);
    if (!object) return std::nullopt;
    if (barrier == ReadBarrier::kDurable) run_barrier();
    return EncodedObject{object->size, [this, key, etag = object->etag](uint64_t offset, std::span<char> destination) {
                           return call_client(&S3Client::read_range, get_location(key), etag, offset, destination,
                                              nullptr);
                         }};
  }

  std::optional<uint64_t> get_size(const std::string& key) override {
    const std::optional<S3ObjectInfo> object = look_up_object(&S3Client::head_object, key);
    return object ? std::optional(object->size) : std::nullopt;
  }

  std::vector<StoreEntry> list(const std::string& prefix) override {
    check_marker();
    std::vector<StoreEntry> entries = probe_prefix(prefix);
    check_marker();
    return entries;
  }

  bool probe_object(const std::string& key) override {
    return call_client(&S3Client::head_object, get_location(key)).has_value();
  }

  std::optional<Bytes> probe_small_object(const std::string& key, uint64_t max_size) override {
    std::optional<Bytes> object = call_client(&S3Client::get_object_prefix, get_location(key), max_size + 1);
    if (!object || object->size() > max_size) return std::nullopt;
    return decode_object(key, std::move(*object));
  }

  std::vector<StoreEntry> probe_prefix(const std::string& prefix) override {
    validate_key_prefix(prefix);
    std::vector<StoreEntry> entries;
    const std::vector<S3ObjectInfo> objects =
        call_client(&S3Client::list_objects, append_to_root(prefix), S3Client::ObjectPredicate(), std::string());
    for (const S3ObjectInfo& object : objects) {
      std::string key = object.key.substr(root_.key.size());
      if (is_valid_key(key) && !is_directory_placeholder(object, objects))
        entries.push_back({std::move(key), object.modification_time});
    }
    return entries;
  }

  void visit_entries(const std::string& prefix, bool is_probe, const EntryVisitor& visit_entry) override {
    if (!is_probe) check_marker();
    visit_objects(prefix, "", visit_entry);
    if (!is_probe) check_marker();
  }

  void visit_entries_after(const std::string& prefix, const std::string& start_key,
                           const EntryVisitor& visit_entry) override {
    check_marker();
    visit_objects(prefix, root_.key + start_key, visit_entry);
    check_marker();
  }

  std::string fetch_copy_id() override {
    if (marker_key_.empty()) return "";
    const std::optional<S3ObjectInfo> marker = look_up_object(&S3Client::head_object, marker_key_);
    const auto time = marker ? marker->modification_time.time_since_epoch() / std::chrono::seconds(1) : 0;
    return time > 0 ? fmt::format("{}@{}", marker_key_, time) : "";
  }

  void overwrite(const std::string& key, ByteView bytes) override {
    call_client(&S3Client::put_object, get_location(key), encode_object(bytes));
  }

  void remove(const std::string& key) override { call_client(&S3Client::delete_object, get_location(key)); }

  void check_put_if_absent() override {
    const S3Location location = append_to_root(".checks/" + encode_hex(generate_random_bytes(8)));
    // After a lost response, the first put may not recognize the object as its own, so only the second is evidence.
    call_client(&S3Client::put_object_if_absent, location, "1");
    const bool is_write_once = !call_client(&S3Client::put_object_if_absent, location, "2");
    call_client(&S3Client::delete_object, location);
    if (!is_write_once) {
      throw_refused(
          "cannot use store \"s3://{}/{}\": the server ignores If-None-Match, so put-if-absent does not work; for "
          "Google Cloud Storage, set EXACTSPLIT_S3_PRECONDITION=x-goog-if-generation-match",
          root_.bucket, root_.key);
    }
  }

  void check_readable() override {
    if (!marker_key_.empty()) std::ignore = look_up_object(&S3Client::get_object, marker_key_);
  }

  [[nodiscard]] uint32_t get_backoff_factor() const override { return client_.get_backoff_factor(); }

 private:
  void visit_objects(const std::string& prefix, const std::string& start_after, const EntryVisitor& visit_entry) {
    validate_key_prefix(prefix);
    const auto visit_object = [&](const S3ObjectInfo& object) {
      const StoreEntry entry{object.key.substr(root_.key.size()), object.modification_time};
      if (is_valid_key(entry.key)) visit_entry(entry);
      return true;
    };
    call_client(&S3Client::list_objects, append_to_root(prefix), visit_object, start_after);
  }

  bool create_object(const std::string& key, ByteView object) {
    // MinIO serializes the conditional puts of one key. The HEAD request keeps late losers out of that queue.
    auto marker_check = std::async(std::launch::async, [this] { check_marker(); });
    const bool exists = probe_object(key);
    marker_check.get();
    return !exists && call_client(&S3Client::put_object_if_absent, get_location(key), object);
  }

  // A store with a marker has worked before, so a rejection, such as a missing bucket, is an outage.
  template <typename Method, typename... Arguments>
  std::invoke_result_t<Method, S3Client&, const Arguments&...> call_client(Method method,
                                                                           const Arguments&... arguments) {
    try {
      return (client_.*method)(arguments...);
    } catch (const Error& error) {
      if (marker_key_.empty()) throw;
      throw_unavailable("{}", error.what());
    }
  }

  // The server may restart on another volume between any two requests. If it does so once, the marker's store has
  // answered the lookup before the check or the one after it.
  template <typename Value>
  std::optional<Value> look_up_object(std::optional<Value> (S3Client::*method)(const S3Location&),
                                      const std::string& key) {
    if (auto value = call_client(method, get_location(key)); value || marker_key_.empty()) return value;
    check_marker();
    return call_client(method, get_location(key));
  }

  void check_marker() {
    if (marker_key_.empty() || probe_object(marker_key_)) return;
    throw_unavailable("cannot access store \"s3://{}/{}\": it lacks \"{}\"; check that the server's volume is mounted",
                      root_.bucket, root_.key, marker_key_);
  }

  [[nodiscard]] S3Location append_to_root(const std::string& suffix) const {
    return {root_.bucket, root_.key + suffix};
  }

  [[nodiscard]] S3Location get_location(const std::string& key) const {
    validate_key(key);
    return append_to_root(key);
  }

  // MinIO acknowledges a put before its last rename is durable. A later put syncs a new file on the same drives, which
  // commits that rename on a file system with an ordered journal. 256 keys bound both the space and lock contention.
  void run_barrier() {
    auto marker_check = std::async(std::launch::async, [this] { check_marker(); });
    try {
      call_client(&S3Client::put_object, append_to_root(".barriers/" + encode_hex(generate_random_bytes(1))), "1");
    } catch (const Error& error) {
      throw BarrierError(error);
    }
    marker_check.get();
  }

  S3Client& client_;
  S3Location root_;
  const std::string marker_key_;
};

}  // namespace

std::unique_ptr<Store> open_s3_store(S3Client& client, S3Location root, const std::string& marker_key) {
  return std::make_unique<S3Store>(client, std::move(root), marker_key);
}

}  // namespace exactsplit
