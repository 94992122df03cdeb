#include "jobs/apply/output_timeout.h"

#include <gtest/gtest.h>

#include <future>

#include "unit/error_matcher.h"
#include "unit/wait_until.h"

namespace exactsplit {
namespace {

using namespace std::chrono_literals;

bool wait_for_overdue_operations(const std::string& output_uri) {
  return wait_until([&] {
    try {
      run_output_operation(output_uri, 1h, [] {});
      return true;
    } catch (const Error&) {
      return false;
    }
  });
}

TEST(OutputTimeoutTest, OverdueRefusalDoublesTheTimeout) {
  for (const char* expected_message : {"timeout=1 ms", "timeout=2 ms"}) {
    std::promise<void> release;
    const auto refuse = [released = release.get_future().share()] {
      released.wait();
      throw_refused("not empty");
    };
    EXPECT_THAT([&] { run_output_operation("refusing", 1ms, refuse); },
                throws_error(ErrorKind::kUnavailable, expected_message));
    release.set_value();
    EXPECT_TRUE(wait_for_overdue_operations("refusing"));
  }
}

TEST(OutputTimeoutTest, BlockedOperationFailsOnlyItsOutputAndDoublesItsTimeout) {
  for (const char* expected_message : {"timeout=1 ms", "timeout=2 ms"}) {
    std::promise<void> release;
    const auto block = [released = release.get_future().share()] { released.wait(); };
    EXPECT_THAT([&] { run_output_operation("slow", 1ms, block); },
                throws_error(ErrorKind::kUnavailable, expected_message));
    EXPECT_THAT([] { run_output_operation("slow", 1h, [] {}); }, throws_error(ErrorKind::kUnavailable, "still runs"));
    EXPECT_THAT([] { run_output_operation("other", 1h, [] { throw_refused("invalid"); }); },
                throws_error(ErrorKind::kRefused, "invalid"));
    release.set_value();
    EXPECT_TRUE(wait_for_overdue_operations("slow"));
  }
}

}  // namespace
}  // namespace exactsplit
