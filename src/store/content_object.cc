#include "store/content_object.h"

#include "common/error.h"

namespace exactsplit {
namespace {

bool has_content(Store& store, const std::string& key, ByteView bytes) {
  try {
    return store.get_without_barrier(key) == bytes;
  } catch (const Error& error) {
    if (error.get_cause() == ErrorCause::kNewerFormat) throw;
    return false;
  }
}

}  // namespace

void put_content_object(Store& store, const std::string& key, ByteView bytes, uint32_t format_version) {
  if (store.put_object(key, bytes, {.format_version = format_version}) || has_content(store, key, bytes)) return;
  store.put_object(key, bytes, {.format_version = format_version, .replaces_object = true});
}

void retain_content_object(Store& store, const std::string& key) {
  if (const std::optional<Bytes> bytes = store.get_without_barrier(key))
    put_content_object(store, kRetainedPrefix + key, *bytes);
}

std::optional<Bytes> read_content_object(Store& store, const std::string& key) {
  try {
    if (std::optional<Bytes> bytes = store.get_without_barrier(key)) return bytes;
  } catch (const Error&) {
    if (!store.contains(kRetainedPrefix + key)) throw;
  }
  return store.get_without_barrier(kRetainedPrefix + key);
}

std::optional<uint64_t> get_content_object_size(Store& store, const std::string& key) {
  if (const std::optional<uint64_t> size = store.get_size(key)) return size;
  return store.get_size(kRetainedPrefix + key);
}

}  // namespace exactsplit
