#pragma once

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "net/address.h"
#include "net/peer/frame.h"
#include "net/peer/transport.h"
#include "net/socket.h"

namespace exactsplit {

constexpr const char* kAnyLoopbackPort = "127.0.0.1:0";

inline std::string format_loopback_address(uint16_t port) { return format_address({"127.0.0.1", port}); }

inline const Credentials& get_test_credentials() {
  static const Credentials credentials = generate_credentials();
  return credentials;
}

// Returns the test cluster's token and CA with the certificate of another cluster.
inline Credentials create_credentials_with_untrusted_certificate() {
  Credentials credentials = generate_credentials();
  credentials.token = get_test_credentials().token;
  credentials.ca_certificate_pem = get_test_credentials().ca_certificate_pem;
  return credentials;
}

inline Credentials create_credentials_with_wrong_token() {
  Credentials credentials = get_test_credentials();
  credentials.token = generate_credentials().token;
  return credentials;
}

template <typename Value>
class BlockingQueue {
 public:
  void push(Value value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
    condition_.notify_all();
  }

  Value pop() {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, std::chrono::seconds(60), [this] { return !values_.empty(); })) {
      throw_internal("cannot pop: the queue stayed empty for 60 s");
    }
    Value value = std::move(values_.front());
    values_.pop_front();
    return value;
  }

  bool empty() {
    const std::lock_guard lock(mutex_);
    return values_.empty();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Value> values_;
};

// A started Transport that queues its callbacks' arguments.
struct TestPeer {
  explicit TestPeer(Incarnation incarnation, const TransportOptions& options = {},
                    const Credentials& credentials = get_test_credentials(),
                    const std::string& address = kAnyLoopbackPort)
      : transport(address, credentials, options),
        identity{incarnation, "api:1", format_loopback_address(transport.get_port())} {
    transport.start(identity, {[this](const WorkerIdentity& sender, Bytes header, Bytes payload) {
                                 frames.push({sender, {std::move(header), std::move(payload)}});
                               },
                               [this](const WorkerIdentity& peer, bool is_terminated, const std::string&) {
                                 failures.push({peer, is_terminated});
                               }});
  }

  BlockingQueue<std::pair<WorkerIdentity, Frame>> frames;
  BlockingQueue<std::pair<WorkerIdentity, bool>> failures;
  Transport transport;
  WorkerIdentity identity;
};

// A blocking loopback connection for sending invalid input.
class RawClient {
 public:
  explicit RawClient(uint16_t port) { socket_.connect({asio::ip::address_v4::loopback(), port}); }

  void write_bytes(ByteView bytes) { asio::write(socket_, asio::buffer(bytes)); }

  Bytes read_until_closed() {
    Bytes bytes;
    std::error_code ignored_error;
    asio::read(socket_, asio::dynamic_buffer(bytes), ignored_error);
    return bytes;
  }

 private:
  asio::io_context context_;
  TcpSocket socket_{context_};
};

}  // namespace exactsplit
