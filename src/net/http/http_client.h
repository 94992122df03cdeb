#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "net/http/http.h"
#include "net/tls/credentials.h"

namespace exactsplit {

struct HttpClientOptions {
  std::chrono::milliseconds connect_timeout{5000};
  bool requires_tls = false;  // Use TLS on loopback too.
};

// An authenticated client of one HttpServer. It connects lazily, keeps the connection alive, and uses TLS unless
// the host is loopback. Not thread-safe.
class HttpClient {
 public:
  static constexpr std::chrono::milliseconds kDefaultTimeout{30000};

  // Throws kRefused unless `address` is HOST:PORT.
  HttpClient(const std::string& address, const Credentials& credentials, const HttpClientOptions& options = {});
  ~HttpClient();

  // Returns the response, whatever its status. Throws kUnavailable if the connection fails, or if no byte is
  // transferred for `timeout`. The server may then have processed the request.
  HttpResponse send_request(const HttpRequest& request, std::chrono::milliseconds timeout = kDefaultTimeout);

  // Like send_request, but passes the body of a response with status 200 to `write_chunk` instead of returning it.
  HttpResponse download_response(const HttpRequest& request, const std::function<void(ByteView)>& write_chunk,
                                 std::chrono::milliseconds timeout = kDefaultTimeout);

  // Makes a request that another thread is waiting for fail. Thread-safe.
  void abort_request();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
