#include "worker/relay/peer_client.h"

#include "net/http/http_client.h"

namespace exactsplit {

Bytes PeerClient::send_request(const WorkerIdentity& peer, const HttpRequest& request,
                               std::chrono::milliseconds processing_time) const {
  Bytes body;
  download_response(peer, request, [&](ByteView chunk) { body.append(chunk); }, processing_time);
  return body;
}

void PeerClient::download_response(const WorkerIdentity& peer, const HttpRequest& request,
                                   const std::function<void(ByteView)>& write_chunk,
                                   std::chrono::milliseconds processing_time) const {
  HttpClient client(peer.api_address, credentials_, {.connect_timeout = timeout_});
  const HttpResponse response = client.download_response(request, write_chunk, timeout_ + processing_time);
  if (response.status == 401)
    throw_unavailable("cannot reach worker={}: another cluster has its address", peer.api_address);
  check_response(response);
}

}  // namespace exactsplit
