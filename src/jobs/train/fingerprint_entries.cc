#include "jobs/train/fingerprint_entries.h"

namespace exactsplit {
namespace {

constexpr uint64_t kFirstKey = uint64_t{1} << 63;

}  // namespace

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

void add_fingerprint_entry(size_t index, const Fingerprint& terms, ResultEntries& entries) {
  entries[kFirstKey + index] = encode_fingerprint(terms);
}

void add_fingerprint_entries(const ColumnSums& column_sums, ColumnSpan columns, std::span<const uint64_t> sums,
                             ResultEntries& entries) {
  for (size_t index = 0; index < columns.size(); ++index) {
    add_fingerprint_entry(column_sums.find_column_index(*columns[index]),
                          hash_column_sum(columns[index]->name, sums[index]), entries);
  }
}

Fingerprint sum_fingerprint_entries(const ResultEntries& decision) {
  Fingerprint sum;
  for (auto entry = decision.lower_bound(kFirstKey); entry != decision.end(); ++entry)
    sum += decode_fingerprint(entry->second);
  return sum;
}

}  // namespace exactsplit
