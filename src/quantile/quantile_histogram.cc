#include "quantile/quantile_histogram.h"

#include <algorithm>
#include <array>

#include "quantile/integer_encoding.h"

// Encoding: the bucket count as a varint. If it is not 0, a format byte, the first key and blocks of buckets follow.
// The format byte holds the unit shift, plus kExactFlag if the histogram's shift is 0 instead of the unit shift.
// A block is two packed arrays: the number of empty units before each bucket, and each bucket's count minus 1.
namespace exactsplit {
namespace {

using Bucket = KeyHistogram::Bucket;
using Block = std::array<uint64_t, kPackedBlockSize>;

constexpr uint8_t kExactFlag = 0x80;
constexpr uint8_t kShiftMask = 0x3F;

// Returns the smallest shift that leaves at most `max_bucket_count` distinct keys among the ascending get_key(i).
template <typename GetKey>
int find_smallest_shift(size_t key_count, size_t max_bucket_count, GetKey get_key) {
  std::array<uint32_t, 65> counts_by_width{};
  uint64_t previous_key = get_key(0);
  int shift = std::bit_width(previous_key ^ get_key(key_count - 1));
  for (size_t index = 1; index < key_count; ++index) {
    const uint64_t key = get_key(index);
    ++counts_by_width[std::bit_width(key ^ previous_key)];
    previous_key = key;
  }
  for (size_t bucket_count = 1; shift > 0; --shift) {
    bucket_count += counts_by_width[shift];
    if (bucket_count > max_bucket_count) break;
  }
  return shift;
}

// Writes buckets with ascending keys, joining those whose keys are equal. It has no data-dependent branch.
class BucketAppender {
 public:
  explicit BucketAppender(Bucket* output) : output_(output) {}

  void append_bucket(uint64_t first_key, uint64_t cumulative_count) {
    bucket_count_ += static_cast<size_t>(first_key != previous_key_);
    output_[bucket_count_ - 1] = {first_key, cumulative_count};
    previous_key_ = first_key;
  }
  [[nodiscard]] size_t get_bucket_count() const { return bucket_count_; }

 private:
  Bucket* output_;
  size_t bucket_count_ = 0;
  uint64_t previous_key_ = kInvalidKey;
};

}  // namespace

template <typename Value>
void KeyHistogram::assign_values(std::span<const Value> sorted_values) {
  const auto get_key = [&](size_t index) { return convert_to_key(sorted_values[index]); };
  const size_t value_count = sorted_values.size();
  shift_ = value_count <= max_bucket_count_ ? 0 : find_smallest_shift(value_count, max_bucket_count_, get_key);
  const uint64_t key_mask = ~uint64_t{0} << shift_;
  BucketAppender appender(resize_buckets(std::min(value_count, max_bucket_count_)));
  for (size_t index = 0; index < value_count; ++index) appender.append_bucket(get_key(index) & key_mask, index + 1);
  bucket_count_ = appender.get_bucket_count();
}

template void KeyHistogram::assign_values(std::span<const float>);
template void KeyHistogram::assign_values(std::span<const double>);

void KeyHistogram::assign_keys(std::vector<Bucket> buckets) {
  shift_ = 0;
  bucket_count_ = buckets.size();
  storage_ = std::move(buckets);
  enforce_bucket_limit();
}

void KeyHistogram::assign_sum(const KeyHistogram& left, const KeyHistogram& right) {
  shift_ = std::max(left.shift_, right.shift_);
  const uint64_t key_mask = ~uint64_t{0} << shift_;
  BucketAppender appender(resize_buckets(left.bucket_count_ + right.bucket_count_));
  std::span<const Bucket> left_buckets = left.get_buckets();
  std::span<const Bucket> right_buckets = right.get_buckets();
  uint64_t left_count = 0;
  uint64_t right_count = 0;
  while (!left_buckets.empty() && !right_buckets.empty()) {
    const uint64_t left_key = left_buckets[0].first_key & key_mask;
    const uint64_t right_key = right_buckets[0].first_key & key_mask;
    const auto left_step = static_cast<uint64_t>(left_key <= right_key);
    const auto right_step = static_cast<uint64_t>(right_key <= left_key);
    left_count = std::max(left_count, left_step * left_buckets[0].cumulative_count);
    right_count = std::max(right_count, right_step * right_buckets[0].cumulative_count);
    appender.append_bucket(std::min(left_key, right_key), left_count + right_count);
    left_buckets = left_buckets.subspan(left_step);
    right_buckets = right_buckets.subspan(right_step);
  }
  const uint64_t finished_count = left_buckets.empty() ? left_count : right_count;
  for (const Bucket& bucket : left_buckets.empty() ? right_buckets : left_buckets) {
    appender.append_bucket(bucket.first_key & key_mask, bucket.cumulative_count + finished_count);
  }
  bucket_count_ = appender.get_bucket_count();
  enforce_bucket_limit();
}

void KeyHistogram::assign_encoded(ByteReader& reader) {
  const uint64_t bucket_count = reader.read_varint();
  const size_t max_count = std::min(max_bucket_count_, reader.get_remaining().size() / 4 * kPackedBlockSize);
  if (bucket_count > max_count) {
    throw_internal("cannot decode key histogram: bucket_count={}, expected at most {}", bucket_count, max_count);
  }
  const std::span buckets(resize_buckets(bucket_count), bucket_count);
  shift_ = 0;
  if (buckets.empty()) return;

  const auto format = reader.read_fixed<uint8_t>();
  const int unit_shift = format & kShiftMask;
  if ((format & kExactFlag) == 0) shift_ = unit_shift;
  const uint64_t unit_count = ((kInvalidKey - 1) >> unit_shift) + 1;
  uint64_t position = reader.read_fixed<uint64_t>() >> unit_shift;
  uint64_t cumulative_count = 0;
  Block gaps;
  Block counts;
  for (size_t begin = 0; begin < buckets.size(); begin += kPackedBlockSize) {
    const size_t block_size = std::min(kPackedBlockSize, buckets.size() - begin);
    read_packed_array(reader, {gaps.data(), block_size});
    read_packed_array(reader, {counts.data(), block_size});
    for (size_t index = 0; index < block_size; ++index, ++position) {
      if (gaps[index] >= unit_count - position) {
        throw_internal("cannot decode key histogram: gap={}, expected less than {}", gaps[index],
                       unit_count - position);
      }
      position += gaps[index];
      cumulative_count += counts[index] + 1;
      buckets[begin + index] = {position << unit_shift, cumulative_count};
    }
  }
}

void KeyHistogram::encode_buckets(ByteWriter& writer) const {
  writer.write_varint(bucket_count_);
  if (bucket_count_ == 0) return;
  int unit_shift = shift_;
  if (shift_ == 0) {
    uint64_t used_bits = kZeroKey;
    for (const Bucket& bucket : get_buckets()) used_bits |= bucket.first_key;
    unit_shift = std::countr_zero(used_bits);
  }
  writer.write_fixed<uint8_t>(unit_shift | (shift_ == 0 ? kExactFlag : 0));
  writer.write_fixed(storage_[0].first_key);
  Bucket previous{storage_[0].first_key - (uint64_t{1} << unit_shift), 0};
  Block gaps;
  Block counts;
  for (size_t begin = 0; begin < bucket_count_; begin += kPackedBlockSize) {
    const size_t block_size = std::min(kPackedBlockSize, bucket_count_ - begin);
    for (size_t index = 0; index < block_size; ++index) {
      const Bucket bucket = storage_[begin + index];
      gaps[index] = (bucket.first_key - previous.first_key - 1) >> unit_shift;
      counts[index] = bucket.cumulative_count - previous.cumulative_count - 1;
      previous = bucket;
    }
    write_packed_array({gaps.data(), block_size}, writer);
    write_packed_array({counts.data(), block_size}, writer);
  }
}

Bucket* KeyHistogram::resize_buckets(size_t bucket_count) {
  if (storage_.size() < bucket_count) storage_.resize(bucket_count);
  bucket_count_ = bucket_count;
  return storage_.data();
}

void KeyHistogram::enforce_bucket_limit() {
  if (bucket_count_ <= max_bucket_count_) return;
  shift_ =
      find_smallest_shift(bucket_count_, max_bucket_count_, [&](size_t index) { return storage_[index].first_key; });
  const uint64_t key_mask = ~uint64_t{0} << shift_;
  BucketAppender appender(storage_.data());
  for (const Bucket bucket : get_buckets())
    appender.append_bucket(bucket.first_key & key_mask, bucket.cumulative_count);
  bucket_count_ = appender.get_bucket_count();
}

}  // namespace exactsplit
