#include "worker/engine/message_sender.h"

#include "common/hash.h"
#include "common/release.h"
#include "net/peer/transport.h"

namespace exactsplit {
namespace {

// The protocol accepts its messages in any order.
Channel select_channel(const wire::Message& message, size_t header_size, bool is_urgent) {
  constexpr size_t kMaxControlHeaderSize = size_t{32} << 10;
  const bool is_short_round_message =
      (message.has_start() || message.has_report() || message.has_lookup_report() || message.has_next_round()) &&
      header_size <= kMaxControlHeaderSize;
  if (!is_bulk_message(message) || is_short_round_message) return Channel::kControl;
  return is_urgent ? Channel::kSmallJobs : Channel::kBulk;
}

bool is_first_round(const wire::Message& message) {
  return message.has_sync() || message.report().is_sync_reply() ||
         (message.has_start() && !message.start().has_summary());
}

}  // namespace

void MessageSender::send_message(SendMessage action, const RunReport& report) {
  if (action.peer == context_.resources.options.identity) {
    ReceivedMessage received{action.peer, std::move(action.message), std::move(action.payload)};
    context_.create_reply_poster()([received](Participant& participant) { participant.handle_message(received); });
    return;
  }
  // The announcement may be the last message of the only worker that knows the earlier epochs.
  const uint64_t epoch = action.message.epoch();
  const bool announces_next_plan = action.message.has_plan_announcement() && report.get_epoch() + 1 >= epoch;
  if (epoch > 1 && (announces_next_plan || is_first_round(action.message))) {
    action.message.set_run_history(report.encode_history());
  }
  action.message.set_release(get_release());
  Bytes header = action.message.SerializeAsString();
  bytes_sent_ += header.size() + action.payload.size();
  ++messages_sent_;
  const Channel channel = select_channel(action.message, header.size(), context_.loader->get_task_queue().is_urgent());
  try {
    context_.resources.services.transport.send_frame(action.peer, channel, std::move(header), std::move(action.payload),
                                                     compute_checksum(context_.get_job_id()));
  } catch (const Error& error) {
    error_handler_.fail_epoch(error);
  }
}

void MessageSender::add_statistics(wire::MemberStatistics& statistics) const {
  statistics.set_bytes_sent(statistics.bytes_sent() + bytes_sent_);
  statistics.set_messages_sent(messages_sent_);
}

}  // namespace exactsplit
