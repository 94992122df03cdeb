#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "common/worker_identity.h"
#include "net/http/http.h"
#include "net/tls/credentials.h"

namespace exactsplit {

// Sends requests to the HTTP API of other workers. Methods throw the Error that the peer
// reports, or kUnavailable if it is unreachable or transfers no byte within the timeout. A request may be
// sent twice. Copies share a few idle connections, because a TLS handshake costs more than most requests. Thread-safe.
class PeerClient {
 public:
  PeerClient(Credentials credentials, std::chrono::milliseconds timeout);

  [[nodiscard]] std::chrono::milliseconds get_timeout() const { return timeout_; }

  // Returns a copy whose timeout is at most `timeout`.
  [[nodiscard]] PeerClient limit_timeout(std::chrono::milliseconds timeout) const;

  // Returns the response body. `processing_time` extends the timeout.
  [[nodiscard]] Bytes send_request(const WorkerIdentity& peer, const HttpRequest& request,
                                   std::chrono::milliseconds processing_time = {}) const;

  // Passes the response body to `write_chunk` as it arrives.
  void download_response(const WorkerIdentity& peer, const HttpRequest& request,
                         const std::function<void(ByteView)>& write_chunk,
                         std::chrono::milliseconds processing_time = {}) const;

  // Sends `request` exactly once, on a new connection, and returns the response even if it reports an error. A
  // `user_token` replaces the workers' token.
  [[nodiscard]] HttpResponse forward_request(const WorkerIdentity& peer, const HttpRequest& request,
                                             std::chrono::milliseconds processing_time,
                                             const std::optional<std::string>& user_token) const;

 private:
  class IdleConnections;

  std::shared_ptr<IdleConnections> idle_connections_;
  Credentials credentials_;
  std::chrono::milliseconds timeout_;
};

}  // namespace exactsplit
