#include "scoring/cutoff/cutoff_search.h"
#include "scoring/randomization/confounding.h"
#include "scoring/split/split_entry.h"
#include "unit/scoring/search_fixture.h"

// The first byte selects a criterion, under which two entries are merged, or else another decoder.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const Bytes bytes(data, data + size);
  ByteReader reader(bytes);
  try {
    const int selector = reader.read_fixed<uint8_t>() % 10;
    const auto criterion = static_cast<Criterion>(selector);
    if (selector == 9) {
      Bytes merged(reader.read_string());
      merge_confounding_entry(reader.get_remaining(), merged);
    } else if (criterion > Criterion::kAuto) {
      decode_cutoff_result(reader.get_remaining());
    } else {
      Bytes merged(reader.read_string());
      merge_split_entry(create_search_settings(criterion, 2), reader.get_remaining(), merged);
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
