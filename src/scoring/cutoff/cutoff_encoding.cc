#include "model/column.h"
#include "scoring/count_encoding.h"
#include "scoring/cutoff/cutoff_search.h"

namespace exactsplit {
namespace {

void write_optional_index(ByteWriter& writer, std::optional<uint32_t> index) {
  writer.write_varint(index ? *index + 1 : 0);
}

std::optional<uint32_t> read_optional_index(ByteReader& reader, std::string_view name, uint32_t index_count) {
  const uint64_t value = read_bounded_varint(reader, name, index_count);
  if (value == 0) return std::nullopt;
  return value - 1;
}

}  // namespace

Bytes encode_cutoff_result(const CutoffResult& result) {
  ByteWriter writer;
  writer.write_varint(static_cast<uint64_t>(result.status));
  write_optional_index(writer, result.edge_index);
  write_optional_index(writer, result.treatment);
  write_counts(writer, result.counts);
  writer.write_fixed(result.value);
  write_sums(writer, result.sums);
  return writer.take_bytes();
}

CutoffResult decode_cutoff_result(ByteView bytes) {
  ByteReader reader(bytes);
  CutoffResult result;
  result.status = static_cast<CutoffStatus>(
      read_bounded_varint(reader, "status", static_cast<uint64_t>(CutoffStatus::kInfeasible)));
  result.edge_index = read_optional_index(reader, "edge_index", kMaxEdgeCount);
  result.treatment = read_optional_index(reader, "treatment", kMaxTreatmentCount);
  result.counts = read_counts(reader);
  result.value = reader.read_fixed<double>();
  result.sums = read_sums(reader, result.counts);
  return result;
}

}  // namespace exactsplit
