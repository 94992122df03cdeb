#include "worker/engine/crash_history.h"

#include <gmock/gmock.h>

namespace exactsplit {
namespace {

using testing::ElementsAre;

const RangeSet kRows({100, 200});
const std::vector<WorkerIdentity> kOneMachine{{1, "a:1"}, {2, "a:2"}};
const std::vector<WorkerIdentity> kTwoMachines{{1, "a:1"}, {2, "a:2"}, {3, "b:1"}};

wire::CrashRecord create_crash(const std::string& address, int64_t start_time_ms) {
  wire::CrashRecord crash;
  *crash.add_rows() = encode_range({100, 200});
  crash.set_api_address(address);
  crash.set_start_time_ms(start_time_ms);
  crash.set_crash_time_ms(start_time_ms + 10);
  return crash;
}

TEST(CrashHistoryTest, SuspectsOneMachineInsteadOfItsRows) {
  for (const int64_t start_time_ms : {0, 20}) {
    const CrashHistory history =
        assess_crashes({create_crash("a:1", 0), create_crash("a:3", start_time_ms)}, kTwoMachines);
    EXPECT_TRUE(history.refused_rows.empty());
    EXPECT_EQ(history.crashing_rows, kRows);
    EXPECT_THAT(history.suspected_readers, ElementsAre(1, 2));
  }
}

TEST(CrashHistoryTest, SuspectsRestartedWorkerOfOnlyMachine) {
  const CrashHistory history = assess_crashes({create_crash("a:1", 20), create_crash("a:1", 0)}, kOneMachine);
  EXPECT_TRUE(history.refused_rows.empty());
  EXPECT_THAT(history.suspected_readers, ElementsAre(1));
}

TEST(CrashHistoryTest, RefusesRowsThatCrashIndependentReaders) {
  const wire::CrashRecord crash = create_crash("a:1", 0);
  EXPECT_EQ(assess_crashes({crash, create_crash("b:1", 20)}, kTwoMachines).refused_rows, kRows);
  EXPECT_EQ(assess_crashes({crash, create_crash("a:2", 5)}, kOneMachine).refused_rows, kRows);
  EXPECT_EQ(assess_crashes({crash, create_crash("a:1", 20), create_crash("a:1", 40)}, kTwoMachines).refused_rows,
            kRows);
}

TEST(CrashHistoryTest, RefusesFileAfterThreeCrashesUnlessOneMachineOrWorkerHasAll) {
  const auto find_files = [](std::vector<wire::CrashRecord> crashes, const std::vector<WorkerIdentity>& workers,
                             uint64_t file_end = 200) {
    for (uint64_t index = 0; index < crashes.size(); ++index)
      *crashes[index].mutable_rows(0) = encode_range({100 + 10 * index, 110 + 10 * index});
    return find_crashing_files(crashes, workers, {{0, 100}, {100, file_end}, {file_end, 300}});
  };
  const std::vector concurrent{create_crash("a:1", 0), create_crash("a:2", 0), create_crash("a:3", 0)};
  EXPECT_EQ(find_files(concurrent, kOneMachine), kRows);
  EXPECT_EQ(find_files({concurrent[0], concurrent[1], create_crash("b:1", 0)}, kTwoMachines), kRows);
  EXPECT_TRUE(find_files(concurrent, kOneMachine, 120).empty());
  EXPECT_TRUE(find_files(concurrent, kTwoMachines).empty());
  EXPECT_TRUE(find_files({concurrent[0], create_crash("b:1", 0)}, kTwoMachines).empty());
  EXPECT_TRUE(find_files({concurrent[0], create_crash("a:1", 20), create_crash("a:1", 40)}, kOneMachine).empty());
}

TEST(CrashHistoryTest, RefusesInventoryOnlyAfterThreeCrashesOnDifferentFiles) {
  std::vector<wire::CrashRecord> crashes;
  for (const std::string name : {"a", "b", "c"}) {
    EXPECT_TRUE(assess_inventory_crashes(crashes, kTwoMachines).refused_uris.empty());
    crashes.push_back(create_crash(name + ":1", 0));
    crashes.back().clear_rows();
    crashes.back().set_uri(name);
  }
  EXPECT_THAT(assess_inventory_crashes(crashes, kTwoMachines).refused_uris, ElementsAre("a", "b", "c"));
}

TEST(CrashHistoryTest, CountsCrashesOfReplacedFileSeparately) {
  std::vector crashes{create_crash("a:1", 0), create_crash("b:1", 0), create_crash("c:1", 0)};
  crashes[0].set_file_version("old");
  crashes[1].set_file_version("old");
  crashes[2].set_file_version("new");
  EXPECT_THAT(find_crashing_versions(crashes, kTwoMachines), ElementsAre(testing::Pair("", "old")));
}

TEST(CrashHistoryTest, RefusesVersionAfterThreeConcurrentCrashesOnOneOfTwoMachines) {
  std::vector<wire::CrashRecord> crashes;
  for (const std::string address : {"a:1", "a:2", "a:3"}) {
    EXPECT_TRUE(find_crashing_versions(crashes, kTwoMachines).empty());
    crashes.push_back(create_crash(address, 0));
  }
  EXPECT_EQ(find_crashing_versions(crashes, kTwoMachines).size(), 1);
}

TEST(CrashHistoryTest, ReadsRecordsOfEarlierReleases) {
  wire::CrashRecord crash;
  ASSERT_TRUE(crash.ParseFromString(encode_range_set(kRows).SerializeAsString()));
  EXPECT_EQ(assess_crashes({crash, crash}, kOneMachine).refused_rows, kRows);
}

}  // namespace
}  // namespace exactsplit
