#include "worker/access/token_registry.h"

#include "common/file.h"
#include "common/hash.h"
#include "store/store.h"
#include "unit/error_matcher.h"
#include "unit/temporary_directory.h"
#include "worker/access/denial_quota.h"

namespace exactsplit {
namespace {

class TokenRegistryTest : public testing::Test {
 protected:
  const TemporaryDirectory directory_;
  const std::unique_ptr<Store> store_ = open_store(directory_.get_path());
  TokenRegistry registry_{*store_, "cluster"};
  const UserToken token_{.digest = compute_sha256("secret"), .name = "alice", .input_prefixes = {"/data/"}};
};

TEST_F(TokenRegistryTest, FindsNewTokenAtOnceAndOnlyInItsCluster) {
  EXPECT_EQ(registry_.find_token("secret"), nullptr);
  TokenRegistry(*store_, "cluster").add_token(token_);
  EXPECT_THAT(registry_.find_token("secret"), testing::Pointee(token_));
  EXPECT_EQ(registry_.find_token(token_.digest), nullptr);
  EXPECT_EQ(TokenRegistry(*store_, "other").find_token("secret"), nullptr);
}

TEST_F(TokenRegistryTest, RepeatedCreationNeitherRestoresNorChangesToken) {
  registry_.add_token(token_);
  registry_.revoke_token(token_);
  registry_.add_token(token_);
  EXPECT_TRUE(registry_.find_token("secret")->is_revoked);
  UserToken changed_token = token_;
  changed_token.role = UserRole::kAdmin;
  EXPECT_THAT([&] { registry_.add_token(changed_token); }, throws_error(ErrorKind::kRefused, "other settings"));
}

TEST_F(TokenRegistryTest, IgnoresCorruptToken) {
  registry_.add_token(token_);
  replace_file(directory_.get_path() / "tokens/cluster" / compute_sha256("other"), "corrupt");
  EXPECT_EQ(registry_.find_token("other"), nullptr);
  EXPECT_NE(registry_.find_token("secret"), nullptr);
}

TEST(DenialQuotaTest, CountsEachNameAndDaySeparately) {
  DenialQuota quota;
  const std::chrono::sys_days day(std::chrono::days(20000));
  uint64_t logged_count = 0;
  for (int index = 0; index < 1024; ++index) logged_count += quota.count_denial("alice", day) ? 1 : 0;
  EXPECT_EQ(logged_count, DenialQuota::kLoggedCount + 4);
  EXPECT_EQ(quota.count_denial("bob", day), 1);
  EXPECT_EQ(quota.count_denial("alice", day + std::chrono::days(1)), 1);
}

}  // namespace
}  // namespace exactsplit
