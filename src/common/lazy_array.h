#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

namespace exactsplit {

// An array of default-constructed elements that allocates each chunk of them at its first use, such as the state of an
// inventory's files, of which a worker reads only some. Thread-safe, apart from the elements.
template <typename Element>
class LazyArray {
 public:
  explicit LazyArray(size_t size) : chunks_((size + kChunkSize - 1) / kChunkSize) {}
  LazyArray(const LazyArray&) = delete;
  LazyArray& operator=(const LazyArray&) = delete;
  ~LazyArray() {
    for (const std::atomic<Chunk*>& chunk : chunks_) delete chunk.load();
  }

  Element& operator[](size_t index) {
    if (Element* element = find_element(index)) return *element;
    auto chunk = std::make_unique<Chunk>();
    Chunk* installed = nullptr;
    if (chunks_[index / kChunkSize].compare_exchange_strong(installed, chunk.get())) installed = chunk.release();
    return (*installed)[index % kChunkSize];
  }

  // Returns null instead of allocating.
  [[nodiscard]] Element* find_element(size_t index) const {
    Chunk* const chunk = chunks_[index / kChunkSize];
    return chunk == nullptr ? nullptr : &(*chunk)[index % kChunkSize];
  }

 private:
  static constexpr size_t kChunkSize = 16;
  using Chunk = std::array<Element, kChunkSize>;

  std::vector<std::atomic<Chunk*>> chunks_;
};

}  // namespace exactsplit
