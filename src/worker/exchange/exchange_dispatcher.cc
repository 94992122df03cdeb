#include "worker/exchange/exchange_dispatcher.h"

#include <utility>

#include "common/hash.h"

namespace exactsplit {

void ExchangeDispatcher::add_receiver(const std::string& job_key, Receiver& receiver) {
  const std::scoped_lock lock(mutex_);
  receivers_[job_key] = &receiver;
}

void ExchangeDispatcher::remove_receiver(const Receiver& receiver) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(receivers_, [&](const auto& entry) { return entry.second == &receiver; });
}

size_t ExchangeDispatcher::send_frame(ExchangeFrame frame) const {
  Bytes header = encode_exchange_header(frame.header);
  const size_t size_bytes = header.size() + frame.payload.size();
  // Requests, and the replies of each method, do not wait for the large replies of another.
  const bool is_request = frame.header.kind == ExchangeFrameKind::kRequest;
  const uint64_t flow_id =
      compute_checksum(frame.header.job_key, is_request ? 0 : compute_checksum(frame.header.method_name));
  send_frame_(frame.peer, std::move(header), std::move(frame.payload), flow_id, std::move(frame.charge));
  return size_bytes;
}

void ExchangeDispatcher::handle_frame(const WorkerIdentity& sender, ByteView header, Bytes payload) {
  ExchangeFrame frame{sender, decode_exchange_header(header), std::move(payload)};
  const std::scoped_lock lock(mutex_);
  if (const auto entry = receivers_.find(frame.header.job_key); entry != receivers_.end()) {
    entry->second->handle_frame(std::move(frame));
  } else if (frame.header.kind == ExchangeFrameKind::kRequest) {
    frame.header.kind = ExchangeFrameKind::kUnknownJob;
    send_frame({sender, std::move(frame.header)});
  }
}

void ExchangeDispatcher::handle_connection_failure(Incarnation peer) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [job_key, receiver] : receivers_) receiver->handle_connection_failure(peer);
}

}  // namespace exactsplit
