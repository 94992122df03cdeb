#include "worker/engine/crash_reporter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "unit/temporary_directory.h"
#include "worker/engine/recovery_store.h"

namespace exactsplit {
namespace {

class CrashReporterDeathTest : public testing::Test {
 protected:
  void crash_while_reading(Incarnation incarnation, RowRange rows, void (*crash)()) {
    const CrashReporter reporter(
        [&](const ReadingScope& scope) { recovery_store_.store_crash(incarnation, scope.get_rows()); });
    const ReadingScope scope(job_id_, rows);
    crash();
  }

  std::string job_id_ = "job";
  TemporaryDirectory directory_;
  std::unique_ptr<Store> store_ = open_store(directory_.get_path());
  RecoveryStore recovery_store_{*store_, job_id_};
};

TEST_F(CrashReporterDeathTest, RecordsTheRowsThatCrashedTwoReaders) {
  EXPECT_DEATH(crash_while_reading(1, {100, 200}, std::abort), "");
  EXPECT_TRUE(recovery_store_.load_crashes().has_crashed_reader);
  EXPECT_TRUE(recovery_store_.load_crashes().repeated_rows.empty());
  EXPECT_DEATH(crash_while_reading(2, {150, 300}, std::abort), "");
  EXPECT_EQ(recovery_store_.load_crashes().repeated_rows, RangeSet({150, 200}));
}

TEST_F(CrashReporterDeathTest, IgnoresASignalFromAnotherProcess) {
  const auto receive_signal = [] {
    if (fork() == 0) _exit(kill(getppid(), SIGABRT));
    while (true) pause();
  };
  EXPECT_DEATH(crash_while_reading(1, {100, 200}, receive_signal), "");
  EXPECT_FALSE(recovery_store_.load_crashes().has_crashed_reader);
}

}  // namespace
}  // namespace exactsplit
