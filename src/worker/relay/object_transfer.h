#pragma once

#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <optional>

#include "common/bytes.h"

namespace exactsplit {

// One object that this worker is receiving, which any number of readers can stream before it is complete.
// A stream is the object's bytes followed by their 8-byte checksum. Thread-safe.
class ObjectTransfer {
 public:
  // Appends part of the upstream worker's stream.
  void append_chunk(ByteView chunk);

  // Completes the transfer with the appended stream and returns the object. Throws kUnavailable for a wrong checksum.
  std::shared_ptr<const Bytes> finish_stream();

  // Completes the transfer with an object from another source, or null if it does not exist. Readers continue at their
  // offsets: if they have read corrupt bytes, the checksum tells them.
  void set_object(std::shared_ptr<const Bytes> object);

  // Completes the transfer with an error, which all readers rethrow.
  void set_error(std::exception_ptr error);

  // Blocks until the transfer is complete.
  std::shared_ptr<const Bytes> wait_for_object();

  // Blocks until the stream has bytes at `offset` and returns some, or nothing at its end.
  // Throws kUnavailable if the object does not exist.
  std::optional<Bytes> read_chunk(size_t offset);

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  Bytes received_;
  bool is_complete_ = false;
  std::shared_ptr<const Bytes> object_;
  std::exception_ptr error_;
};

}  // namespace exactsplit
