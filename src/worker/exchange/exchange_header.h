#pragma once

#include <cstdint>
#include <string>

#include "common/bytes.h"
#include "common/range_set.h"

// The header of a frame between the exchanges of two members. The frame's payload is the argument or the reply.
namespace exactsplit {

enum class ExchangeFrameKind : uint8_t {
  kRequest,
  kReply,
  kDeclined,
  kFailed,      // The handler has thrown, or the member has left the step.
  kUnknownJob,  // The member has not started the job yet, or has left it.
  kPending,     // Acknowledges a repeated request, which the member has queued or is serving.
};

// One step of one plan.
struct StepIdentity {
  uint64_t epoch = 0;
  uint32_t step_index = 0;
  uint64_t plan_digest = 0;
  uint64_t history_checksum = 0;  // Of the decisions before the step.

  bool operator==(const StepIdentity&) const = default;
};

// A response repeats every field of its request but `kind`, so it cannot be taken for that of another.
struct ExchangeHeader {
  ExchangeFrameKind kind = ExchangeFrameKind::kRequest;
  std::string job_key;
  StepIdentity step;
  uint64_t request_id = 0;
  std::string method_name;
  RowRange shard;
  uint64_t argument_checksum = 0;

  bool operator==(const ExchangeHeader&) const = default;
};

// Returns whether `header` is from encode_exchange_header, and not a protocol message.
bool is_exchange_header(ByteView header);

Bytes encode_exchange_header(const ExchangeHeader& header);

// Throws kInternal if `bytes` is malformed, or if its shard is empty or too large.
ExchangeHeader decode_exchange_header(ByteView bytes);

}  // namespace exactsplit
