#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "quantile/quantile_keys.h"

namespace exactsplit {

// Counts keys in aligned buckets of 2^shift keys. `shift` is the smallest for which at most
// `max_bucket_count` buckets are not empty, so the histogram depends only on the multiset of keys, not on how it was
// merged. With a shift of 0 it lists the distinct keys. Not thread-safe.
class KeyHistogram {
 public:
  struct Bucket {
    uint64_t first_key;
    uint64_t cumulative_count;  // The keys in this bucket and in those before it.
  };

  // `max_bucket_count` is at least 2.
  explicit KeyHistogram(size_t max_bucket_count) : max_bucket_count_(max_bucket_count) {}

  // Value is float or double.
  template <typename Value>
  void assign_values(std::span<const Value> sorted_values);

  // `buckets` are the distinct keys in ascending order.
  void assign_keys(std::vector<Bucket> buckets);

  // Neither argument is this histogram.
  void assign_sum(const KeyHistogram& left, const KeyHistogram& right);

  // Reads what encode_buckets wrote. Throws kInternal if it is malformed.
  void assign_encoded(ByteReader& reader);

  // Writes about two bytes for each bucket.
  void encode_buckets(ByteWriter& writer) const;

  // Returns the non-empty buckets in ascending order.
  [[nodiscard]] std::span<const Bucket> get_buckets() const { return {storage_.data(), bucket_count_}; }
  [[nodiscard]] int get_shift() const { return shift_; }
  [[nodiscard]] uint64_t get_key_count() const {
    return bucket_count_ == 0 ? 0 : get_buckets().back().cumulative_count;
  }

 private:
  // Sets the number of buckets and returns them, with unspecified content.
  Bucket* resize_buckets(size_t bucket_count);
  void enforce_bucket_limit();

  size_t max_bucket_count_;
  int shift_ = 0;
  size_t bucket_count_ = 0;
  std::vector<Bucket> storage_;
  std::vector<uint32_t> run_ends_;
};

}  // namespace exactsplit
