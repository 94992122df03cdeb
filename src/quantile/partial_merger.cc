#include "quantile/partial_merger.h"

#include <bit>
#include <utility>

#include "quantile/integer_encoding.h"

namespace exactsplit {

PartialMerger::PartialMerger(const SearchState& state, std::span<const ByteView> partials)
    : count_array_size_(state.compute_count_array_size()),
      readers_(partials.begin(), partials.end()),
      histograms_(std::bit_width(partials.size()), KeyHistogram(state.max_bucket_count)),
      sum_(state.max_bucket_count) {}

std::vector<uint64_t> PartialMerger::read_counts() { return sum_count_arrays<uint64_t>(readers_, count_array_size_); }

void PartialMerger::copy_counts(ByteWriter& writer) { merge_count_arrays(readers_, count_array_size_, writer); }

const KeyHistogram& PartialMerger::read_histogram() {
  // A balanced merge tree, traversed with a stack of O(log n) histograms.
  size_t stack_size = 0;
  for (size_t input_count = 1; input_count <= readers_.size(); ++input_count) {
    histograms_[stack_size++].assign_encoded(readers_[input_count - 1]);
    const size_t final_size = input_count == readers_.size() ? 1 : std::popcount(input_count);
    for (; stack_size > final_size; --stack_size) {
      if (histograms_[stack_size - 1].get_buckets().empty()) continue;
      sum_.assign_sum(histograms_[stack_size - 2], histograms_[stack_size - 1]);
      std::swap(sum_, histograms_[stack_size - 2]);
    }
  }
  return histograms_[0];
}

}  // namespace exactsplit
