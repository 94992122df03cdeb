#include "net/peer/frame_queue.h"

#include <algorithm>

namespace exactsplit {

void FrameQueue::push_frame(uint64_t flow_id, Frame frame) {
  auto flow = std::ranges::find(flows_, flow_id, &Flow::id);
  if (flow == flows_.end()) flow = flows_.insert(flow, {flow_id, virtual_bytes_, {}});
  flow->frames.push_back(std::move(frame));
}

Frame FrameQueue::pop_frame() {
  const auto flow = std::ranges::min_element(flows_, {}, &Flow::virtual_bytes);
  Frame frame = std::move(flow->frames.front());
  flow->frames.pop_front();
  flow->virtual_bytes += frame.get_wire_size();
  // Advancing by the share of each flow keeps one that is empty again and again from starving the others.
  virtual_bytes_ += frame.get_wire_size() / flows_.size();
  if (flow->frames.empty()) flows_.erase(flow);
  return frame;
}

}  // namespace exactsplit
