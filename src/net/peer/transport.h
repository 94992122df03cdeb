#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/worker_identity.h"
#include "net/tls/credentials.h"

namespace exactsplit {

enum class Channel : uint8_t { kControl, kBulk, kSmallJobs, kExchange };
constexpr size_t kChannelCount = 4;

constexpr uint64_t kMaxFrameHeaderSize = uint64_t{1} << 30;
constexpr uint64_t kMaxFramePayloadSize = uint64_t{1} << 31;

struct TransportOptions {
  std::chrono::milliseconds connect_timeout{20000};  // For each attempt at DNS, TCP, TLS and the handshake.
  std::chrono::milliseconds send_timeout{30000};     // TCP_USER_TIMEOUT: how long data may stay unacknowledged.
  std::chrono::milliseconds idle_timeout{300000};    // The sender closes a connection that is unused for this long.
  std::chrono::milliseconds record_timeout{30000};   // How long a partly received TLS record may get no further byte.
  bool requires_tls = false;                         // Use and demand TLS on loopback too.
};

// The callbacks run on the channel's I/O thread, so the channels call them concurrently. They must return promptly,
// and may call send_frame. An exception from handle_frame closes the connection, as a bad checksum does.
struct TransportCallbacks {
  std::function<void(const WorkerIdentity& sender, Bytes header, Bytes payload)> handle_frame;
  // `is_terminated` is true only if the connection was refused or another incarnation answered.
  std::function<void(const WorkerIdentity& peer, bool is_terminated, const std::string& error)>
      handle_connection_failure;
};

struct TransportStatistics {
  uint64_t sent_bytes = 0;  // Includes framing, excludes TLS.
  uint64_t received_bytes = 0;
  uint64_t sent_frame_count = 0;
  uint64_t received_frame_count = 0;
  uint64_t open_connection_count = 0;  // Inbound and outbound.
  uint64_t peak_connection_count = 0;
};

// Authenticated, checksummed frames between workers. Each (sender, receiver, channel) has one connection, and each
// channel has one I/O thread, so no channel's frames wait for another's, also not in the kernel. A connection's flows
// get equal shares of its bytes, and each flow is FIFO.
//
// A frame is delivered once, or else its sender gets handle_connection_failure. A failure drops all frames queued on
// the connection, and the next send_frame reconnects. The sender also gets the callback when an unused connection is
// reset, but not when it closes one after `idle_timeout`. A receiver never gets it. Thread-safe.
class Transport {
 public:
  // Binds `listen_address` (HOST:PORT; port 0 selects a free one), and raises the process's soft limit on file
  // descriptors to the hard limit. Throws kUnavailable if the address cannot be bound.
  Transport(const std::string& listen_address, const Credentials& credentials, const TransportOptions& options = {});
  ~Transport();

  [[nodiscard]] uint16_t get_port() const;

  // Starts the I/O threads. Call it once. Frames sent earlier wait for it.
  void start(WorkerIdentity identity, TransportCallbacks callbacks);

  // Queues a frame and returns at once. The caller bounds the queued bytes. `peer` may be this worker. Throws kInternal
  // if `header` or `payload` exceeds its limit. It holds `charge` until the frame is written or dropped.
  void send_frame(const WorkerIdentity& peer, Channel channel, Bytes header, Bytes payload, uint64_t flow_id = 0,
                  std::shared_ptr<void> charge = nullptr);

  // While this is set, bulk connections on a saturated link pause for up to half of the time.
  void set_urgent_job(bool has_urgent_job);

  // Waits until the writes of all earlier frames have begun, which completes small ones. If a frame was ever dropped,
  // it waits for the whole `timeout`.
  void flush_frames(std::chrono::milliseconds timeout) const;

  // Closes the port and all connections. No callback runs after it returns, and later frames are dropped. Idempotent.
  // Must not be called from a callback.
  void stop();

  [[nodiscard]] TransportStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
