#include "common/error.h"
#include "model/policy.h"
#include "scoring/policy/policy_check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    const exactsplit::Policy policy = exactsplit::parse_policy({reinterpret_cast<const char*>(data), size});
    exactsplit::encode_policy(policy);
    exactsplit::check_policy_counts(policy);
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
