#include "protocol/membership/peer_links.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  try {
    const auto plan = std::make_shared<const Plan>(Bytes(data, data + size));
    ActionQueue actions;
    PeerLinks(plan, plan->get_topology().get_members().back(), {}, 0, nullptr, actions).send_heartbeats(0, {}, 0);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
