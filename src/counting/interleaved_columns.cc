#include "counting/interleaved_columns.h"

#include <algorithm>

#include "counting/segment_table.h"
#include "encoding/histogram_view.h"
#include "encoding/scratch_buffer.h"
#include "encoding/segment_encoding.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/interleaved_columns.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

void interleave_chunks(std::array<Chunk, kInterleavedColumnCount> chunks, uint32_t* words) {
  const hn::ScalableTag<uint32_t> tag;
  const hn::Rebind<uint16_t, decltype(tag)> bin_tag;
  const size_t count = chunks.front().bins.size();
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= count; index += hn::Lanes(tag)) {
    auto word = hn::Zero(tag);
    for (size_t column = 0; column < chunks.size(); ++column) {
      const auto& [bins, prefetcher] = chunks[column];
      hwy::Prefetch(prefetcher.address + index * prefetcher.step / kUnrollFactor);
      word = word | hn::ShiftLeftSame(hn::PromoteTo(tag, hn::LoadU(bin_tag, &bins[index])), 8 * column);
    }
    hn::StoreU(word, tag, words + index);
  }
  for (; index < count; ++index) {
    words[index] = 0;
    for (size_t column = 0; column < chunks.size(); ++column) {
      words[index] |= uint32_t{chunks[column].bins[index]} << 8 * column;
    }
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {
namespace {

constexpr size_t kCountersPerNode = kInterleavedColumnCount * kMaxInterleavedBinCount;

HWY_INLINE void count_word(uint32_t word, uint32_t* counters) {
  for (size_t column = 0; column < kInterleavedColumnCount; ++column) {
    ++(counters + column * kMaxInterleavedBinCount)[static_cast<uint8_t>(word >> 8 * column)];
  }
}

// `prefetcher` has one step for each two offsets.
HWY_NOINLINE void count_run(const uint32_t* words, std::span<const uint16_t> offsets, uint32_t* counters,
                            Prefetcher& prefetcher) {
  auto [address, step] = prefetcher;
  size_t index = 0;
  for (; index + 2 <= offsets.size(); index += 2, address += step) {
    hwy::Prefetch(address);
    const uint32_t first_word = words[offsets[index]];
    const uint32_t second_word = words[offsets[index + 1]];
    count_word(first_word, counters);
    count_word(second_word, counters);
  }
  if (index < offsets.size()) count_word(words[offsets[index]], counters);
  prefetcher.address = address;
}

void count_lists(const uint32_t* words, const IndexLists& lists, uint32_t* counters) {
  if (!lists.has_runs()) {
    for (size_t list = 0; list < lists.get_list_count(); ++list) {
      const Range range = lists.get_list_range(list);
      for (const uint32_t position : lists.get_indices().subspan(range.begin, range.size())) {
        count_word(words[position], counters + list * kCountersPerNode);
      }
    }
  }
  lists.visit_chunk_runs([&](uint32_t first_position, std::span<const IndexLists::Run> runs) {
    const size_t row_count = runs.back().first_offset + runs.back().size - runs.front().first_offset;
    Prefetcher prefetcher{reinterpret_cast<const std::byte*>(words + first_position + kChunkPositionCount),
                          2 * kChunkPositionCount * sizeof(uint32_t) / row_count + 1};
    for (const IndexLists::Run& run : runs) {
      count_run(words + first_position, lists.get_offsets(run), counters + run.list * kCountersPerNode, prefetcher);
    }
  });
}

}  // namespace

HWY_EXPORT(interleave_chunks);

void interleave_columns(const std::array<InterleavingInput, kInterleavedColumnCount>& columns,
                        std::span<uint32_t> words) {
  constexpr size_t kPartSize = kChunkPositionCount / kInterleavedColumnCount;
  ChunkBuffer buffer;
  std::array<Chunk, kInterleavedColumnCount> chunks;
  for (size_t begin = 0; begin < words.size(); begin += kPartSize) {
    for (size_t index = 0; index < columns.size(); ++index) {
      const std::span<uint16_t> part = std::span(buffer.bins).subspan(index * kPartSize, kPartSize);
      Chunk& chunk = chunks[index] = read_chunk(columns[index].bins, {begin, words.size()}, part);
      if (columns[index].coarse_map == nullptr) continue;
      columns[index].coarse_map->map_bins(chunk.bins, part.data());
      chunk.bins = part.first(chunk.bins.size());
    }
    HWY_DYNAMIC_DISPATCH(interleave_chunks)(chunks, &words[begin]);
  }
}

void count_interleaved_columns(std::span<const uint32_t> words,
                               const std::array<uint32_t, kInterleavedColumnCount>& bin_counts, const RowLists& lists,
                               Bytes& output) {
  thread_local ScratchBuffer<uint32_t> counter_buffer;
  const size_t node_count = lists.get_node_count();
  const std::span<uint32_t> counters = counter_buffer.get_span(node_count * kCountersPerNode);
  SegmentTable& segments = SegmentTable::reset_thread_table();
  for (uint32_t class_index = 0; class_index < lists.get_class_count(); ++class_index) {
    const IndexLists& class_lists = lists.get_class_lists(class_index);
    std::ranges::fill(counters, 0);
    count_lists(words.data(), class_lists, counters.data());
    for (size_t column = 0; column < bin_counts.size(); ++column) {
      const size_t stride = HistogramShape{1, bin_counts[column]}.get_stride();
      for (size_t node = 0; node < node_count; ++node) {
        append_segment<uint32_t>(counters.subspan(node * kCountersPerNode + column * kMaxInterleavedBinCount, stride),
                                 class_lists.get_list_range(node).size(), segments.get_bytes());
        segments.finish_segment();
      }
    }
  }
  segments.append_histograms(bin_counts.size() * node_count, output);
}

}  // namespace exactsplit
#endif
