#include "worker/exchange/job_exchange.h"

#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <future>
#include <random>

#include "unit/wait_until.h"
#include "worker/engine/event_loop.h"

namespace exactsplit {
namespace {

using namespace std::chrono_literals;

const ExchangeMethod kLeafMethod{"leaf"};
const ExchangeMethod kNestedMethod{"nested", RequestLevel::kNested};

RequestTarget get_target(uint64_t member_index) { return {{member_index, member_index + 1}}; }

// Three members, of which member i has row i.
class JobExchangeTest : public testing::Test {
 protected:
  JobExchangeTest() {
    network_.start([](double /*elapsed*/) {});
    for (size_t index = 0; index < 3; ++index) {
      dispatchers_.emplace_back([this, index](const WorkerIdentity& peer, const Bytes& header, const Bytes& payload,
                                              uint64_t /*flow_id*/, const std::shared_ptr<void>& charge) {
        network_.post_event([=, this] {
          if (holds_charges_) held_charges_.push_back(charge);
          ExchangeHeader decoded = decode_exchange_header(header);
          if (alter_header_) alter_header_(decoded);
          for (size_t count = count_deliveries_ ? count_deliveries_(decoded) : 1; count > 0; --count)
            dispatchers_[peer.incarnation - 1].handle_frame({index + 1}, encode_exchange_header(decoded), payload);
        });
      });
    }
  }

  ~JobExchangeTest() override {
    for (const auto& exchange : exchanges_) {
      if (!exchange) continue;
      exchange->end_step();
      exchange->wait_for_handlers();
    }
    network_.stop();
  }

  JobExchange& start_member(size_t index, const MemberExchange::Handler& leaf_handler = echo_argument) {
    exchanges_[index] = std::make_unique<JobExchange>(
        dispatchers_[index], JobExchange::Options{.job_key = "job",
                                                  .thread_count = thread_count_,
                                                  .max_queued_bytes = 1'000,
                                                  .reply_timeout = reply_timeout_,
                                                  .replanning_timeout = 100ms,
                                                  .run_handler = [](const auto& /*request*/, auto& call) { call(); },
                                                  .reserve_memory =
                                                      [this](RowRange /*shard*/) {
                                                        ++reservation_count_;
                                                        return nullptr;
                                                      }});
    JobExchange& exchange = *exchanges_[index];
    registrations_.push_back(exchange.register_handler(kLeafMethod, leaf_handler));
    registrations_.push_back(exchange.register_handler(kNestedMethod, [&exchange, index](RowRange, ByteView argument) {
      EXPECT_EQ(exchange.send_request(kNestedMethod, get_target((index + 1) % 3), argument), nullptr);
      return exchange.fetch_reply(kLeafMethod, get_target((index + 1) % 3), argument);
    }));
    begin_step(index, {1, 0});
    return exchange;
  }

  void begin_step(size_t index, StepIdentity step) {
    exchanges_[index]->begin_step(
        exchanges_[index]->end_step(), step,
        [index](const RequestTarget& target) {
          return target.shard.begin == index ? std::nullopt : std::optional(WorkerIdentity{target.shard.begin + 1});
        },
        unreadable_rows_);
  }

  static std::optional<Bytes> echo_argument(RowRange shard, ByteView argument) {
    return fmt::format("{}:{}", shard.begin, argument);
  }

  JobExchange::Clock::duration reply_timeout_ = 60s;
  std::function<void(ExchangeHeader&)> alter_header_;
  std::function<size_t(const ExchangeHeader&)> count_deliveries_;  // Runs on the network's thread.
  RangeSet unreadable_rows_;
  size_t thread_count_ = 1;
  std::atomic<size_t> reservation_count_ = 0;
  std::atomic<bool> holds_charges_ = false;
  std::vector<std::shared_ptr<void>> held_charges_;
  EventLoop network_;
  std::deque<ExchangeDispatcher> dispatchers_;
  std::array<std::unique_ptr<JobExchange>, 3> exchanges_;
  std::vector<std::shared_ptr<void>> registrations_;
};

TEST_F(JobExchangeTest, AnswersACycleOfNestedRequestsWithOneThreadForEachLevel) {
  for (size_t index = 0; index < 3; ++index) start_member(index);
  std::vector<std::unique_ptr<PendingReply>> replies;
  replies.reserve(300);
  for (size_t index = 0; index < 300; ++index)
    replies.push_back(
        exchanges_[index % 3]->send_request(kNestedMethod, get_target((index + 1) % 3), std::to_string(index)));
  for (size_t index = 0; index < replies.size(); ++index)
    EXPECT_EQ(replies[index]->wait_for_reply(), fmt::format("{}:{}", (index + 2) % 3, index));
  EXPECT_EQ(exchanges_[0]->send_request(kLeafMethod, get_target(0), ""), nullptr);
  EXPECT_EQ(exchanges_[0]->fetch_reply({"unknown"}, get_target(1), ""), std::nullopt);
}

TEST_F(JobExchangeTest, WaitsForAMemberThatHasNotStartedTheJobOrTheStep) {
  JobExchange& exchange = start_member(0);
  begin_step(0, {1, 1});
  auto reply = std::async(std::launch::async, [&] { return exchange.fetch_reply(kLeafMethod, get_target(1), "a"); });
  EXPECT_EQ(reply.wait_for(50ms), std::future_status::timeout);
  start_member(1);
  EXPECT_EQ(reply.wait_for(50ms), std::future_status::timeout);
  begin_step(1, {1, 1});
  EXPECT_EQ(reply.get(), "1:a");
}

TEST_F(JobExchangeTest, KeepsARequestWhoseCallerStopsWaiting) {
  const std::unique_ptr<PendingReply> pending = start_member(0).send_request(kLeafMethod, get_target(1), "a");
  EXPECT_FALSE(pending->wait_until_finished(JobExchange::Clock::now() + 10ms));
  start_member(1);
  EXPECT_TRUE(pending->wait_until_finished(JobExchange::Clock::time_point::max()));
  EXPECT_EQ(pending->wait_for_reply(), "1:a");
}

TEST_F(JobExchangeTest, GetsNoReplyFromAnotherPlanOrALaterStep) {
  JobExchange& exchange = start_member(0);
  start_member(1);
  start_member(2);
  begin_step(1, {1, 1});
  begin_step(2, {1, 0, /*plan_digest=*/7});
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(1), "a"), std::nullopt);
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(2), "a"), std::nullopt);
}

TEST_F(JobExchangeTest, GetsAReplyOnlyAfterTheMemberHasAdoptedTheSameHistory) {
  JobExchange& exchange = start_member(0);
  start_member(1);
  begin_step(1, {.epoch = 1, .history_checksum = 7});
  const std::unique_ptr<PendingReply> pending = exchange.send_request(kLeafMethod, get_target(1), "a");
  EXPECT_FALSE(pending->wait_until_finished(JobExchange::Clock::now() + std::chrono::milliseconds(50)));
  begin_step(1, {1, 0});
  EXPECT_EQ(pending->wait_for_reply(), "1:a");
}

TEST_F(JobExchangeTest, CancelsAWaitAndRepeatsItsRequestInTheNextEpoch) {
  JobExchange& exchange = start_member(0);
  const std::unique_ptr<PendingReply> pending = exchange.send_request(kLeafMethod, get_target(1), "a");
  auto wait = std::async(std::launch::async, [&] { return pending->wait_for_reply(); });
  exchange.end_step();
  EXPECT_THROW(wait.get(), StepCancelledError);
  start_member(1);
  begin_step(1, {2, 0});
  begin_step(0, {2, 0});
  EXPECT_EQ(pending->wait_for_reply(), "1:a");
}

TEST_F(JobExchangeTest, IgnoresAReplyToAnotherRequestAndThenSkipsThePeer) {
  reply_timeout_ = 100ms;
  alter_header_ = [](ExchangeHeader& header) { header.argument_checksum += header.kind == ExchangeFrameKind::kReply; };
  JobExchange& exchange = start_member(0);
  start_member(1);
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(1), "a"), std::nullopt);
  const uint64_t sent_bytes = exchange.get_sent_bytes(TrafficKind::kRowState);
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(1), "b"), std::nullopt);
  EXPECT_EQ(exchange.get_sent_bytes(TrafficKind::kRowState), sent_bytes);
}

TEST_F(JobExchangeTest, WaitsForRequiredReplyWhileThePeerAcknowledges) {
  reply_timeout_ = 500ms;
  unreadable_rows_ = RangeSet({1, 2});
  std::promise<void> release;
  count_deliveries_ = [&, count = 0](const ExchangeHeader& header) mutable {
    if (header.kind == ExchangeFrameKind::kPending && ++count == 8) {
      EXPECT_TRUE(exchanges_[0]->awaits_late_reply());
      EXPECT_TRUE(exchanges_[1]->has_blocked_handler());
      release.set_value();
    }
    return 1;
  };
  JobExchange& exchange = start_member(0);
  start_member(1, [is_released = release.get_future().share()](RowRange shard, ByteView argument) {
    is_released.wait();
    return echo_argument(shard, argument);
  });
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(1), "a"), "1:a");
  EXPECT_FALSE(exchange.awaits_late_reply());
}

TEST_F(JobExchangeTest, ThrowsIfRequiredRequestsAreNeverAcknowledged) {
  reply_timeout_ = 100ms;
  unreadable_rows_ = RangeSet({1, 2});
  count_deliveries_ = [](const ExchangeHeader& /*header*/) { return 0; };
  EXPECT_THROW(start_member(0).fetch_reply(kLeafMethod, get_target(1), "a"), Error);
}

// A seed decides the fate of each frame of each request, whatever the order of the threads.
TEST_F(JobExchangeTest, AnswersEachRequiredRequestDespiteLostAndDuplicatedFrames) {
  reply_timeout_ = 1s;
  unreadable_rows_ = RangeSet({0, 3});
  count_deliveries_ = [frame_counts = std::map<std::pair<uint64_t, ExchangeFrameKind>, uint64_t>()](
                          const ExchangeHeader& header) mutable -> size_t {
    const uint64_t index = frame_counts[{header.argument_checksum, header.kind}]++;
    std::mt19937_64 random(header.argument_checksum + 2 * static_cast<uint64_t>(header.kind) + 16 * index);
    return index == 0 ? random() % 3 : 1 + random() % 2;
  };
  for (size_t index = 0; index < 3; ++index) start_member(index);
  std::vector<std::future<std::optional<Bytes>>> replies(30);
  for (size_t seed = 0; seed < replies.size(); ++seed) {
    replies[seed] = std::async(std::launch::async, [this, seed] {
      return exchanges_[seed % 3]->fetch_reply(kLeafMethod, get_target((seed + 1) % 3), std::to_string(seed));
    });
  }
  for (size_t seed = 0; seed < replies.size(); ++seed)
    EXPECT_EQ(replies[seed].get(), fmt::format("{}:{}", (seed + 1) % 3, seed));
}

TEST_F(JobExchangeTest, RunsOneHandlerAtATimeWithoutMemory) {
  thread_count_ = 3;
  std::atomic<size_t> running_count = 0;
  JobExchange& exchange = start_member(0);
  start_member(1, [&](RowRange, ByteView) {
    EXPECT_EQ(++running_count, 1);
    EXPECT_TRUE(wait_until([this] { return reservation_count_ == 2; }));
    --running_count;
    return Bytes();
  });
  std::vector<std::unique_ptr<PendingReply>> replies;
  for (const char* argument : {"a", "b", "c"})
    replies.push_back(exchange.send_request(kLeafMethod, get_target(1), argument));
  for (const std::unique_ptr<PendingReply>& reply : replies) EXPECT_EQ(reply->wait_for_reply(), "");
}

TEST_F(JobExchangeTest, ServesPeersInTurn) {
  std::promise<void> release;
  std::string order;
  start_member(0, [&, is_released = release.get_future().share()](RowRange, ByteView argument) {
    is_released.wait();
    order += argument;
    return Bytes();
  });
  std::vector<std::unique_ptr<PendingReply>> replies;
  for (const auto& [index, arguments] : {std::pair(1, "abc"), std::pair(2, "XYZ")}) {
    JobExchange& exchange = start_member(index);
    for (const char& argument : std::string_view(arguments))
      replies.push_back(exchange.send_request(kLeafMethod, get_target(0), {&argument, 1}));
  }
  network_.post_event([&] { release.set_value(); });
  for (const std::unique_ptr<PendingReply>& reply : replies) EXPECT_EQ(reply->wait_for_reply(), "");
  EXPECT_EQ(order, "aXbYcZ");
}

TEST_F(JobExchangeTest, StopsWaitingSoonAfterAHandlerOrAConnectionFails) {
  JobExchange& exchange = start_member(0);
  start_member(1, [](RowRange, ByteView) -> std::optional<Bytes> { throw_unavailable("cannot read"); });
  const auto start_time = JobExchange::Clock::now();
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(1), "a"), std::nullopt);
  const std::unique_ptr<PendingReply> pending = exchange.send_request(kLeafMethod, get_target(2), "a");
  dispatchers_[0].handle_connection_failure(3);
  EXPECT_EQ(pending->wait_for_reply(), std::nullopt);
  EXPECT_LT(JobExchange::Clock::now() - start_time, reply_timeout_);
}

TEST_F(JobExchangeTest, DeclinesIfAHolderCannotReadAnotherMembersRows) {
  JobExchange& exchange = start_member(0);
  start_member(1, [](RowRange shard, ByteView) -> std::optional<Bytes> {
    if (shard.begin != 1) throw_unavailable("cannot read");
    return "own";
  });
  exchange.begin_step(exchange.end_step(), {1, 0}, [](const RequestTarget&) { return WorkerIdentity{2}; });
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(2), ""), std::nullopt);
  EXPECT_EQ(exchange.fetch_reply(kLeafMethod, get_target(1), ""), "own");
}

TEST_F(JobExchangeTest, StartsNoHandlerWhileItsUnsentRepliesExceedTheLimit) {
  holds_charges_ = true;
  std::atomic<size_t> call_count = 0;
  JobExchange& exchange = start_member(0);
  start_member(1, [&](RowRange, ByteView) { return ++call_count, Bytes(600, 'x'); });
  std::vector<std::unique_ptr<PendingReply>> replies;
  replies.reserve(4);
  for (size_t index = 0; index < 4; ++index) replies.push_back(exchange.send_request(kLeafMethod, get_target(1), ""));
  EXPECT_TRUE(replies[1]->wait_for_reply());
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(call_count, 2);
  holds_charges_ = false;
  network_.post_event([this] { held_charges_.clear(); });
  EXPECT_TRUE(replies[3]->wait_for_reply());
}

}  // namespace
}  // namespace exactsplit
