#include "step/counter_step.h"

namespace exactsplit {
namespace {

Bytes encode_counters(const Counters& counters) {
  ByteWriter writer;
  for (const uint64_t counter : counters) writer.write_varint(counter);
  return writer.take_bytes();
}

Counters decode_counters(ByteView bytes) {
  Counters counters;
  for (ByteReader reader(bytes); !reader.is_at_end();) counters.push_back(reader.read_varint());
  return counters;
}

}  // namespace

Counters CounterStep::read_decision(const ResultEntries& decision) { return decode_counters(get_sum(decision)); }

Bytes CounterStep::compute_partial(const TileTask& /*task*/, RowRange shard) {
  return encode_counters(count_shard_(shard));
}

Bytes CounterStep::merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) {
  Counters sums = decode_counters(partials.front());
  for (const ByteView partial : partials.subspan(1)) {
    ByteReader reader(partial);
    for (uint64_t& sum : sums) sum += reader.read_varint();
  }
  return encode_counters(sums);
}

}  // namespace exactsplit
