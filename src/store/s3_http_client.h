#pragma once

#include <aws/core/http/HttpClientFactory.h>

#include <memory>

namespace exactsplit {

// Returns the SDK's factory of HTTP clients. Its clients report an incomplete or very slow response as a failed
// connection.
std::shared_ptr<Aws::Http::HttpClientFactory> create_http_client_factory();

// While it exists, it configures the calling thread's requests.
class TransferHint {
 public:
  // The receive buffer suits a response of `body_size_bytes`. The minimum speed decreases with `slow_attempt_count`,
  // the request's earlier attempts that timed out, so a slow link completes a later attempt.
  TransferHint(size_t body_size_bytes, int slow_attempt_count);
  TransferHint(const TransferHint&) = delete;
  TransferHint& operator=(const TransferHint&) = delete;
  ~TransferHint();
};

}  // namespace exactsplit
