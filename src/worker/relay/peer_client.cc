#include "worker/relay/peer_client.h"

#include <algorithm>
#include <deque>
#include <mutex>

#include "net/http/http_client.h"

namespace exactsplit {
namespace {

void check_authentication(const WorkerIdentity& peer, const HttpResponse& response) {
  if (response.status == 401)
    throw_unavailable("cannot reach worker={}: another cluster has its address", peer.api_address);
}

}  // namespace

class PeerClient::IdleConnections {
 public:
  // A peer, and the timeout with which its client reconnects.
  using Key = std::pair<WorkerIdentity, std::chrono::milliseconds>;

  // Returns null if there is no such connection.
  std::unique_ptr<HttpClient> take_connection(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = std::ranges::find(entries_, key, &Entry::first);
    if (entry == entries_.end()) return nullptr;
    std::unique_ptr<HttpClient> client = std::move(entry->second);
    entries_.erase(entry);
    return client;
  }

  void add_connection(const Key& key, std::unique_ptr<HttpClient> client) {
    const std::lock_guard lock(mutex_);
    entries_.emplace_front(key, std::move(client));
    if (entries_.size() <= kMaxConnectionCount) return;
    client = std::move(entries_.back().second);  // Closed after the lock is released.
    entries_.pop_back();
  }

 private:
  using Entry = std::pair<Key, std::unique_ptr<HttpClient>>;
  static constexpr size_t kMaxConnectionCount = 16;

  std::mutex mutex_;
  std::deque<Entry> entries_;  // The most recently used first.
};

PeerClient::PeerClient(Credentials credentials, std::chrono::milliseconds timeout)
    : idle_connections_(std::make_shared<IdleConnections>()), credentials_(std::move(credentials)), timeout_(timeout) {}

PeerClient PeerClient::limit_timeout(std::chrono::milliseconds timeout) const {
  PeerClient client = *this;
  client.timeout_ = std::min(timeout_, timeout);
  return client;
}

Bytes PeerClient::send_request(const WorkerIdentity& peer, const HttpRequest& request,
                               std::chrono::milliseconds processing_time) const {
  Bytes body;
  download_response(peer, request, [&](ByteView chunk) { body.append(chunk); }, processing_time);
  return body;
}

void PeerClient::download_response(const WorkerIdentity& peer, const HttpRequest& request,
                                   const std::function<void(ByteView)>& write_chunk,
                                   std::chrono::milliseconds processing_time) const {
  std::unique_ptr<HttpClient> client = idle_connections_->take_connection({peer, timeout_});
  const auto retry_deadline = std::chrono::steady_clock::now() + timeout_ / 2;
  bool may_retry = client != nullptr;  // The peer may close an idle connection at any time.
  if (!client) client = std::make_unique<HttpClient>(peer.api_address, credentials_, HttpClientOptions{timeout_});
  const auto send = [&] {
    const auto handle_chunk = [&](ByteView chunk) {
      may_retry = false;
      write_chunk(chunk);
    };
    return client->download_response(request, handle_chunk, timeout_ + processing_time);
  };
  HttpResponse response;
  try {
    response = send();
  } catch (const Error&) {
    if (!may_retry || std::chrono::steady_clock::now() > retry_deadline) throw;
    response = send();
  }
  idle_connections_->add_connection({peer, timeout_}, std::move(client));
  check_authentication(peer, response);
  check_response(response);
}

HttpResponse PeerClient::forward_request(const WorkerIdentity& peer, const HttpRequest& request,
                                         std::chrono::milliseconds processing_time,
                                         const std::optional<std::string>& user_token) const {
  Credentials credentials = credentials_;
  if (user_token) credentials.token = *user_token;
  HttpClient client(peer.api_address, credentials, HttpClientOptions{timeout_});
  HttpResponse response = client.send_request(request, timeout_ + processing_time);
  check_authentication(peer, response);
  return response;
}

}  // namespace exactsplit
