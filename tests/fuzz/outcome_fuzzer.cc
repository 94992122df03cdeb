#include "worker/job_store/job_record.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    exactsplit::decode_outcome({reinterpret_cast<const char*>(data), size});
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
