#include "audit/bundle.h"

#include "common/file.h"
#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

Bytes read_golden_bundle(const std::string& name) { return read_file("tests/golden/" + name + ".bundle").value(); }

TEST(BundleTest, EncodesGoldenBundleToItsOwnBytes) {
  const Bytes bytes = read_golden_bundle("numeric");
  EXPECT_EQ(encode_bundle(decode_bundle(bytes)), bytes);
}

TEST(BundleTest, RefusesEveryTruncationAndEveryChangedByte) {
  const Bytes bytes = read_golden_bundle("numeric");
  for (size_t index = 0; index < bytes.size(); ++index) {
    Bytes changed = bytes;
    changed[index] ^= 1;
    ASSERT_THAT([&] { decode_bundle(changed); }, throws_error(ErrorKind::kRefused, "invalid bundle")) << index;
    ASSERT_THAT([&] { decode_bundle(bytes.substr(0, index)); }, throws_error(ErrorKind::kRefused, "invalid bundle"));
  }
}

TEST(BundleTest, RefusesSectionOfAnotherJobDespiteCorrectChecksum) {
  const Bundle other = decode_bundle(read_golden_bundle("categorical"));
  for (const auto section : {&Bundle::outcome, &Bundle::policy, &Bundle::inventory, &Bundle::manifest}) {
    Bundle bundle = decode_bundle(read_golden_bundle("numeric"));
    bundle.*section = other.*section;
    EXPECT_THAT([&] { decode_bundle(encode_bundle(bundle)); }, throws_error(ErrorKind::kRefused, "the outcome cites"));
  }
}

}  // namespace
}  // namespace exactsplit
