#include "common/processor.h"

#include <gtest/gtest.h>

#include "common/error.h"

namespace exactsplit {
namespace {

TEST(ProcessorTest, RefusesProcessorsBeforeNehalem) {
  constexpr uint32_t kPenrynFeatures = 0x0008e3bd;
  constexpr uint32_t kNehalemFeatures = 0x0098e3bd;
  EXPECT_THROW(check_processor_features(kPenrynFeatures), Error);
  EXPECT_NO_THROW(check_processor_features(kNehalemFeatures));
  EXPECT_NO_THROW(check_processor_features(read_processor_features()));
}

}  // namespace
}  // namespace exactsplit
