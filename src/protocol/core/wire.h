#pragma once

#include "common/range_set.h"
#include "common/worker_identity.h"
#include "proto/protocol.pb.h"
#include "protocol/core/step_layout.h"

namespace exactsplit {

// Conversions between native types and their Protocol Buffers forms.
wire::Range encode_range(Range range);
Range decode_range(const wire::Range& encoded);
wire::RangeSet encode_range_set(const RangeSet& set);
RangeSet decode_range_set(const wire::RangeSet& encoded);
wire::Entries encode_entries(const ResultEntries& entries);
wire::Member encode_identity(const WorkerIdentity& identity);
WorkerIdentity decode_identity(const wire::Member& member);

// Moves the values out of `encoded`.
ResultEntries take_entries(wire::Entries& encoded);
// Parses a serialized wire::Entries. Throws kInternal if `bytes` is malformed.
ResultEntries decode_decision(ByteView bytes);

// True for messages that may be large, which must not share a connection with heartbeats.
bool is_bulk_message(const wire::Message& message);

// True for messages that must reach the job's Participant even if the receiver has none yet.
bool can_create_participant(const wire::Message& message);

}  // namespace exactsplit
