#include "store/s3_write_settings.h"

#include <aws/core/utils/HashingUtils.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>

#include "common/error.h"
#include "common/hash.h"

namespace exactsplit {
namespace {

using Aws::Utils::ByteBuffer;
using Aws::Utils::HashingUtils;

std::string read_variable(const char* name, const std::vector<std::string>& allowed_values = {}) {
  const char* const value = std::getenv(name);
  if (value == nullptr || *value == '\0') return "";
  if (!allowed_values.empty() && std::ranges::count(allowed_values, value) == 0)
    throw_refused("invalid {}={:?}: expected one of {}", name, value, allowed_values);
  return value;
}

ByteBuffer create_buffer(const std::string& text) {
  return {reinterpret_cast<const unsigned char*>(text.data()), text.size()};
}

}  // namespace

S3WriteSettings read_s3_write_settings() {
  const std::string encryption = read_variable("EXACTSPLIT_S3_ENCRYPTION", {"AES256", "aws:kms", "aws:kms:dsse"});
  const std::string header =
      read_variable("EXACTSPLIT_S3_PRECONDITION", {"If-None-Match", "x-goog-if-generation-match"});
  S3WriteSettings settings{.kms_key_id = read_variable("EXACTSPLIT_S3_KMS_KEY_ID"),
                           .uses_generation_match = header == "x-goog-if-generation-match"};
  if (!settings.kms_key_id.empty() && !encryption.starts_with("aws:kms"))
    throw_refused(
        "invalid EXACTSPLIT_S3_ENCRYPTION={:?}: expected aws:kms or aws:kms:dsse with EXACTSPLIT_S3_KMS_KEY_ID",
        encryption);
  if (!encryption.empty())
    settings.encryption = Aws::S3::Model::ServerSideEncryptionMapper::GetServerSideEncryptionForName(encryption);
  return settings;
}

void convert_to_generation_match(Aws::Http::HttpRequest& request, const Aws::Auth::AWSCredentials& credentials) {
  constexpr std::string_view kAmazonPrefix = "x-amz-";
  request.DeleteHeader("if-none-match");
  request.SetHeaderValue("x-goog-if-generation-match", "0");
  for (const auto& [name, value] : request.GetHeaders()) {
    if (!name.starts_with(kAmazonPrefix)) continue;
    request.DeleteHeader(name.c_str());
    if (name != "x-amz-api-version") request.SetHeaderValue("x-goog-" + name.substr(kAmazonPrefix.size()), value);
  }
  if (!request.HasHeader("x-goog-date")) return;  // The SDK had no credentials.
  std::string canonical_headers;
  std::vector<std::string> signed_names;
  for (const auto& [name, value] : request.GetHeaders()) {  // Sorted by name.
    if (name != "host" && !name.starts_with("x-goog-")) continue;
    canonical_headers += fmt::format("{}:{}\n", name, value);
    signed_names.push_back(name);
  }
  const std::string canonical_request =
      fmt::format("PUT\n{}\n\n{}\n{}\n{}", request.GetUri().GetURLEncodedPath(), canonical_headers,
                  fmt::join(signed_names, ";"), request.GetHeaderValue("x-goog-content-sha256"));
  const std::string time = request.GetHeaderValue("x-goog-date");
  const std::vector<std::string> scope = {time.substr(0, time.find('T')), "auto", "storage", "goog4_request"};
  ByteBuffer key = create_buffer("GOOG4" + credentials.GetAWSSecretKey());
  for (const std::string& part : scope) key = HashingUtils::CalculateSHA256HMAC(create_buffer(part), key);
  const std::string signed_text =
      fmt::format("GOOG4-HMAC-SHA256\n{}\n{}\n{}", time, fmt::join(scope, "/"), compute_sha256(canonical_request));
  request.SetHeaderValue(
      "authorization",
      fmt::format("GOOG4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", credentials.GetAWSAccessKeyId(),
                  fmt::join(scope, "/"), fmt::join(signed_names, ";"),
                  HashingUtils::HexEncode(HashingUtils::CalculateSHA256HMAC(create_buffer(signed_text), key))));
}

}  // namespace exactsplit
