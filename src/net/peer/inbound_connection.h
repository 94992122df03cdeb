#pragma once

#include "net/peer/connection.h"

namespace exactsplit {

using ChannelContexts = std::array<asio::io_context*, kChannelCount>;

// Authenticates an accepted socket on its own executor, and then delivers its frames until it fails or ends. After
// the handshake, it moves to the context of its channel.
void start_inbound_connection(TransportState& state, TcpSocket socket, const ChannelContexts& contexts);

}  // namespace exactsplit
