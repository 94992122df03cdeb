#include "shard/shard_router.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "input/dataset.h"
#include "input/inspection/file_inspection.h"
#include "model/job.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

constexpr RowRange kShard{1'000, 21'500};
constexpr size_t kShardMemberIndex = 0;
constexpr size_t kHolderIndex = 1;

// One member of a row group, whose requests call the other members' handlers directly.
struct Member final : MemberExchange {
  struct Reply final : PendingReply {
    Reply(const Member& member, std::function<std::optional<Bytes>()> function)
        : peer(member), call(std::move(function)) {}
    std::optional<Bytes> wait_for_reply() override { return call(); }
    bool wait_until_finished(std::chrono::steady_clock::time_point /*time*/) override { return !peer.is_late; }
    const Member& peer;
    std::function<std::optional<Bytes>()> call;
  };

  static std::shared_ptr<const Job> create_job() {
    nlohmann::json document = create_synthetic_job(30'000, 24);
    document["input"]["filter"] = R"([{"column": "risk_score", "op": ">", "value": 500}])"_json;
    return std::make_shared<Job>(parse_job(document));
  }

  explicit Member(std::deque<Member>& row_group) : members(row_group) {}

  std::shared_ptr<void> register_handler(const ExchangeMethod& method, const Handler& handler) override {
    handlers[method.name] = handler;
    return {this, [name = method.name](Member* member) { member->handlers.erase(name); }};
  }

  [[nodiscard]] Member& find_member(const RequestTarget& target) const {
    return members[target.column_group ? kHolderIndex : kShardMemberIndex];
  }

  [[nodiscard]] bool is_remote(const RequestTarget& target) const override { return &find_member(target) != this; }

  std::unique_ptr<PendingReply> send_request(const ExchangeMethod& method, const RequestTarget& target,
                                             ByteView argument) override {
    if (!is_remote(target)) return nullptr;
    return std::make_unique<Reply>(
        find_member(target), [&peer = find_member(target), method, target, argument = Bytes(argument)] {
          auto reply = peer.is_reachable ? peer.handlers.at(method.name)(target.shard, argument) : std::nullopt;
          if (reply) peer.sent_bytes += reply->size();
          return reply;
        });
  }

  std::deque<Member>& members;
  std::map<std::string, Handler> handlers;
  bool is_reachable = true;
  bool is_late = false;
  size_t sent_bytes = 0;
  TaskRunner task_runner;
  Cache cache{{.memory_bytes = uint64_t{64} << 20}};
  JobCache job_cache{cache};
  JobBlocks blocks{job_cache};
  std::shared_ptr<const Job> job = create_job();
  Dataset dataset{
      std::make_shared<Inventory>(build_inventory(job->input, {}, task_runner)), *job, {}, job_cache, task_runner};
  JobContext context{.job = job,
                     .dataset = &dataset,
                     .cache = &job_cache,
                     .blocks = &blocks,
                     .task_runner = &task_runner,
                     .exchange = this};
  BinSource source{context};
  std::optional<ShardRouter> router;
};

class ShardRouterTest : public testing::Test {
 protected:
  ShardRouterTest() {
    for (size_t index = 0; index < 4; ++index) members_.emplace_back(members_);
    for (const auto& column : reference().job->columns) {
      if (column.is_feature && columns_.size() < 3)
        columns_.push_back(create_numeric_column(column.name, {-1, -0.5, 0, 0.25, 0.5, 1, 4, 600, 700}));
    }
    for (const ManifestColumn& column : columns_) {
      reference().source.read_bins(kShard, column, Reuse::kExpected, [&](std::span<const uint16_t> bins) {
        bins_[&column].insert(bins_[&column].end(), bins.begin(), bins.end());
      });
    }
  }

  Member& reference() { return members_.back(); }

  // Splits each leaf with `probability`, and always the last.
  TreePointer add_level(const TreePointer& tree, double probability) {
    std::vector<LeafSplit> splits;
    for (const uint32_t index : tree->list_leaves()) {
      if (index + 1 < tree->size() && !std::bernoulli_distribution(probability)(random_)) continue;
      const ManifestColumn& column = columns_[random_() % columns_.size()];
      splits.push_back({index, create_node_split(column, random_() % 9, random_() % 2 == 0, Criterion::kGini)});
    }
    return tree->extend_tree(std::move(splits));
  }

  void begin_step(const TreePointer& tree) {
    tree_ = tree;
    for (Member& member : members_) {
      member.router.emplace(member.source, tree);
      member.sent_bytes = 0;
    }
  }

  // Returns the number of counted rows.
  size_t expect_correct_rows(Member& member) {
    member.router->prefetch_rows(kShard, /*needs_leaves=*/true);
    const RoutedRows rows = member.router->route_rows(kShard, /*needs_leaves=*/true);
    const Range words{0, count_plane_words(kShard.size())};
    std::vector<uint8_t> classes(words.end * kPlaneWordBits);
    std::vector<uint32_t> nodes(classes.size());
    const TreePaths& paths = member.router->get_tree_paths();
    rows.classes.read_classes(words, classes.data());
    NodeDecoder(paths, paths.get_plane_count()).read_nodes(rows.paths, words, nodes.data());
    const auto expected_classes = reference().source.get_classes(kShard);
    size_t counted_count = 0;
    size_t wrong_count = 0;
    for (size_t row = 0; row < kShard.size(); ++row) {
      if ((*expected_classes)[row] == kFilteredRowClass) {
        wrong_count += classes[row] < member.job->settings.get_class_count() ? 1 : 0;
        continue;
      }
      uint32_t index = 0;
      while (const std::optional<NodeSplit>& split = (*tree_)[index].split) {
        index = (*tree_)[index].left_index +
                split->bins.goes_right(bins_[split->column][row], split->column->get_bin_count() - 1);
      }
      ++counted_count;
      wrong_count += nodes[row] != index || classes[row] != (*expected_classes)[row] ? 1 : 0;
    }
    EXPECT_EQ(wrong_count, 0);
    return counted_count;
  }

  std::mt19937_64 random_{1};
  std::deque<ManifestColumn> columns_;
  std::deque<Member> members_;
  std::map<const ManifestColumn*, std::vector<uint16_t>> bins_;
  const TreePointer root_ = std::make_shared<Tree>(std::vector<ClassCounts>(1));
  TreePointer tree_;
};

TEST_F(ShardRouterTest, SendsOneBitForEachRowAndLevel) {
  for (const ManifestColumn& column : columns_) members_[kHolderIndex].source.prepare_blocks(kShard, column);
  begin_step(root_);
  const size_t row_count = expect_correct_rows(members_[kHolderIndex]);
  for (size_t depth = 0; depth < 6; ++depth) {
    begin_step(add_level(tree_, 1));
    expect_correct_rows(members_[kHolderIndex]);
    EXPECT_NEAR(members_[kHolderIndex].sent_bytes, row_count / 8.0, 4) << "depth=" << depth;
    EXPECT_NEAR(members_[kShardMemberIndex].sent_bytes, row_count / 8.0, 4) << "depth=" << depth;
  }
  expect_correct_rows(members_[kShardMemberIndex]);
  for (const ManifestColumn& column : columns_)
    EXPECT_FALSE(members_[kShardMemberIndex].source.has_blocks(kShard, column));
}

TEST_F(ShardRouterTest, ReadsASplitsColumnIfItsHolderIsLate) {
  for (const ManifestColumn& column : columns_) members_[kHolderIndex].source.prepare_blocks(kShard, column);
  members_[kHolderIndex].is_late = true;
  begin_step(root_);
  expect_correct_rows(members_[kHolderIndex]);
  begin_step(add_level(root_, 1));
  expect_correct_rows(members_[kHolderIndex]);
  EXPECT_EQ(members_[kHolderIndex].sent_bytes, 0);
}

TEST_F(ShardRouterTest, FollowsRandomTreesWhileMembersFailAndLoseState) {
  for (const ManifestColumn& column : columns_) members_[kHolderIndex].source.prepare_blocks(kShard, column);
  std::vector<TreePointer> trees{root_};
  for (size_t step = 0; step < 150; ++step) {
    TreePointer tree = trees[random_() % trees.size()];
    for (size_t count = random_() % 3; count > 0 && TreePaths(tree).get_plane_count() < 8; --count)
      tree = add_level(tree, 0.7);
    begin_step(trees.emplace_back(tree));
    for (Member& member : members_) {
      member.is_reachable = random_() % 4 != 0;
      if (random_() % 10 == 0) member.job_cache.erase_entries_with_prefix({"", CacheScope::kJob});
    }
    for (size_t count = 0; count < 2; ++count) expect_correct_rows(members_[random_() % 3]);
    ASSERT_FALSE(HasFailure()) << "step=" << step;
  }
}

TEST_F(ShardRouterTest, RoutesWideAndDeepTrees) {
  begin_step(root_);
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    begin_step(add_level(tree_, depth < 9 ? 1 : 0.05));
    expect_correct_rows(members_[depth % 3]);
    ASSERT_FALSE(HasFailure()) << "depth=" << depth;
  }
}

}  // namespace
}  // namespace exactsplit
