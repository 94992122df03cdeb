#include "store/s3_sdk.h"

#include <aws/core/Aws.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/internal/AWSHttpResourceClient.h>
#include <aws/core/utils/StringUtils.h>
#include <aws/s3/S3EndpointProvider.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <mutex>

#include "common/descriptor_budget.h"
#include "store/aws_profile_file.h"
#include "store/s3_http_client.h"

namespace exactsplit {
namespace {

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

// As in the SDK, the file is read once, so that a process keeps its endpoint.
const AwsProfileFile& get_config_file() {
  static const auto* const file = new AwsProfileFile(/*is_config_file=*/true);
  return *file;
}

// Returns the profile's region if no variable names one, or else an empty string.
std::string get_fallback_region() {
  const bool has_region = !get_first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}).empty();
  return has_region ? "" : get_config_file().get_value("region");
}

bool ignores_profile_endpoint() {
  std::string value = get_first_variable({"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"});
  if (value.empty()) value = get_config_file().get_value("ignore_configured_endpoint_urls");
  return Aws::Utils::StringUtils::ToLower(value.c_str()) == "true";
}

// Returns whether the profile's server expects the bucket in the host name.
bool requires_virtual_addressing() {
  return get_endpoint_variable().empty() && get_config_file().get_value("addressing_style") == "virtual";
}

Aws::S3::S3ClientConfiguration create_configuration(const S3Options& options, const std::string& region) {
  Aws::S3::S3ClientConfiguration configuration(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = !allows_instance_credentials()});
  if (std::string name = region.empty() ? get_fallback_region() : region; !name.empty())
    configuration.region = std::move(name);
  configuration.endpointOverride = options.endpoint_url.empty() ? get_configured_endpoint() : options.endpoint_url;
  configuration.useVirtualAddressing = configuration.endpointOverride.empty() || requires_virtual_addressing();
  configuration.caFile = find_ca_file();
  configuration.maxConnections = static_cast<unsigned>(compute_descriptor_budget().s3_connection_count);
  configuration.connectTimeoutMs = configuration.requestTimeoutMs = options.stall_timeout.count();
  configuration.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(0);
  configuration.disableExpectHeader = true;
  // Many S3-compatible servers reject trailing checksums.
  configuration.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  configuration.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return configuration;
}

// Given a service name and no endpointOverride, the SDK would look up an endpoint with its own profile parser.
class ExplicitEndpointProvider final : public Aws::S3::Endpoint::S3EndpointProvider {
 public:
  using S3EndpointProvider::InitBuiltInParameters;
  void InitBuiltInParameters(const Aws::S3::S3ClientConfiguration& configuration,
                             const Aws::String& /*service_name*/) override {
    InitBuiltInParameters(configuration);
  }
};

void ensure_sdk_initialized() {
  static std::once_flag initialization_flag;
  std::call_once(initialization_flag, initialize_sdk);
}

}  // namespace

std::string get_configured_endpoint() {
  if (std::string url = get_endpoint_variable(); !url.empty()) return url;
  ensure_sdk_initialized();
  return ignores_profile_endpoint() ? "" : get_config_file().get_s3_endpoint();
}

std::shared_ptr<S3CredentialsProvider> create_credentials_provider(const S3Options& options) {
  ensure_sdk_initialized();
  return std::make_shared<S3CredentialsProvider>(options.credential_process_timeout, allows_instance_credentials());
}

std::unique_ptr<Aws::S3::S3Client> create_sdk_client(const S3Options& options, const std::string& region,
                                                     const std::shared_ptr<S3CredentialsProvider>& credentials) {
  return std::make_unique<Aws::S3::S3Client>(credentials, std::make_shared<ExplicitEndpointProvider>(),
                                             create_configuration(options, region));
}

}  // namespace exactsplit
