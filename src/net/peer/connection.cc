#include "net/peer/connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

namespace exactsplit {

Connection::Connection(TransportState& state, TcpSocket socket)
    : state_(state), stream_(std::move(socket), state.options.record_timeout) {
  const std::lock_guard lock(state_.statistics_mutex);
  TransportStatistics& statistics = state_.statistics;
  statistics.peak_connection_count = std::max(statistics.peak_connection_count, ++statistics.open_connection_count);
}

Connection::~Connection() {
  const std::lock_guard lock(state_.statistics_mutex);
  --state_.statistics.open_connection_count;
}

std::shared_ptr<asio::steady_timer> Connection::start_handshake_timer() {
  auto timer =
      std::make_shared<asio::steady_timer>(stream_.get_socket().get_executor(), state_.options.connect_timeout);
  // Destroying an expired timer does not cancel its queued handler, so the handler checks that the timer exists.
  timer->async_wait([this, weak_timer = std::weak_ptr(timer)](const std::error_code& /*error*/) {
    if (!weak_timer.expired()) handle_handshake_timeout();
  });
  return timer;
}

asio::awaitable<Frame> Connection::read_frame(FrameLimits limits) {
  std::array<char, kFramePrefixSize> prefix_bytes{};
  co_await stream_.read_bytes(prefix_bytes);
  const FramePrefix prefix = decode_frame_prefix({prefix_bytes.data(), prefix_bytes.size()}, limits);
  Frame frame{.header = Bytes(prefix.header_size, '\0'), .payload = Bytes(prefix.payload_size, '\0')};
  co_await stream_.read_bytes(frame.header);
  co_await stream_.read_bytes(frame.payload);
  verify_frame(frame, prefix);
  co_return frame;
}

asio::awaitable<void> Connection::write_frames(std::span<const Frame> frames) {
  Bytes prefixes;
  for (const Frame& frame : frames) prefixes += encode_frame_prefix(frame);
  std::vector<asio::const_buffer> buffers;
  for (size_t index = 0; index < frames.size(); ++index) {
    buffers.emplace_back(prefixes.data() + index * kFramePrefixSize, kFramePrefixSize);
    for (const Bytes* part : {&frames[index].header, &frames[index].payload}) {
      if (!part->empty()) buffers.push_back(asio::buffer(*part));
    }
  }
  co_await write_buffers(buffers);
}

void Connection::log_failure(const std::exception_ptr& exception, const std::string& description) {
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    const bool is_io_error = dynamic_cast<const std::system_error*>(&error) != nullptr;
    spdlog::log(is_io_error ? spdlog::level::debug : spdlog::level::warn, "closed {}: {}", description, error.what());
  }
}

}  // namespace exactsplit
