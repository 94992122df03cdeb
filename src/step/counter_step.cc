#include "step/counter_step.h"

namespace exactsplit {

Bytes encode_counters(const Counters& counters) {
  ByteWriter writer;
  for (const uint64_t counter : counters) writer.write_varint(counter);
  return writer.take_bytes();
}

Counters sum_encoded_counters(std::span<const ByteView> partials) {
  Counters sums;
  for (ByteReader reader(partials.front()); !reader.is_at_end();) sums.push_back(reader.read_varint());
  for (const ByteView partial : partials.subspan(1)) {
    ByteReader reader(partial);
    for (uint64_t& sum : sums) sum += reader.read_varint();
  }
  return sums;
}

Counters CounterStep::read_decision(const ResultEntries& decision) {
  const ByteView sum = get_sum(decision);
  return sum_encoded_counters({&sum, 1});
}

Bytes CounterStep::compute_partial(const TileTask& /*task*/, RowRange shard) {
  return encode_counters(count_shard_(shard));
}

Bytes CounterStep::merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) {
  return encode_counters(sum_encoded_counters(partials));
}

}  // namespace exactsplit
