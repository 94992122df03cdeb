#include "blocks/page_fault_budget.h"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

namespace exactsplit {
namespace {

constexpr uint64_t kBudgetBlockBytes = PageFaultBudget::kPageBytes / 8;
constexpr size_t kPassBlockCount = 16'000;
// For each byte.
constexpr double kCheapFaultSeconds = 0.15e-9;
constexpr double kExpensiveFaultSeconds = 2e-9;

class PageFaultBudgetTest : public testing::Test {
 protected:
  // Returns the number of blocks that stay in memory.
  size_t run_pass(size_t block_count, double wait_seconds_per_byte = 0, bool is_new = true) {
    size_t kept_count = 0;
    for (size_t index = 0; index < block_count; ++index) {
      if (budget_.should_keep_block(kBudgetBlockBytes, wait_seconds_per_byte * kBudgetBlockBytes, is_new)) ++kept_count;
    }
    return kept_count;
  }

  void run_idle_tasks(size_t max_count) {
    for (; max_count > 0 && !idle_tasks_.empty(); --max_count) {
      const std::function<void()> task = std::move(idle_tasks_.front());
      idle_tasks_.pop_front();
      task();
    }
  }

  std::optional<double> prefault_page() {
    if (page_count_ >= max_page_count_) return std::nullopt;
    ++page_count_;
    return fault_seconds_ * PageFaultBudget::kPageBytes;
  }

  double fault_seconds_ = kExpensiveFaultSeconds;
  size_t page_count_ = 0;
  size_t max_page_count_ = SIZE_MAX;
  std::deque<std::function<void()>> idle_tasks_;
  PageFaultBudget budget_{[this] { return prefault_page(); },
                          [this](std::function<void()> task) { idle_tasks_.push_back(std::move(task)); }};
};

TEST_F(PageFaultBudgetTest, KeepsAllBlocksIfFaultsAreCheap) {
  fault_seconds_ = kCheapFaultSeconds;
  EXPECT_EQ(run_pass(kPassBlockCount), kPassBlockCount);
  EXPECT_EQ(page_count_, kPassBlockCount / 8);
  EXPECT_TRUE(idle_tasks_.empty());
}

TEST_F(PageFaultBudgetTest, KeepsFewBlocksIfFaultsAreExpensiveAndWaitsAreShort) {
  EXPECT_LT(run_pass(kPassBlockCount, /*wait_seconds_per_byte=*/0.2e-9), kPassBlockCount / 40);
  EXPECT_LT(page_count_, kPassBlockCount / 8 / 40);
}

TEST_F(PageFaultBudgetTest, KeepsNearlyAllBlocksIfDiskIsSlow) {
  EXPECT_GT(run_pass(kPassBlockCount, /*wait_seconds_per_byte=*/16e-9), kPassBlockCount / 100 * 99);
}

TEST_F(PageFaultBudgetTest, RejectsBlocksAgainAfterDiskHasStalled) {
  run_pass(100);
  EXPECT_TRUE(budget_.should_keep_block(kBudgetBlockBytes, /*wait_seconds=*/1, /*is_new=*/true));
  EXPECT_LT(run_pass(kPassBlockCount), kPassBlockCount / 4);
}

TEST_F(PageFaultBudgetTest, KeepsBlocksOnceCacheNeedsNoNewPages) {
  max_page_count_ = 8;
  EXPECT_GT(run_pass(kPassBlockCount), kPassBlockCount / 10 * 8);
  EXPECT_EQ(run_pass(kPassBlockCount), kPassBlockCount);
}

TEST_F(PageFaultBudgetTest, KeepsBlocksOnceFaultsHaveBecomeCheap) {
  run_pass(kPassBlockCount);
  fault_seconds_ = kCheapFaultSeconds;
  run_pass(kPassBlockCount);
  EXPECT_EQ(run_pass(kPassBlockCount), kPassBlockCount);
}

TEST_F(PageFaultBudgetTest, UsesPagesOfIdleThreadsInNextPass) {
  run_pass(400);
  EXPECT_EQ(idle_tasks_.size(), 1);
  run_idle_tasks(10);
  const size_t page_count = page_count_;
  EXPECT_EQ(run_pass(300, 0, /*is_new=*/false), 80);
  EXPECT_EQ(page_count_, page_count);
}

TEST_F(PageFaultBudgetTest, FaultsInNoMorePagesThanBlocksNeed) {
  size_t rejected_count = kPassBlockCount - run_pass(kPassBlockCount);
  rejected_count -= run_pass(rejected_count, 0, /*is_new=*/false);
  run_idle_tasks(kPassBlockCount);
  EXPECT_TRUE(idle_tasks_.empty());
  EXPECT_EQ(run_pass(rejected_count, 0, /*is_new=*/false), rejected_count);
  EXPECT_EQ(page_count_, kPassBlockCount / 8);
}

}  // namespace
}  // namespace exactsplit
