#include "net/peer/stream_buffer.h"

namespace exactsplit {
namespace {

StreamBuffer& prepare_bio(BIO* bio) {
  BIO_clear_retry_flags(bio);
  return *static_cast<StreamBuffer*>(BIO_get_data(bio));
}

int write_to_bio(BIO* bio, const char* data, size_t size, size_t* written_size) {
  *written_size = prepare_bio(bio).write_bytes({data, size});
  if (*written_size == 0) BIO_set_retry_write(bio);
  return *written_size > 0 ? 1 : 0;
}

int read_from_bio(BIO* bio, char* data, size_t size, size_t* read_size) {
  *read_size = prepare_bio(bio).read_bytes({data, size});
  if (*read_size == 0) BIO_set_retry_read(bio);
  return *read_size > 0 ? 1 : 0;
}

long control_bio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

BIO_METHOD* create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "StreamBuffer");
  check_openssl(method != nullptr, "create a BIO method");
  BIO_meth_set_write_ex(method, write_to_bio);
  BIO_meth_set_read_ex(method, read_from_bio);
  BIO_meth_set_ctrl(method, control_bio);
  return method;
}

}  // namespace

thread_local std::unique_ptr<StreamBuffer::Block> StreamBuffer::spare_block_;

std::span<char> StreamBuffer::reserve_space() {
  if (!block_) block_ = spare_block_ ? std::move(spare_block_) : std::make_unique_for_overwrite<Block>();
  return std::span(*block_).subspan(end_);
}

void StreamBuffer::commit_bytes(size_t size) {
  end_ += size;
  consume_bytes(0);
}

ByteView StreamBuffer::get_content() const {
  return empty() ? ByteView() : ByteView(block_->data() + begin_, end_ - begin_);
}

void StreamBuffer::consume_bytes(size_t size) {
  begin_ += size;
  if (!empty() || !block_) return;
  begin_ = end_ = 0;
  spare_block_ = std::move(block_);
}

size_t StreamBuffer::write_bytes(ByteView source) {
  const std::span<char> space = reserve_space();
  const size_t size = source.copy(space.data(), space.size());
  commit_bytes(size);
  return size;
}

size_t StreamBuffer::read_bytes(std::span<char> destination) {
  const size_t size = get_content().copy(destination.data(), destination.size());
  consume_bytes(size);
  return size;
}

BioPointer StreamBuffer::create_bio() {
  static const BIO_METHOD* const method = create_bio_method();
  BioPointer bio(BIO_new(method));
  check_openssl(bio != nullptr, "create a BIO");
  BIO_set_data(bio.get(), this);
  BIO_set_init(bio.get(), 1);
  return bio;
}

}  // namespace exactsplit
