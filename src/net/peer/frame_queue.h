#pragma once

#include <deque>
#include <list>

#include "net/peer/frame.h"

namespace exactsplit {

// A queue in which each flow is FIFO, and the flows that have frames get equal shares of the bytes. Not thread-safe.
class FrameQueue {
 public:
  void push_frame(uint64_t flow_id, Frame frame);
  // The queue must not be empty.
  Frame pop_frame();

  [[nodiscard]] bool empty() const { return flows_.empty(); }

 private:
  struct Flow {
    uint64_t id = 0;
    uint64_t virtual_bytes = 0;
    std::deque<Frame> frames;  // Not empty.
  };

  std::list<Flow> flows_;
  uint64_t virtual_bytes_ = 0;  // What a flow that always had frames would have sent.
};

}  // namespace exactsplit
