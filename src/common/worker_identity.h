#pragma once

#include <cstdint>
#include <string>

namespace exactsplit {

// A random non-zero number that identifies one run of one worker process.
using Incarnation = uint64_t;

struct WorkerIdentity {
  Incarnation incarnation = 0;
  std::string api_address;   // HOST:PORT of the HTTP API.
  std::string peer_address;  // HOST:PORT of the peer transport.

  bool operator==(const WorkerIdentity&) const = default;
};

}  // namespace exactsplit
