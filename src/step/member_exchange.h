#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/range_set.h"

// Requests from a task to another member's copy of the job's program. A reply is a pure function of the request and the
// job's decisions, and it only saves work: a caller that gets none computes the same data from the input.
namespace exactsplit {

// Requests to one method wait only for those of a lower level, and each level has its own threads, so they cannot
// deadlock. A handler also must not wait for a lock that a thread holds while it waits for a reply of the same level.
enum class RequestLevel : uint8_t {
  kLeaf,    // The handler sends no request.
  kNested,  // The handler may send requests of level kLeaf.
};

// What a reply carries, for the run report.
enum class TrafficKind : uint8_t { kRowState, kBlocks };

struct ExchangeMethod {
  std::string name;  // With the shard and the argument, it determines the reply within a step.
  RequestLevel level = RequestLevel::kLeaf;
  TrafficKind traffic_kind = TrafficKind::kRowState;
};

// The shard's member, or else one holder of its rows in a column group.
struct RequestTarget {
  RowRange shard;
  std::optional<uint32_t> column_group;
  uint32_t holder_index = 0;  // Among the holders other than this worker.
};

// Ends a task whose step or epoch has ended. It is no failure of any member.
class StepCancelledError : public Error {
 public:
  StepCancelledError() : Error(ErrorKind::kUnavailable, "cannot wait for another member: the step has ended") {}
};

// Destroying it discards the reply. Not thread-safe.
class PendingReply {
 public:
  virtual ~PendingReply() = default;

  // Blocks until the reply arrives. Returns nothing if the member declines, fails or misses its deadline. Throws
  // StepCancelledError. Call it until it has returned once.
  virtual std::optional<Bytes> wait_for_reply() = 0;

  // Blocks until wait_for_reply would return at once, and returns true, or else returns false at `time`. Throws
  // StepCancelledError.
  virtual bool wait_until_finished(std::chrono::steady_clock::time_point /*time*/) { return true; }
};

// This base class is the exchange of a job with one member. Thread-safe.
class MemberExchange {
 public:
  // Returns the reply, or nothing to decline. It is called concurrently, and only while this member runs the step of
  // the request. An exception counts as the failure of a task on the shard, except that kUnavailable declines a request
  // about another member's shard.
  using Handler = std::function<std::optional<Bytes>(RowRange shard, ByteView argument)>;

  virtual ~MemberExchange() = default;

  // Serves `method` until the result is destroyed. Call it, and destroy the result, only between steps.
  [[nodiscard]] virtual std::shared_ptr<void> register_handler(const ExchangeMethod& /*method*/,
                                                               const Handler& /*handler*/) {
    return nullptr;
  }

  // Returns whether `target` is another member.
  [[nodiscard]] virtual bool is_remote(const RequestTarget& /*target*/) const { return false; }

  // Returns at once, with null unless is_remote(target). The caller bounds the replies that it has not yet consumed.
  [[nodiscard]] virtual std::unique_ptr<PendingReply> send_request(const ExchangeMethod& /*method*/,
                                                                   const RequestTarget& /*target*/,
                                                                   ByteView /*argument*/) {
    return nullptr;
  }

  // Sends a request and waits for its reply.
  std::optional<Bytes> fetch_reply(const ExchangeMethod& method, const RequestTarget& target, ByteView argument) {
    const std::unique_ptr<PendingReply> pending = send_request(method, target, argument);
    return pending ? pending->wait_for_reply() : std::nullopt;
  }
};

struct JobContext;

// Returns context.exchange, or an exchange without other members if that is null.
MemberExchange& get_exchange(const JobContext& context);

}  // namespace exactsplit
