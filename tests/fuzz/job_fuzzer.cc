#include <nlohmann/json.hpp>

#include "common/error.h"
#include "model/job.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    exactsplit::parse_job(exactsplit::parse_job_document({reinterpret_cast<const char*>(data), size}));
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
