#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstdint>
#include <random>
#include <string>

namespace exactsplit {

// A fixture that forces one instruction set, and has a random generator with a fixed seed.
class SimdTargetTest : public testing::TestWithParam<int64_t> {
 public:
  static std::string get_target_name(const testing::TestParamInfo<int64_t>& info) {
    return hwy::TargetName(info.param);
  }

 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  std::mt19937_64 random_{1};
};

// Declares a suite whose TEST_P tests run on every instruction set of this machine.
#define EXACTSPLIT_SIMD_TEST_SUITE(Suite)                                                   \
  typedef SimdTargetTest Suite;                                                             \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()), \
                           SimdTargetTest::get_target_name)

}  // namespace exactsplit
