#include "simulation/model_shard_states.h"

namespace exactsplit {

uint64_t ModelShardStates::count_missing_tiles(RowRange shard, uint64_t tile_count) {
  uint64_t missing_count = 0;
  for (uint64_t tile_index = 0; tile_index < tile_count; ++tile_index) {
    RangeSet covered_rows;
    for (const auto& [rows, tiles] : states_[shard]) {
      if (tiles.contains(tile_index)) covered_rows.insert(rows);
    }
    if (covered_rows != RangeSet(shard)) ++missing_count;
  }
  return missing_count;
}

Bytes ModelShardStates::export_state(RowRange shard) {
  ByteWriter writer;
  for (const auto& [rows, tiles] : std::exchange(states_[shard], {})) {
    writer.write_fixed(rows.begin);
    writer.write_fixed(rows.end);
    writer.write_string(encode_range_set(tiles).SerializeAsString());
  }
  return writer.take_bytes();
}

void ModelShardStates::import_state(RowRange shard, ByteView state) {
  for (ByteReader reader(state); !reader.is_at_end();) {
    const RowRange rows = shard.compute_intersection({reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()});
    wire::RangeSet tiles;
    if (tiles.ParseFromString(reader.read_string()) && !rows.empty())
      states_[shard][rows].insert(decode_range_set(tiles));
  }
}

Bytes ModelShardStates::slice_state(ByteView state, RowRange rows) {
  ModelShardStates states;
  states.import_state(rows, state);
  return states.export_state(rows);
}

}  // namespace exactsplit
