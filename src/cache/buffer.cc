#include "cache/buffer.h"

#include <utility>

#include "cache/page_pool.h"

namespace exactsplit {

Buffer::Buffer(PagePool& pool, size_t size, std::shared_ptr<void> charge)
    : pool_(&pool), size_(size), capacity_(round_up_to_pages(size + kPaddingBytes)), charge_(std::move(charge)) {
  data_ = pool.allocate_pages(capacity_);
}

Buffer::Buffer(Buffer&& other) noexcept { *this = std::move(other); }

Buffer& Buffer::operator=(Buffer&& other) noexcept {
  if (this == &other) return *this;
  if (pool_ != nullptr) pool_->free_pages(data_, capacity_);
  pool_ = std::exchange(other.pool_, nullptr);
  data_ = std::exchange(other.data_, nullptr);
  size_ = std::exchange(other.size_, 0);
  capacity_ = std::exchange(other.capacity_, 0);
  charge_ = std::move(other.charge_);
  return *this;
}

Buffer::~Buffer() {
  if (pool_ != nullptr) pool_->free_pages(data_, capacity_);
}

void Buffer::shrink_to(size_t size) {
  size_ = size;
  const size_t capacity = round_up_to_pages(size + kPaddingBytes);
  if (capacity >= capacity_) return;
  pool_->free_pages(data_ + capacity, capacity_ - capacity);
  capacity_ = capacity;
}

}  // namespace exactsplit
