#pragma once

#include <memory>
#include <optional>
#include <string>

#include "store/store.h"

struct XXH3_state_s;

// Reads objects of any size with the memory of one chunk. All functions block and throw as Store does.
namespace exactsplit {

// Identifies the payload of an object that has passed its check.
struct VerifiedObject {
  std::string key;
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t checksum_seed = 0;
};

// Reads and checks the whole object. Returns nothing if it is absent.
std::optional<VerifiedObject> verify_object(Store& store, const std::string& key, size_t chunk_size,
                                            ReadBarrier barrier = ReadBarrier::kNone);

// Reads a payload sequentially. If the object has changed since it was verified, throws kUnavailable before it returns
// any byte of the last chunk. Not thread-safe.
class ObjectReader {
 public:
  ObjectReader(Store& store, VerifiedObject object, size_t chunk_size);

  // Returns from 1 to `max_size` bytes, or nothing at the end. They are valid until the next call.
  std::optional<ByteView> read_chunk(size_t max_size = SIZE_MAX);

  // These throw kInternal if fewer than `size` bytes remain.
  Bytes read_bytes(size_t size);
  void skip_bytes(size_t size);

  // Returns the bytes up to and including the next newline, or else all remaining ones.
  Bytes read_line();

  [[nodiscard]] uint64_t get_remaining_size() const { return unfetched_size_ + buffer_.size() - buffer_offset_; }

 private:
  // Returns the unread part of the buffer, which is empty only at the end.
  ByteView fill_buffer();
  void check_remaining_size(size_t size) const;

  const VerifiedObject object_;
  const size_t chunk_size_;
  const std::shared_ptr<XXH3_state_s> checksum_state_;
  EncodedObject source_;
  uint64_t unfetched_size_;
  Bytes buffer_;
  size_t buffer_offset_ = 0;
};

}  // namespace exactsplit
