#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace exactsplit {

class PagePool;

// Uninitialized bytes from JobCache::allocate_buffer. They are aligned to a page, and kPaddingBytes past the end
// may be read and written, but are not preserved by a spill. Move-only. Must not outlive the Cache.
class Buffer {
 public:
  static constexpr size_t kPaddingBytes = 64;

  Buffer() = default;
  // Holds `charge` until the pages are freed.
  Buffer(PagePool& pool, size_t size, std::shared_ptr<void> charge = nullptr);
  Buffer(Buffer&& other) noexcept;
  Buffer& operator=(Buffer&& other) noexcept;
  ~Buffer();

  [[nodiscard]] std::byte* data() { return data_; }
  [[nodiscard]] const std::byte* data() const { return data_; }
  [[nodiscard]] size_t size() const { return size_; }
  // Returns the number of bytes of memory that the buffer occupies.
  [[nodiscard]] size_t capacity() const { return capacity_; }

  template <typename Element>
  [[nodiscard]] std::span<Element> get_span() {
    return {reinterpret_cast<Element*>(data_), size_ / sizeof(Element)};
  }
  template <typename Element>
  [[nodiscard]] std::span<const Element> get_span() const {
    return {reinterpret_cast<const Element*>(data_), size_ / sizeof(Element)};
  }

  // Reduces the size to `size`, which is at most size(), and frees whole unused pages. data() does not change.
  void shrink_to(size_t size);

 private:
  PagePool* pool_ = nullptr;
  std::byte* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
  std::shared_ptr<void> charge_;
};

using SharedBuffer = std::shared_ptr<const Buffer>;

}  // namespace exactsplit
