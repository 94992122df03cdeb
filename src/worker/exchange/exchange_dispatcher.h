#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "common/worker_identity.h"
#include "worker/exchange/exchange_header.h"

namespace exactsplit {

struct ExchangeFrame {
  WorkerIdentity peer;
  ExchangeHeader header;
  Bytes payload;
  std::shared_ptr<void> charge;  // Held until the frame has left this worker.
};

// Connects the exchanges of one worker's jobs to the transport. Thread-safe.
class ExchangeDispatcher {
 public:
  // Its methods run on the transport's threads, and must return promptly.
  class Receiver {
   public:
    virtual void handle_frame(ExchangeFrame frame) = 0;
    virtual void handle_connection_failure(Incarnation peer) = 0;

   protected:
    ~Receiver() = default;
  };

  // Queues a frame. Flows share a connection equally.
  using FrameSender = std::function<void(const WorkerIdentity& peer, Bytes header, Bytes payload, uint64_t flow_id,
                                         std::shared_ptr<void> charge)>;

  explicit ExchangeDispatcher(FrameSender send_frame) : send_frame_(std::move(send_frame)) {}

  // Replaces the job's earlier receiver, if it has one.
  void add_receiver(const std::string& job_key, Receiver& receiver);
  // No call of `receiver` runs after this returns.
  void remove_receiver(const Receiver& receiver);

  // Returns the frame's size in bytes.
  size_t send_frame(ExchangeFrame frame) const;

  // The transport's callbacks. The first throws kInternal if `header` is malformed.
  void handle_frame(const WorkerIdentity& sender, ByteView header, Bytes payload);
  void handle_connection_failure(Incarnation peer);

 private:
  FrameSender send_frame_;
  std::mutex mutex_;
  std::map<std::string, Receiver*> receivers_;  // By job key.
};

}  // namespace exactsplit
