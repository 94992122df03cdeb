#include "scoring/cutoff_search.h"
#include "scoring/feature_bounds.h"
#include "scoring/split.h"
#include "unit/scoring/search_fixture.h"

// The first byte selects a criterion, under which two splits are compared, or else another decoder.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const Bytes bytes(data, data + size);
  ByteReader reader(bytes);
  try {
    const int selector = reader.read_fixed<uint8_t>() % 8;
    const auto criterion = static_cast<Criterion>(selector);
    if (selector == 7) {
      FeatureBounds(16).add_encoded_bounds(reader.get_remaining());
    } else if (criterion > Criterion::kDeltaDeltaP) {
      decode_cutoff_result(reader.get_remaining());
    } else {
      const ByteView candidate = reader.read_string();
      is_better_split(create_search_settings(criterion, 2), candidate, reader.get_remaining());
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
