#include "worker/engine/crash_reporter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <optional>

#include "unit/temporary_directory.h"
#include "worker/engine/crash_history.h"
#include "worker/engine/recovery_store.h"

namespace exactsplit {
namespace {

constexpr const char* kStoreVariable = "CRASH_REPORTER_TEST_STORE";

class CrashReporterDeathTest : public testing::Test {
 protected:
  // A fork of this multithreaded process must not start threads, so each child executes the test program again.
  CrashReporterDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
  ~CrashReporterDeathTest() override { unsetenv(kStoreVariable); }

  // The parent creates the directory, and its children inherit the path.
  std::unique_ptr<Store> open_shared_store() {
    if (const char* path = std::getenv(kStoreVariable)) return open_store(path);
    setenv(kStoreVariable, directory_.emplace().get_path().c_str(), 1);
    return open_store(directory_->get_path());
  }

  void crash_while_reading(Incarnation incarnation, RowRange rows, void (*crash)()) {
    const CrashReporter reporter(
        [&](const ReadingScope& scope) { recovery_store_.store_crash({incarnation}, 0, scope.get_rows()); });
    const ReadingScope scope(job_id_, rows);
    crash();
  }

  std::string job_id_ = "job";
  std::optional<TemporaryDirectory> directory_;
  std::unique_ptr<Store> store_ = open_shared_store();
  RecoveryStore recovery_store_{*store_, job_id_};
};

TEST_F(CrashReporterDeathTest, RecordsTheRowsThatCrashedTwoReaders) {
  EXPECT_DEATH(crash_while_reading(1, {100, 200}, std::abort), "");
  EXPECT_EQ(recovery_store_.load_crashes().size(), 1);
  EXPECT_TRUE(assess_crashes(recovery_store_.load_crashes(), {}).refused_rows.empty());
  EXPECT_DEATH(crash_while_reading(2, {150, 300}, std::abort), "");
  EXPECT_EQ(assess_crashes(recovery_store_.load_crashes(), {}).refused_rows, RangeSet({150, 200}));
}

TEST_F(CrashReporterDeathTest, IgnoresASignalFromAnotherProcess) {
  const auto receive_signal = [] {
    // ThreadSanitizer deadlocks on a signal within fork, so the child waits until the parent closes a pipe.
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    const bool is_child = fork() == 0;
    close(descriptors[1]);
    if (char byte = 0; is_child && read(descriptors[0], &byte, 1) == 0) _exit(kill(getppid(), SIGABRT));
    while (true) pause();
  };
  EXPECT_DEATH(crash_while_reading(1, {100, 200}, receive_signal), "");
  EXPECT_TRUE(recovery_store_.load_crashes().empty());
}

}  // namespace
}  // namespace exactsplit
