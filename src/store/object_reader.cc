#include "store/object_reader.h"

#include <xxhash.h>

#include <algorithm>

#include "store/object_format.h"
#include "store/unreadable_object.h"

namespace exactsplit {
namespace {

std::shared_ptr<XXH3_state_t> create_checksum_state(uint64_t seed) {
  std::shared_ptr<XXH3_state_t> state(XXH3_createState(), XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_64bits_reset_withSeed(state.get(), seed);
  return state;
}

[[noreturn]] void throw_changed(const std::string& key) {
  throw_unavailable("cannot read store object \"{}\": it was removed or changed during the read", key);
}

void fetch_range(const EncodedObject& source, const std::string& key, uint64_t offset, size_t size, Bytes& buffer) {
  buffer.resize(size);
  if (size != 0 && !source.read_range(offset, buffer)) throw_changed(key);
}

std::optional<VerifiedObject> verify_object_once(Store& store, const std::string& key, size_t chunk_size,
                                                 ReadBarrier barrier) {
  const std::optional<EncodedObject> source = store.open_encoded_object(key, barrier);
  if (!source) return std::nullopt;
  Bytes first_chunk;
  fetch_range(*source, key, 0, std::min<uint64_t>(source->size, chunk_size), first_chunk);
  VerifiedObject object{.key = key};
  check_object(key, first_chunk, [&](size_t payload_offset, uint64_t seed) {
    const auto state = create_checksum_state(seed);
    XXH3_64bits_update(state.get(), first_chunk.data() + payload_offset, first_chunk.size() - payload_offset);
    Bytes chunk;
    for (uint64_t offset = first_chunk.size(); offset < source->size; offset += chunk.size()) {
      fetch_range(*source, key, offset, std::min<uint64_t>(source->size - offset, chunk_size), chunk);
      XXH3_64bits_update(state.get(), chunk.data(), chunk.size());
    }
    object = {key, source->size - payload_offset, XXH3_64bits_digest(state.get()), seed};
    return object.checksum;
  });
  return object;
}

}  // namespace

std::optional<VerifiedObject> verify_object(Store& store, const std::string& key, size_t chunk_size,
                                            ReadBarrier barrier) {
  return repeat_read_if_corrupt([&] { return verify_object_once(store, key, chunk_size, barrier); });
}

ObjectReader::ObjectReader(Store& store, VerifiedObject object, size_t chunk_size)
    : object_(std::move(object)),
      chunk_size_(chunk_size),
      checksum_state_(create_checksum_state(object_.checksum_seed)),
      unfetched_size_(object_.size) {
  std::optional<EncodedObject> source = store.open_encoded_object(object_.key, ReadBarrier::kNone);
  if (!source || source->size < object_.size) throw_changed(object_.key);
  source_ = std::move(*source);
}

ByteView ObjectReader::fill_buffer() {
  if (buffer_offset_ == buffer_.size() && unfetched_size_ != 0) {
    const size_t size = std::min<uint64_t>(unfetched_size_, chunk_size_);
    buffer_offset_ = size;  // An exception must leave no unchecked bytes to read.
    fetch_range(source_, object_.key, source_.size - unfetched_size_, size, buffer_);
    XXH3_64bits_update(checksum_state_.get(), buffer_.data(), size);
    if (size == unfetched_size_ && XXH3_64bits_digest(checksum_state_.get()) != object_.checksum)
      throw_changed(object_.key);
    unfetched_size_ -= size;
    buffer_offset_ = 0;
  }
  return ByteView(buffer_).substr(buffer_offset_);
}

std::optional<ByteView> ObjectReader::read_chunk(size_t max_size) {
  const ByteView chunk = fill_buffer().substr(0, max_size);
  buffer_offset_ += chunk.size();
  return chunk.empty() ? std::nullopt : std::optional(chunk);
}

void ObjectReader::check_remaining_size(size_t size) const {
  if (size <= get_remaining_size()) return;
  throw_internal("cannot read {} bytes of store object \"{}\": only {} remain", size, object_.key,
                 get_remaining_size());
}

Bytes ObjectReader::read_bytes(size_t size) {
  check_remaining_size(size);
  Bytes bytes;
  bytes.reserve(size);
  while (bytes.size() < size) bytes += read_chunk(size - bytes.size()).value_or("");
  return bytes;
}

void ObjectReader::skip_bytes(size_t size) {
  check_remaining_size(size);
  while (size != 0) size -= read_chunk(size).value_or("").size();
}

Bytes ObjectReader::read_line() {
  Bytes line;
  while (get_remaining_size() != 0 && !line.ends_with('\n')) {
    const size_t newline_index = fill_buffer().find('\n');
    line += read_chunk(newline_index == ByteView::npos ? SIZE_MAX : newline_index + 1).value_or("");
  }
  return line;
}

}  // namespace exactsplit
