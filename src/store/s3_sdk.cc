#include "store/s3_sdk.h"

#include <aws/core/Aws.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/config/EndpointResolver.h>
#include <aws/core/internal/AWSHttpResourceClient.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <mutex>

#include "store/s3_http_client.h"

namespace exactsplit {
namespace {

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

void initialize_sdk() {
  std::signal(SIGPIPE, SIG_IGN);
  Aws::SDKOptions options;
  options.httpOptions.preservePathSeparators = true;  // The keys "a//b" and "a/b" name different objects.
  options.httpOptions.httpClientFactory_create_fn = create_http_client_factory;
  if (allows_instance_credentials()) return Aws::InitAPI(options);
  // Requests use libcurl. Only remote credential providers need the event loop threads and the TLS context.
  options.ioOptions.clientBootstrap_create_fn = [] { return nullptr; };
  options.ioOptions.tlsConnectionOptions_create_fn = [] { return nullptr; };
  Aws::InitAPI(options);
  Aws::Internal::CleanupEC2MetadataClient();
}

std::string get_endpoint_variable() { return get_first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}); }

// Returns whether the profile's server expects the bucket in the host name.
bool requires_virtual_addressing() {
  return get_endpoint_variable().empty() &&
         Aws::Config::GetCachedConfigValue(Aws::Auth::GetConfigProfileName(), "addressing_style") == "virtual";
}

Aws::S3::S3ClientConfiguration create_configuration(const S3Options& options, const std::string& region) {
  Aws::S3::S3ClientConfiguration configuration(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = !allows_instance_credentials()});
  if (!region.empty()) configuration.region = region;
  configuration.endpointOverride = options.endpoint_url.empty() ? get_configured_endpoint() : options.endpoint_url;
  configuration.useVirtualAddressing = configuration.endpointOverride.empty() || requires_virtual_addressing();
  configuration.caFile = find_ca_file();
  configuration.maxConnections = kMaxConnectionCount;
  configuration.connectTimeoutMs = configuration.requestTimeoutMs = options.stall_timeout.count();
  configuration.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(0);
  configuration.disableExpectHeader = true;
  // Many S3-compatible servers reject trailing checksums.
  configuration.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  configuration.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return configuration;
}

void ensure_sdk_initialized() {
  static std::once_flag initialization_flag;
  std::call_once(initialization_flag, initialize_sdk);
}

}  // namespace

std::string get_configured_endpoint() {
  if (std::string url = get_endpoint_variable(); !url.empty()) return url;
  ensure_sdk_initialized();
  return Aws::Config::EndpointResolver::EndpointSource("s3", Aws::Auth::GetConfigProfileName());
}

std::shared_ptr<S3CredentialsProvider> create_credentials_provider(const S3Options& options) {
  ensure_sdk_initialized();
  return std::make_shared<S3CredentialsProvider>(options.credential_process_timeout, allows_instance_credentials());
}

std::unique_ptr<Aws::S3::S3Client> create_sdk_client(const S3Options& options, const std::string& region,
                                                     const std::shared_ptr<S3CredentialsProvider>& credentials) {
  return std::make_unique<Aws::S3::S3Client>(credentials, nullptr, create_configuration(options, region));
}

}  // namespace exactsplit
