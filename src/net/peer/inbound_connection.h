#pragma once

#include "net/peer/connection.h"

namespace exactsplit {

// Authenticates an accepted socket on its own executor, and then delivers its frames until it fails or ends. A
// connection of the bulk channel moves to `bulk_context` after the handshake.
void start_inbound_connection(TransportState& state, TcpSocket socket, asio::io_context& bulk_context);

}  // namespace exactsplit
