#include "store/content_object.h"

#include "common/error.h"
#include "common/hash.h"
#include "store/content_generations.h"
#include "store/object_format.h"
#include "store/unreadable_object.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxSmallContentSize = size_t{256} << 10;
constexpr size_t kChunkSize = size_t{4} << 20;

auto read_any_copy(Store& store, const std::string& key, const auto& read_key) {
  decltype(read_key(key)) object;
  std::exception_ptr first_error;
  const auto try_read_key = [&](const std::string& store_key) {
    try {
      object = read_key(store_key);
    } catch (const Error&) {
      store.check_readable();  // In an outage, each further read would take its whole timeout.
      if (!first_error) first_error = std::current_exception();
    }
    return object.has_value();
  };
  if (try_read_key(key) || try_read_key(kRetainedPrefix + key)) return object;
  for (const GenerationCopy& copy : list_generation_copies(store, key)) {
    if (try_read_key(copy.get_store_key())) return object;
  }
  for (const StoreEntry& entry : store.probe_prefix(kTrashPrefix + key + ",")) {
    if (try_read_key(entry.key)) return object;
  }
  if (first_error) std::rethrow_exception(first_error);
  return read_key(kRetainedPrefix + key);  // `gc` may have moved it back from the trash meanwhile.
}

// Returns the verified object with its header.
std::optional<Bytes> read_encoded_object(Store& store, const std::string& key) {
  return repeat_read_if_corrupt([&]() -> std::optional<Bytes> {
    const std::optional<EncodedObject> source = store.open_encoded_object(key, ReadBarrier::kNone);
    if (!source) return std::nullopt;
    Bytes object(source->size, '\0');
    if (!object.empty() && !source->read_range(0, object)) return std::nullopt;
    check_object(key, object, [&](size_t payload_offset, uint64_t seed) {
      return compute_checksum(ByteView(object).substr(payload_offset), seed);
    });
    return object;
  });
}

ByteView get_payload(ByteView object) { return object.substr(object.find('\n') + 1); }

// A large object is not uploaded before a lookup has shown that it is absent.
bool try_put_small_content(Store& store, const std::string& key, ByteView bytes, uint32_t format_version) {
  return bytes.size() <= kMaxSmallContentSize && store.try_put_content(key, encode_object(bytes, format_version));
}

// As has_content, with the memory of one chunk.
bool has_large_content(Store& store, const std::string& key, ByteView bytes) {
  try {
    const std::optional<VerifiedObject> object = verify_object(store, key, kChunkSize);
    return object && object->size == bytes.size() && object->checksum == compute_checksum(bytes, object->checksum_seed);
  } catch (const Error& error) {
    if (error.get_cause() == ErrorCause::kNewerFormat) throw;
    return false;
  }
}

// Returns whether the object at `key` has the size and the checksum of `other`, by its header.
bool has_header_of(Store& store, const std::string& key, const VerifiedObject& other) {
  const std::optional<EncodedObject> object = store.open_encoded_object(key, ReadBarrier::kNone);
  if (!object || object->size != encode_object("").size() + other.size) return false;
  Bytes header(object->size - other.size, '\0');
  if (!object->read_range(0, header)) return false;
  try {
    check_object(key, header, [&](size_t /*payload_offset*/, uint64_t /*seed*/) { return other.checksum; });
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

void record_content_use(Store& store, const std::string& key) {
  const auto time_ms = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  store.put_unconfirmed(fmt::format("{}{},{}", kUsePrefix, key, time_ms), encode_object(""));
}

bool has_content(Store& store, const std::string& key, const std::function<bool(ByteView)>& is_expected) {
  try {
    const std::optional<Bytes> bytes = store.get_without_barrier(key);
    return bytes && is_expected(*bytes);
  } catch (const Error& error) {
    if (error.get_cause() == ErrorCause::kNewerFormat) throw;
    return false;
  }
}

void put_content_object(Store& store, const std::string& key, ByteView bytes, uint32_t format_version) {
  if (store.put_encoded_object(key, encode_object(bytes, format_version), PutMode::kIfAbsent)) return;
  if (has_content(store, key, [&](ByteView stored) { return stored == bytes; })) return;
  store.put_encoded_object(key, encode_object(bytes, format_version), PutMode::kReplace);
}

void put_encoded_content(Store& store, const std::string& key, ByteView object) {
  if (!store.put_encoded_object(key, object, PutMode::kIfAbsent) && !has_large_content(store, key, get_payload(object)))
    store.put_encoded_object(key, object, PutMode::kReplace);
}

void put_content_without_barrier(Store& store, const std::string& key, ByteView bytes, uint32_t format_version) {
  if (!try_put_small_content(store, key, bytes, format_version)) put_content_object(store, key, bytes, format_version);
}

Bytes put_moved_content(Store& store, const std::string& key, Bytes bytes, uint32_t format_version) {
  if (try_put_small_content(store, key, bytes, format_version)) return bytes;
  const size_t size = bytes.size();
  Bytes object = encode_object_in_place(std::move(bytes), format_version);
  put_encoded_content(store, key, object);
  object.erase(0, object.size() - size);
  return object;
}

bool try_retain_small_content(Store& store, const std::string& key, ByteView bytes, uint32_t format_version) {
  return try_put_small_content(store, kRetainedPrefix + key, bytes, format_version);
}

void protect_content_object(Store& store, const std::string& key) {
  const GenerationCopy copy{key, find_current_generation(store, key)};
  if (copy.generation == 0) return;
  try {
    if (verify_object(store, copy.get_store_key(), kChunkSize, ReadBarrier::kDurable)) return;
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kInternal) throw;  // A corrupt copy is replaced.
  }
  const std::optional<Bytes> object = read_encoded_content(store, key);
  if (!object) throw_unavailable("cannot keep key={}: `gc` has just removed it", key);
  put_encoded_content(store, copy.get_store_key(), *object);
}

void retain_content_object(Store& store, const std::string& key, const std::optional<VerifiedObject>& verified_copy) {
  const std::string copy_key = kRetainedPrefix + key;
  if (verified_copy && verified_copy->key == copy_key && has_header_of(store, key, *verified_copy)) return;
  for (const PutMode mode : {PutMode::kIfAbsent, PutMode::kReplace}) {
    std::optional<Bytes> object = read_encoded_object(store, key);
    if (!object) return;
    if (mode == PutMode::kIfAbsent && object->size() <= kMaxSmallContentSize &&
        store.try_put_content(copy_key, *object))
      return;
    if (store.put_encoded_object(copy_key, *object, mode)) return;
    const uint64_t checksum = compute_checksum(get_payload(*object));
    object.reset();
    if (has_content(store, copy_key, [&](ByteView stored) { return compute_checksum(stored) == checksum; })) return;
  }
}

std::optional<VerifiedObject> verify_retained_copy(Store& store, const std::string& key, size_t chunk_size) {
  try {
    return verify_object(store, kRetainedPrefix + key, chunk_size, ReadBarrier::kDurable);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<Bytes> read_encoded_content(Store& store, const std::string& key) {
  return read_any_copy(store, key, std::bind_front(read_encoded_object, std::ref(store)));
}

std::optional<Bytes> read_content_object(Store& store, const std::string& key) {
  return read_any_copy(store, key, std::bind_front(&Store::get_without_barrier, &store));
}

std::optional<VerifiedObject> verify_content_object(Store& store, const std::string& key, size_t chunk_size) {
  return read_any_copy(store, key,
                       [&](const std::string& object_key) { return verify_object(store, object_key, chunk_size); });
}

std::optional<uint64_t> get_content_object_size(Store& store, const std::string& key) {
  return read_any_copy(store, key, std::bind_front(&Store::get_size, &store));
}

std::vector<StoreEntry> list_content_copies(Store& store, const std::string& prefix) {
  std::vector<StoreEntry> entries = store.list(prefix);
  for (const StoreEntry& entry : store.list(kRetainedPrefix + prefix))
    entries.push_back({entry.key.substr(kRetainedPrefix.size()), entry.modification_time});
  for (const StoreEntry& entry : store.list(kGenerationPrefix + prefix)) {
    if (const auto copy = parse_generation_copy(entry.key))
      entries.push_back({copy->content_key, entry.modification_time});
  }
  return entries;
}

}  // namespace exactsplit
