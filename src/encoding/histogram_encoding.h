#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "encoding/histogram_view.h"

// The adaptive encoding of one (feature, node) histogram. The shape is not encoded.
//
// A function with an `output` parameter appends the encoded histogram with a length prefix. ByteReader::read_string
// removes that prefix and returns the ByteView that the other functions take. Malformed input throws kInternal.
// All functions are thread-safe.
namespace exactsplit {

void encode_histogram(HistogramView<const uint32_t> histogram, Bytes& output);
void encode_histogram(HistogramView<const uint64_t> histogram, Bytes& output);

// Encodes the sum of `inputs` in few bytes, for sending. Counts have 64 bits.
void merge_histograms(HistogramShape shape, std::span<const ByteView> inputs, Bytes& output);

// Overwrites `sum`, padding included, with the sum of `inputs`. Throws kInternal if the total of a class does not fit
// in the count type.
void decode_histograms(std::span<const ByteView> inputs, HistogramView<uint32_t> sum);
void decode_histograms(std::span<const ByteView> inputs, HistogramView<uint64_t> sum);

// Overwrites `sibling` with `parent` minus `child`. The views have equal shapes, and may be the same memory. The count
// type must hold the totals of `parent`.
void subtract_histogram(ByteView parent, HistogramView<const uint32_t> child, HistogramView<uint32_t> sibling);
void subtract_histogram(ByteView parent, HistogramView<const uint64_t> child, HistogramView<uint64_t> sibling);

// Returns an estimate, for flow control, of the encoded size in bytes of a histogram of `row_count` rows. It is
// rarely exceeded, but is not a bound.
size_t estimate_encoded_size(HistogramShape shape, uint64_t row_count);

}  // namespace exactsplit
