#include "protocol/core/wire.h"

namespace exactsplit {

wire::Range encode_range(Range range) {
  wire::Range encoded;
  encoded.set_begin(range.begin);
  encoded.set_end(range.end);
  return encoded;
}

Range decode_range(const wire::Range& encoded) { return {encoded.begin(), encoded.end()}; }

wire::RangeSet encode_range_set(const RangeSet& set) {
  wire::RangeSet encoded;
  for (const Range& range : set.get_ranges()) *encoded.add_ranges() = encode_range(range);
  return encoded;
}

RangeSet decode_range_set(const wire::RangeSet& encoded) {
  RangeSet set;
  for (const wire::Range& range : encoded.ranges()) set.insert(decode_range(range));
  return set;
}

wire::Entries encode_entries(const ResultEntries& entries) {
  wire::Entries encoded;
  for (const auto& [key, value] : entries) {
    wire::Entries::Entry& entry = *encoded.add_entries();
    entry.set_key(key);
    entry.set_value(value);
  }
  return encoded;
}

wire::Member encode_identity(const WorkerIdentity& identity) {
  wire::Member member;
  member.set_incarnation(identity.incarnation);
  member.set_api_address(identity.api_address);
  member.set_peer_address(identity.peer_address);
  return member;
}

WorkerIdentity decode_identity(const wire::Member& member) {
  return {member.incarnation(), member.api_address(), member.peer_address()};
}

ResultEntries take_entries(wire::Entries& encoded) {
  ResultEntries entries;
  for (wire::Entries::Entry& entry : *encoded.mutable_entries()) {
    entries.emplace_hint(entries.end(), entry.key(), std::move(*entry.mutable_value()));
  }
  return entries;
}

ResultEntries decode_decision(ByteView bytes) {
  wire::Entries encoded;
  if (!encoded.ParseFromString(bytes)) throw_internal("cannot decode a decision of {} bytes", bytes.size());
  return take_entries(encoded);
}

bool is_bulk_message(const wire::Message& message) {
  // A small backup must not wait behind partial sums, because its sender may be about to leave.
  constexpr size_t kMaxControlBackupBytes = size_t{256} << 10;
  if (message.has_result_backup()) return message.ByteSizeLong() > kMaxControlBackupBytes;
  return message.has_partial() || message.has_report() || message.has_start() || message.has_lookup_report() ||
         message.has_next_round() || message.has_bulk_connection_request();
}

bool can_create_participant(const wire::Message& message) {
  return message.has_poll() || message.has_sync() || message.has_plan_announcement() ||
         message.has_adoption_request() || message.has_takeover_request() || message.has_takeover_confirmation();
}

}  // namespace exactsplit
