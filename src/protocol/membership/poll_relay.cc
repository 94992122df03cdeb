#include "protocol/membership/poll_relay.h"

namespace exactsplit {

void PollRelay::forward_request(const WorkerIdentity& proposer, wire::Message message) {
  if (message.has_poll()) polls_[proposer.incarnation] = {proposer, message.poll().poll_id()};
  const auto targets = std::exchange(*message.mutable_relay_targets(), {});
  for (const wire::Member& target : targets) actions_.emplace_back(SendMessage{decode_identity(target), message});
}

void PollRelay::forward_reply(Incarnation responder, const wire::PollReply& reply) {
  for (const auto& [incarnation, poll] : polls_) {
    if (poll.poll_id != reply.poll_id()) continue;
    wire::Message message;
    *message.mutable_poll_reply() = reply;
    message.mutable_poll_reply()->set_responder(responder);
    actions_.emplace_back(SendMessage{poll.proposer, std::move(message)});
  }
}

}  // namespace exactsplit
