#include "jobs/train/fingerprint_step.h"

namespace exactsplit {
namespace {

Bytes encode_fingerprint(const Fingerprint& fingerprint) {
  ByteWriter writer;
  writer.write_fixed(fingerprint.low);
  writer.write_fixed(fingerprint.high);
  return writer.take_bytes();
}

Fingerprint decode_fingerprint(ByteView encoded) {
  ByteReader reader(encoded);
  return {.low = reader.read_fixed<uint64_t>(), .high = reader.read_fixed<uint64_t>()};
}

class FingerprintStep final : public SummaryStep {
 public:
  FingerprintStep(const ShardFingerprints& fingerprints, ProgressRange progress)
      : SummaryStep("fingerprint", progress), fingerprints_(fingerprints) {}

  Bytes compute_partial(const TileTask& /*task*/, RowRange shard) override {
    return encode_fingerprint(fingerprints_.compute_fingerprint(shard));
  }

  Bytes export_shard_state(RowRange shard) override { return fingerprints_.export_row_sums(shard); }

  void import_shard_state(RowRange shard, ByteView state) override { fingerprints_.import_row_sums(shard, state); }

  [[nodiscard]] Bytes convert_shard_state(RowRange shard, ByteView state, RowRange rows) const override {
    return convert_row_sums(shard, state, rows);
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    Fingerprint sum;
    for (const ByteView partial : partials) sum += decode_fingerprint(partial);
    return encode_fingerprint(sum);
  }

 private:
  const ShardFingerprints& fingerprints_;
};

}  // namespace

std::unique_ptr<SummaryStep> create_fingerprint_step(const ShardFingerprints& fingerprints, ProgressRange progress) {
  return std::make_unique<FingerprintStep>(fingerprints, progress);
}

std::string read_fingerprint_decision(const ResultEntries& decision) {
  return decode_fingerprint(SummaryStep::get_sum(decision)).to_string();
}

}  // namespace exactsplit
