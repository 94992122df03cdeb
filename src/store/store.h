#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/error.h"

namespace exactsplit {

struct StoreEntry {
  std::string key;
  // From the store's clock, so compare it only with other entries. S3 has a resolution of one second.
  std::chrono::system_clock::time_point modification_time;
};

// kReplace is only for the repair of an object whose key determines its content.
enum class PutMode { kIfAbsent, kReplace };

// Whether a read first makes the object durable.
enum class ReadBarrier { kNone, kDurable };

// The store rejected the write that makes an object durable. It shows no defect of that object.
class BarrierError : public Error {
 public:
  explicit BarrierError(const Error& error) : Error(error) {}
};

// A stored result of encode_object. Must not outlive its store.
struct EncodedObject {
  uint64_t size = 0;
  // Fills `destination`. Returns false if the object is gone or too short, and may do so if it was replaced.
  std::function<bool(uint64_t offset, std::span<char> destination)> read_range;
};

// A write-once object store. An object appears whole or not at all, and carries a format version and a checksum.
//
// A key is a sequence of '/'-separated segments of [A-Za-z0-9._:@=,+-]. No segment is empty, starts with '.' or exceeds
// 200 bytes, and no key may be the parent directory of another.
//
// Errors: kUnavailable for an outage or a full disk (a failed put may still have taken effect), kRefused for an invalid
// key or an unknown format version (kNewerFormat), kInternal for a corrupt object. Thread-safe.
class Store {
 public:
  virtual ~Store() = default;

  // Stores `bytes` unless `key` exists, and returns whether this call stored them. In both cases the object at `key`
  // is durable on return.
  bool put_if_absent(const std::string& key, ByteView bytes);
  // The same for a result of encode_object.
  virtual bool put_encoded_object(const std::string& key, ByteView object, PutMode mode) = 0;

  // The same, but a power loss may remove the object until the next durable put. Saves a put on S3.
  virtual bool put_without_barrier(const std::string& key, ByteView bytes) { return put_if_absent(key, bytes); }

  // Like put_encoded_object with kIfAbsent, in one round trip, for a key that few writers compete for. A power loss may
  // remove the object until confirm_puts or a durable put. The marker is checked meanwhile, so the object may land in a
  // store that lacks it: call check_readable first, unless that is harmless.
  virtual bool put_unconfirmed(const std::string& key, ByteView object) {
    return put_encoded_object(key, object, PutMode::kIfAbsent);
  }
  // The same for a key that determines its content. Returns whether the key now holds `object`. Returns false, possibly
  // without any request, unless one round trip shows that.
  virtual bool try_put_content(const std::string& /*key*/, ByteView /*object*/) { return false; }
  // Makes the objects of earlier calls of those two durable.
  virtual void confirm_puts() {}

  // Returns the object, after making it durable. Costs an fsync, or a put on S3, if the object exists.
  [[nodiscard]] virtual std::optional<Bytes> get(const std::string& key) = 0;

  // Returns the object although a power loss may still remove it. For objects whose loss is harmless.
  [[nodiscard]] virtual std::optional<Bytes> get_without_barrier(const std::string& key) = 0;

  // Returns unchecked access to parts of the object, for store/object_reader.h.
  [[nodiscard]] virtual std::optional<EncodedObject> open_encoded_object(const std::string& key,
                                                                         ReadBarrier barrier) = 0;

  // Each costs one stat or HEAD request, and implies no durability. The size includes the object's header.
  [[nodiscard]] virtual std::optional<uint64_t> get_size(const std::string& key) = 0;
  [[nodiscard]] bool contains(const std::string& key) { return get_size(key).has_value(); }

  // Returns the objects at any depth whose keys start with `prefix`, sorted by key. Omits names that are no valid keys.
  [[nodiscard]] virtual std::vector<StoreEntry> list(const std::string& prefix) = 0;

  // Like contains and list, with fewer requests: the answer may come from a store that lacks the marker. For callers
  // that only lose time if they miss an object.
  [[nodiscard]] virtual bool probe_object(const std::string& key) { return contains(key); }
  [[nodiscard]] virtual std::vector<StoreEntry> probe_prefix(const std::string& prefix) { return list(prefix); }

  // Like get_without_barrier, in one request without a lookup of the size. confirm_puts makes the object durable.
  // Returns nothing if it is absent or exceeds `max_size`, and always for a store whose lookups are cheap.
  [[nodiscard]] virtual std::optional<Bytes> probe_small_object(const std::string& /*key*/, uint64_t /*max_size*/) {
    return std::nullopt;
  }

  // Like list, or like probe_prefix if `is_probe`, but holds no more than a page of entries. Their order is arbitrary.
  // They may include a concurrently replaced object twice, and the empty objects by which S3 tools mark directories.
  using EntryVisitor = std::function<void(const StoreEntry&)>;
  virtual void visit_entries(const std::string& prefix, bool is_probe, const EntryVisitor& visit_entry);

  // Like visit_entries for the keys above `start_key`. On S3, its cost does not grow with the number of other keys.
  virtual void visit_entries_after(const std::string& prefix, const std::string& start_key,
                                   const EntryVisitor& visit_entry);

  // Returns text that differs between this store and any copy of it, such as a restored backup, or "" if the store
  // cannot tell. S3 can, because a copy of the marker gets a new modification time.
  [[nodiscard]] virtual std::string fetch_copy_id() { return ""; }

  // Atomically creates or replaces an object, such as a lease. After a power loss it may be absent, older or corrupt.
  virtual void overwrite(const std::string& key, ByteView bytes) = 0;

  // Removes the object if it exists. A power loss may undo the removal.
  virtual void remove(const std::string& key) = 0;

  // Removes the directory `prefix`, which ends with '/', and those below it, unless they hold a file. A concurrent put
  // below `prefix` may fail, or be undone by a power loss.
  virtual void remove_empty_directories(const std::string& /*prefix*/) {}

  // Throws kRefused if the store lets a put-if-absent replace an object. Costs two puts and a removal of a private key,
  // so concurrent callers do not contend.
  virtual void check_put_if_absent() = 0;

  // Throws kUnavailable unless the marker can be read. Tells an outage from the failure of one object.
  virtual void check_readable() = 0;

  // Repeats each kind of call that was unavailable, until it has succeeded once, and throws as that call does. It uses
  // a new key with the same prefix, so a fault of one object passes. Does nothing without store/monitored_store.h.
  virtual void check_failed_calls() {}

  // Returns the factor by which periodic tasks lengthen their intervals. It exceeds 1 while the store throttles
  // requests.
  [[nodiscard]] virtual uint32_t get_backoff_factor() const { return 1; }
};

// Returns the PATH of "file://PATH" or "PATH", and nothing for "s3://...". Throws kRefused for another scheme.
std::optional<std::string> parse_store_directory(const std::string& uri);

// Opens "s3://BUCKET[/PREFIX]", "file://PATH" or "PATH", without I/O. The first put creates a missing directory.
// Throws kRefused for another scheme.
//
// A `marker_key` names an existing object that identifies the store. While it is absent, as under an unmounted volume,
// put_if_absent, get and list throw kUnavailable, and so does a lookup that finds no object. So does every request that
// an S3 server rejects.
std::unique_ptr<Store> open_store(const std::string& uri, const std::string& marker_key = "");

}  // namespace exactsplit
