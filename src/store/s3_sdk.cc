#include "store/s3_sdk.h"

#include <aws/core/Aws.h>
#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/http/HttpClientFactory.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <aws/core/internal/AWSHttpResourceClient.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <mutex>

namespace exactsplit {
namespace {

constexpr std::chrono::milliseconds kMaxStallTime{10000};
constexpr unsigned kMaxConnectionCount = 256;

// Returns the first non-empty value, or an empty string.
std::string get_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return {};
}

bool allows_instance_credentials() { return get_first_variable({"EXACTSPLIT_INSTANCE_CREDENTIALS"}) == "1"; }

// The default of the packaged libcurl is a path in the build environment.
std::string find_ca_file() {
  if (std::string path = get_first_variable({"AWS_CA_BUNDLE", "SSL_CERT_FILE"}); !path.empty()) return path;
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"}) {
    if (::access(path, R_OK) == 0) return path;
  }
  return {};
}

// The providers of the default chain that send no request.
class LocalCredentialsChain final : public Aws::Auth::AWSCredentialsProviderChain {
 public:
  LocalCredentialsChain() {
    AddProvider(std::make_shared<Aws::Auth::EnvironmentAWSCredentialsProvider>());
    AddProvider(std::make_shared<Aws::Auth::ProfileConfigFileAWSCredentialsProvider>());
    AddProvider(std::make_shared<Aws::Auth::ProcessCredentialsProvider>());
  }
};

thread_local size_t expected_body_bytes = 0;

// libcurl receives 16 KiB with each system call by default (journal/read-pipeline.md).
class BulkHttpClient final : public Aws::Http::CurlHttpClient {
 public:
  using CurlHttpClient::CurlHttpClient;

 protected:
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    // The buffer is not charged, so it stays a small part of its destination, which is.
    const size_t size = std::clamp<size_t>(expected_body_bytes / 8, CURL_MAX_WRITE_SIZE, size_t{512} << 10);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, static_cast<int64_t>(size));
  }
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

void initialize_sdk() {
  std::signal(SIGPIPE, SIG_IGN);
  Aws::SDKOptions options;
  options.httpOptions.preservePathSeparators = true;  // The keys "a//b" and "a/b" name different objects.
  options.httpOptions.httpClientFactory_create_fn = [] { return std::make_shared<BulkHttpClientFactory>(); };
  if (allows_instance_credentials()) return Aws::InitAPI(options);
  // Requests use libcurl. Only remote credential providers need the event loop threads and the TLS context.
  options.ioOptions.clientBootstrap_create_fn = [] { return nullptr; };
  options.ioOptions.tlsConnectionOptions_create_fn = [] { return nullptr; };
  Aws::InitAPI(options);
  Aws::Internal::CleanupEC2MetadataClient();
}

Aws::S3::S3ClientConfiguration create_configuration(const S3Options& options, const std::string& region) {
  Aws::S3::S3ClientConfiguration configuration(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = !allows_instance_credentials()});
  if (!region.empty()) configuration.region = region;
  configuration.endpointOverride = options.endpoint_url.empty() ? get_configured_endpoint() : options.endpoint_url;
  configuration.useVirtualAddressing = configuration.endpointOverride.empty();
  configuration.caFile = find_ca_file();
  configuration.maxConnections = kMaxConnectionCount;
  configuration.connectTimeoutMs = configuration.requestTimeoutMs = std::min(options.timeout, kMaxStallTime).count();
  configuration.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(0);
  configuration.disableExpectHeader = true;
  // Many S3-compatible servers reject trailing checksums.
  configuration.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  configuration.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return configuration;
}

std::shared_ptr<Aws::Auth::AWSCredentialsProvider> create_credentials_provider() {
  if (allows_instance_credentials()) return std::make_shared<Aws::Auth::DefaultAWSCredentialsProviderChain>();
  return std::make_shared<LocalCredentialsChain>();
}

}  // namespace

BodySizeHint::BodySizeHint(size_t size_bytes) { expected_body_bytes = size_bytes; }

BodySizeHint::~BodySizeHint() { expected_body_bytes = 0; }

std::string get_configured_endpoint() { return get_first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}); }

std::unique_ptr<Aws::S3::S3Client> create_sdk_client(const S3Options& options, const std::string& region) {
  static std::once_flag initialization_flag;
  std::call_once(initialization_flag, initialize_sdk);
  return std::make_unique<Aws::S3::S3Client>(create_credentials_provider(), nullptr,
                                             create_configuration(options, region));
}

}  // namespace exactsplit
