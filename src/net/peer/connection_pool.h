#pragma once

#include <map>

#include "net/peer/bulk_throttle.h"
#include "net/peer/connection.h"
#include "net/peer/frame_queue.h"

namespace exactsplit {

// The outbound connections of one channel. Use it only on the thread that runs `context`.
class ConnectionPool {
 public:
  // `state` and `context` must outlive the pool, and `context` must not run after the pool is destroyed.
  ConnectionPool(TransportState& state, asio::io_context& context, Channel channel)
      : state_(state), context_(context), channel_(channel) {}

  // Queues `frame` on the connection to `peer`, and opens one if there is none.
  void send_frame(const WorkerIdentity& peer, uint64_t flow_id, Frame frame);

 private:
  class OutboundConnection;

  void open_connection(const WorkerIdentity& peer, FrameQueue queue, int attempt_count);

  TransportState& state_;
  asio::io_context& context_;
  const Channel channel_;
  BulkThrottle throttle_;
  std::map<Incarnation, std::shared_ptr<OutboundConnection>> connections_;
};

}  // namespace exactsplit
