#pragma once

#include <hwy/cache_control.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

// Scalar loops with one or two indexed memory accesses an element. No index is validated.
namespace exactsplit {

inline constexpr size_t kUnrollFactor = 8;

// Spreads the prefetches of a column's next chunk over a loop that reads the current chunk from the L1 cache.
struct Prefetcher {
  const std::byte* address = nullptr;
  size_t step = 0;  // Bytes for each kUnrollFactor elements.
};

// Calls store(i, load(i)) for each i below `count`. The loads of a group precede its stores, which may alias them.
template <typename Load, typename Store>
inline void run_unrolled(size_t count, Prefetcher& prefetcher, Load load, Store store) {
  auto [address, step] = prefetcher;
  size_t first = 0;
  for (; first + kUnrollFactor <= count; first += kUnrollFactor, address += step) {
    hwy::Prefetch(address);
    std::array<size_t, kUnrollFactor> values;
    for (size_t index = 0; index < kUnrollFactor; ++index) values[index] = load(first + index);
    for (size_t index = 0; index < kUnrollFactor; ++index) store(first + index, values[index]);
  }
  for (; first < count; ++first) store(first, load(first));
  prefetcher.address = address;
}

// Calls store(i, bins[offsets[i]]) for each of `offsets`. The offsets of later runs follow them in memory.
template <typename Store>
inline void visit_offsets(const uint16_t* bins, std::span<const uint16_t> offsets, Prefetcher& prefetcher,
                          Store store) {
  constexpr size_t kPrefetchDistance = 1024;
  const auto load = [=](size_t index) {
    if (index % kUnrollFactor == 0) hwy::Prefetch(offsets.data() + index + kPrefetchDistance);
    return bins[offsets[index]];
  };
  run_unrolled(offsets.size(), prefetcher, load, store);
}

// Writes bins[offsets[i]] to destination[i].
inline void gather_by_offsets(const uint16_t* bins, std::span<const uint16_t> offsets, uint16_t* destination,
                              Prefetcher& prefetcher) {
  visit_offsets(bins, offsets, prefetcher, [=](size_t index, size_t bin) {
    // The next run of the list continues at the end of this one.
    if (index % kUnrollFactor == 0) hwy::Prefetch(destination + offsets.size() + index);
    destination[index] = bin;
  });
}

// Increments counters[bins[offsets[i]]].
template <typename Counter>
void count_by_offsets(const uint16_t* bins, std::span<const uint16_t> offsets, Counter* counters,
                      Prefetcher& prefetcher) {
  visit_offsets(bins, offsets, prefetcher, [=](size_t /*index*/, size_t bin) { ++counters[bin]; });
}

// Increments counters[bins[i]].
inline void count_bins(std::span<const uint16_t> bins, uint32_t* counters, Prefetcher& prefetcher) {
  run_unrolled(
      bins.size(), prefetcher, [=](size_t index) { return bins[index]; },
      [=](size_t /*index*/, size_t bin) { ++counters[bin]; });
}

}  // namespace exactsplit
