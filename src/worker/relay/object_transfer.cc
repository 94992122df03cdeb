#include "worker/relay/object_transfer.h"

#include <algorithm>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr size_t kMaxChunkSize = size_t{256} << 10;
constexpr size_t kReservedSize = size_t{64} << 20;

}  // namespace

void ObjectTransfer::append_chunk(ByteView chunk) {
  const std::scoped_lock lock(mutex_);
  // Each reallocation touches new pages for a copy, whereas unused capacity is only address space.
  if (const size_t size = received_.size() + chunk.size(); size > received_.capacity() && size > kMaxChunkSize)
    received_.reserve(size + kReservedSize);
  received_.append(chunk);
  changed_.notify_all();
}

std::shared_ptr<const Bytes> ObjectTransfer::finish_stream() {
  std::unique_lock lock(mutex_);
  Bytes bytes = std::exchange(received_, {});
  lock.unlock();
  if (bytes.size() < kChecksumSize) throw_unavailable("the stream ends after {} bytes", bytes.size());
  const size_t object_size = bytes.size() - kChecksumSize;
  const auto expected_checksum = ByteReader(ByteView(bytes).substr(object_size)).read_fixed<uint64_t>();
  bytes.resize(object_size);
  if (const uint64_t checksum = compute_checksum(bytes); checksum != expected_checksum) {
    throw_unavailable("checksum={:016x}, expected {:016x}", checksum, expected_checksum);
  }
  auto object = std::make_shared<const Bytes>(std::move(bytes));
  set_object(object);
  return object;
}

void ObjectTransfer::set_object(std::shared_ptr<const Bytes> object) {
  const std::scoped_lock lock(mutex_);
  object_ = std::move(object);
  is_complete_ = true;
  changed_.notify_all();
}

void ObjectTransfer::set_error(std::exception_ptr error) {
  const std::scoped_lock lock(mutex_);
  error_ = std::move(error);
  is_complete_ = true;
  changed_.notify_all();
}

std::shared_ptr<const Bytes> ObjectTransfer::wait_for_object() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return is_complete_; });
  if (error_) std::rethrow_exception(error_);
  return object_;
}

std::optional<Bytes> ObjectTransfer::read_chunk(size_t offset) {
  {
    // The last bytes received may be the checksum, so they are withheld.
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_complete_ || received_.size() > offset + kChecksumSize; });
    if (!is_complete_)
      return received_.substr(offset, std::min(kMaxChunkSize, received_.size() - kChecksumSize - offset));
  }
  const auto object = wait_for_object();
  if (!object) throw_unavailable("cannot relay an object that the store lacks");
  if (offset < object->size()) return object->substr(offset, kMaxChunkSize);
  if (offset > object->size()) return std::nullopt;
  ByteWriter writer;
  writer.write_fixed(compute_checksum(*object));
  return writer.take_bytes();
}

}  // namespace exactsplit
