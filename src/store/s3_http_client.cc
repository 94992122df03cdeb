#include "store/s3_http_client.h"

#include <aws/core/client/CoreErrors.h>
#include <aws/core/http/HttpResponse.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <aws/core/utils/StringUtils.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "store/trust_store.h"

namespace exactsplit {
namespace {

// By the number of earlier attempts that timed out. libcurl aborts a transfer that is slower for requestTimeoutMs.
constexpr std::array<int64_t, 3> kMinBytesPerSecond = {32 << 10, 2 << 10, 128};

// The header of a request's last response, which may follow redirects.
struct ResponseHeader {
  std::vector<std::pair<Aws::String, Aws::String>> fields;
  bool is_http_1 = false;
  bool is_complete = false;
  bool has_s3_field = false;  // One whose name starts with "x-amz-".
  bool has_location = false;
  bool follows_gateway_redirect = false;  // An earlier response had a Location, but no S3 field.
};

thread_local size_t expected_body_bytes = 0;
thread_local size_t speed_limit_index = 0;
thread_local ResponseHeader received_header;

size_t receive_header_line(const char* data, size_t /*item_size*/, size_t size, void* /*context*/) {
  using Aws::Utils::StringUtils;
  const std::string line(data, size);
  if (line.starts_with("HTTP/")) {
    const bool is_gateway_redirect = received_header.has_location && !received_header.has_s3_field;
    received_header = {.is_http_1 = line.starts_with("HTTP/1"),
                       .follows_gateway_redirect = received_header.follows_gateway_redirect || is_gateway_redirect};
  } else if (line == "\r\n" || line == "\n") {
    received_header.is_complete = true;
  } else if (const size_t colon = line.find(':'); colon != std::string::npos) {
    const std::string name = StringUtils::ToLower(StringUtils::Trim(line.substr(0, colon).c_str()).c_str());
    received_header.has_s3_field |= name.starts_with("x-amz-");
    received_header.has_location |= name == "location";
    received_header.fields.emplace_back(name, StringUtils::Trim(line.substr(colon + 1).c_str()));
  }
  return size;
}

// Returns why `response` does not count, or an empty string. libcurl detects a body that is shorter than declared, but
// it takes a connection that closes within the header for a response without a body.
std::string_view find_response_defect(const Aws::Http::HttpRequest& request, const Aws::Http::HttpResponse& response) {
  if (!received_header.is_complete) return "the connection closed within the response header";
  // A maintenance page may itself be an S3 object.
  if (received_header.follows_gateway_redirect &&
      (!received_header.has_s3_field ||
       (response.HasHeader("content-type") && response.GetHeader("content-type").starts_with("text/html"))))
    return "the request was redirected to a page that is no S3 response: check AWS_ENDPOINT_URL and its gateway";
  if (response.GetResponseCode() != Aws::Http::HttpResponseCode::OK || response.HasHeader("content-length")) return {};
  if (request.GetMethod() == Aws::Http::HttpMethod::HTTP_HEAD) return "the response has no Content-Length";
  // The caller knows the size of a range, and a listing is one XML element.
  const bool is_whole_object = request.GetMethod() == Aws::Http::HttpMethod::HTTP_GET && !request.HasHeader("range") &&
                               request.GetQueryString().find("list-type=") == std::string::npos;
  if (is_whole_object && received_header.is_http_1 && !response.HasHeader("transfer-encoding"))
    return "the response has neither Content-Length nor Transfer-Encoding, so its body may be truncated";
  return {};
}

class BulkHttpClient final : public Aws::Http::CurlHttpClient {
 public:
  explicit BulkHttpClient(const Aws::Client::ClientConfiguration& configuration)
      : CurlHttpClient(configuration),
        ca_file_(configuration.endpointOverride.starts_with("http://") ? "" : configuration.caFile) {}

  std::shared_ptr<Aws::Http::HttpResponse> MakeRequest(
      const std::shared_ptr<Aws::Http::HttpRequest>& request,
      Aws::Utils::RateLimits::RateLimiterInterface* read_limiter,
      Aws::Utils::RateLimits::RateLimiterInterface* write_limiter) const override {
    received_header = {};
    auto response = CurlHttpClient::MakeRequest(request, read_limiter, write_limiter);
    if (response->HasClientError()) return response;
    for (const auto& [name, value] : received_header.fields) response->AddHeader(name, value);
    if (const std::string_view defect = find_response_defect(*request, *response); !defect.empty()) {
      response->SetResponseCode(Aws::Http::HttpResponseCode::REQUEST_NOT_MADE);
      response->SetClientErrorType(Aws::Client::CoreErrors::NETWORK_CONNECTION);
      response->SetClientErrorMessage(Aws::String(defect));
    }
    return response;
  }

 protected:
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    // libcurl receives 16 KiB with each system call by default (journal/read-pipeline.md). The buffer is not charged,
    // so it stays a small part of its destination, which is.
    const size_t size = std::clamp<size_t>(expected_body_bytes / 8, CURL_MAX_WRITE_SIZE, size_t{512} << 10);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, static_cast<int64_t>(size));
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond[speed_limit_index]);
    curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, receive_header_line);
    // HTTP/2 would copy each byte once more. The fastest cipher comes first, for servers that follow the client.
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(handle, CURLOPT_TLS13_CIPHERS,
                     "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
    if (!ca_file_.empty()) share_trust_store(handle, ca_file_);
  }

 private:
  std::string ca_file_;  // Empty for plain HTTP.
};

class BulkHttpClientFactory final : public Aws::Http::HttpClientFactory {
 public:
  std::shared_ptr<Aws::Http::HttpClient> CreateHttpClient(
      const Aws::Client::ClientConfiguration& configuration) const override {
    return std::make_shared<BulkHttpClient>(configuration);
  }
  std::shared_ptr<Aws::Http::HttpRequest> CreateHttpRequest(const Aws::String& uri, Aws::Http::HttpMethod method,
                                                            const Aws::IOStreamFactory& stream_factory) const override {
    return CreateHttpRequest(Aws::Http::URI(uri), method, stream_factory);
  }
  std::shared_ptr<Aws::Http::HttpRequest> CreateHttpRequest(const Aws::Http::URI& uri, Aws::Http::HttpMethod method,
                                                            const Aws::IOStreamFactory& stream_factory) const override {
    const auto request = std::make_shared<Aws::Http::Standard::StandardHttpRequest>(uri, method);
    request->SetResponseStreamFactory(stream_factory);
    return request;
  }
  void InitStaticState() override { Aws::Http::CurlHttpClient::InitGlobalState(); }
};

}  // namespace

std::shared_ptr<Aws::Http::HttpClientFactory> create_http_client_factory() {
  return std::make_shared<BulkHttpClientFactory>();
}

TransferHint::TransferHint(size_t body_size_bytes, int slow_attempt_count) {
  expected_body_bytes = body_size_bytes;
  speed_limit_index = std::min<size_t>(slow_attempt_count, kMinBytesPerSecond.size() - 1);
}

TransferHint::~TransferHint() { expected_body_bytes = speed_limit_index = 0; }

}  // namespace exactsplit
