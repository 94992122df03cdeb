#include "net/tls/credentials.h"

#include <unistd.h>

#include <future>

#include "unit/error_matcher.h"
#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

TEST(CredentialsTest, GivesConcurrentCreatorsOnePrivateFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "new/credentials";
  std::vector<std::future<Credentials>> results(8);
  for (auto& result : results) result = std::async(std::launch::async, load_or_create_credentials, path);
  const Credentials expected = load_or_create_credentials(path);
  for (auto& result : results) EXPECT_EQ(result.get(), expected);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST(CredentialsTest, RefusesMissingOrGroupReadableFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "credentials";
  EXPECT_THAT([&] { load_credentials(path); }, throws_error(ErrorKind::kRefused, "does not exist"));
  load_or_create_credentials(path);
  ASSERT_TRUE(::geteuid() != 0 || ::chown(path.c_str(), 65534, 65534) == 0);  // Root's file may be group-readable.
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT([&] { load_credentials(path); }, throws_error(ErrorKind::kRefused, "mode=0640"));
}

TEST(CredentialsTest, DecodesWholeEncodingAndRefusesEveryTruncation) {
  const Credentials credentials = generate_credentials();
  const Bytes bytes = encode_credentials(credentials);
  EXPECT_EQ(decode_credentials(bytes), credentials);
  for (size_t size = 0; size + 1 < bytes.size(); ++size) {
    EXPECT_THAT([&] { decode_credentials(bytes.substr(0, size)); }, throws_error(ErrorKind::kRefused, "credentials"));
  }
}

TEST(CredentialsTest, RotationStepsSurviveEncodingAndAcceptAdjacentSteps) {
  const Credentials original = generate_credentials();
  Credentials previous = original;
  for (const RotationStep step : {RotationStep::kAdd, RotationStep::kSwitch, RotationStep::kFinish}) {
    const Credentials rotated = rotate_credentials(previous, step);
    EXPECT_EQ(decode_credentials(encode_credentials(rotated)), rotated);
    EXPECT_EQ(rotate_credentials(rotated, step), rotated);
    EXPECT_THAT(rotated.list_accepted_tokens(), testing::Contains(previous.token));
    EXPECT_THAT(previous.list_accepted_tokens(), testing::Contains(rotated.token));
    const Credentials token_file = generate_token_file(rotated);
    EXPECT_EQ(decode_credentials(encode_credentials(token_file)), token_file);
    previous = rotated;
  }
  EXPECT_EQ(previous.cluster_id, original.cluster_id);
  EXPECT_THAT(previous.list_accepted_tokens(), testing::ElementsAre(testing::Ne(original.token)));
  EXPECT_THAT(previous.join_ca_certificates(), testing::Not(testing::HasSubstr(original.ca_certificate_pem)));
}

}  // namespace
}  // namespace exactsplit
