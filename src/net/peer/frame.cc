#include "net/peer/frame.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/hash.h"
#include "net/tls/openssl.h"

namespace exactsplit {
namespace {

constexpr ByteView kMagic = "XSP1";  // The last character is the protocol version.

uint64_t compute_frame_checksum(const Frame& frame) {
  return compute_checksum(frame.payload, compute_checksum(frame.header));
}

Bytes encode_prefix_fields(const FramePrefix& prefix) {
  ByteWriter writer;
  writer.write_raw(kMagic);
  writer.write_fixed(prefix.header_size);
  writer.write_fixed(prefix.payload_size);
  writer.write_fixed(prefix.checksum);
  const Bytes fields = writer.take_bytes();
  writer.write_fixed(static_cast<uint32_t>(compute_checksum(fields)));
  return fields + writer.take_bytes();
}

Bytes compute_hello_mac(ByteView header, ByteView token, ByteView request_mac) {
  ByteWriter writer;
  writer.write_string(request_mac);
  writer.write_raw(header);
  const Bytes message = writer.take_bytes();
  Bytes mac(SHA256_DIGEST_LENGTH, '\0');
  check_openssl(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
                     reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                     reinterpret_cast<unsigned char*>(mac.data()), nullptr) != nullptr,
                "compute an HMAC");
  return mac;
}

}  // namespace

void validate_frame_size(uint64_t header_size, uint64_t payload_size, const FrameLimits& limits) {
  if (header_size <= limits.max_header_size && payload_size <= limits.max_payload_size) return;
  throw_internal("cannot transfer frame: header_size={}, payload_size={}, expected at most {} and {}", header_size,
                 payload_size, limits.max_header_size, limits.max_payload_size);
}

Bytes encode_frame_prefix(const Frame& frame) {
  return encode_prefix_fields({.header_size = static_cast<uint32_t>(frame.header.size()),
                               .payload_size = static_cast<uint32_t>(frame.payload.size()),
                               .checksum = compute_frame_checksum(frame)});
}

FramePrefix decode_frame_prefix(ByteView bytes, const FrameLimits& limits) {
  ByteReader reader(bytes);
  if (const ByteView magic = reader.read_raw(kMagic.size()); magic != kMagic) {
    throw_internal("cannot decode frame: magic={:?}, expected {:?}", magic, kMagic);
  }
  const FramePrefix prefix{.header_size = reader.read_fixed<uint32_t>(),
                           .payload_size = reader.read_fixed<uint32_t>(),
                           .checksum = reader.read_fixed<uint64_t>()};
  if (encode_prefix_fields(prefix) != bytes)
    throw_internal("cannot decode frame: its prefix does not match its checksum");
  validate_frame_size(prefix.header_size, prefix.payload_size, limits);
  return prefix;
}

void verify_frame(const Frame& frame, const FramePrefix& prefix) {
  if (const uint64_t checksum = compute_frame_checksum(frame); checksum != prefix.checksum) {
    throw_internal("cannot decode frame: checksum={:016x}, expected {:016x}", checksum, prefix.checksum);
  }
}

Frame encode_hello(const Hello& hello, ByteView token, ByteView request_mac) {
  ByteWriter writer;
  writer.write_fixed(hello.sender.incarnation);
  writer.write_string(hello.sender.api_address);
  writer.write_string(hello.sender.peer_address);
  writer.write_fixed(hello.receiver_incarnation);
  writer.write_fixed(static_cast<uint8_t>(hello.channel));
  Frame frame{.header = writer.take_bytes()};
  frame.payload = compute_hello_mac(frame.header, token, request_mac);
  return frame;
}

bool is_hello_authentic(const Frame& frame, ByteView token, ByteView request_mac) {
  return are_secrets_equal(frame.payload, compute_hello_mac(frame.header, token, request_mac));
}

Hello decode_hello(const Frame& frame, ByteView token, ByteView request_mac) {
  if (!is_hello_authentic(frame, token, request_mac)) {
    throw_refused("cannot authenticate peer: it has the token of another cluster");
  }
  ByteReader reader(frame.header);
  return {.sender = {.incarnation = reader.read_fixed<Incarnation>(),
                     .api_address = std::string(reader.read_string()),
                     .peer_address = std::string(reader.read_string())},
          .receiver_incarnation = reader.read_fixed<Incarnation>(),
          .channel = Channel(std::min<size_t>(reader.read_fixed<uint8_t>(), kChannelCount - 1))};
}

}  // namespace exactsplit
