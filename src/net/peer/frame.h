#pragma once

#include <cstdint>
#include <memory>

#include "common/bytes.h"
#include "net/peer/transport.h"

// The transport's wire format. A frame is a fixed-size prefix, the header and the payload. Performs no I/O.
namespace exactsplit {

constexpr size_t kFramePrefixSize = 24;

struct Frame {
  Bytes header;
  Bytes payload;
  std::shared_ptr<void> charge;  // As in Transport::send_frame.

  [[nodiscard]] size_t get_wire_size() const { return kFramePrefixSize + header.size() + payload.size(); }
};

struct FramePrefix {
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
  uint64_t checksum = 0;  // Of the header and the payload.
};

struct FrameLimits {
  uint64_t max_header_size = kMaxFrameHeaderSize;
  uint64_t max_payload_size = kMaxFramePayloadSize;
};

// The limits before authentication.
constexpr FrameLimits kHelloLimits{.max_header_size = 2048, .max_payload_size = 64};

// Throws kInternal if a size exceeds its limit.
void validate_frame_size(uint64_t header_size, uint64_t payload_size, const FrameLimits& limits);

Bytes encode_frame_prefix(const Frame& frame);

// The prefix has a checksum of its own, so a corrupt size is never used. Throws kInternal for corruption, another
// protocol version, or a size above `limits`.
FramePrefix decode_frame_prefix(ByteView bytes, const FrameLimits& limits);

// Throws kInternal unless `frame` has the checksum in `prefix`.
void verify_frame(const Frame& frame, const FramePrefix& prefix);

// The first frame in each direction of a connection.
struct Hello {
  WorkerIdentity sender;
  Incarnation receiver_incarnation = 0;
  Channel channel = Channel::kControl;

  bool operator==(const Hello&) const = default;
};

// The payload is an HMAC, so the token is not disclosed to a process that took over a port. `request_mac` is empty in
// a request, and the request's payload in a reply.
Frame encode_hello(const Hello& hello, ByteView token, ByteView request_mac);

// Returns whether the frame was encoded with the same `token` and `request_mac`.
bool is_hello_authentic(const Frame& frame, ByteView token, ByteView request_mac);

// Throws kRefused unless is_hello_authentic.
Hello decode_hello(const Frame& frame, ByteView token, ByteView request_mac);

}  // namespace exactsplit
