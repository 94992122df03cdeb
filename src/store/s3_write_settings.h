#pragma once

#include <aws/core/auth/AWSCredentials.h>
#include <aws/core/http/HttpRequest.h>
#include <aws/s3/model/ServerSideEncryption.h>

#include <optional>

namespace exactsplit {

// What the environment declares about the server's writes: see docs/deployment.md.
struct S3WriteSettings {
  std::optional<Aws::S3::Model::ServerSideEncryption> encryption;
  std::string kms_key_id;
  bool uses_generation_match = false;

  // `request` is a PutObjectRequest or a CopyObjectRequest.
  void add_encryption_headers(auto& request) const {
    if (encryption) request.SetServerSideEncryption(*encryption);
    if (!kms_key_id.empty()) request.SetSSEKMSKeyId(kms_key_id);
  }
};

// Throws kRefused for an invalid variable.
S3WriteSettings read_s3_write_settings();

// Converts a put with If-None-Match, which the SDK has signed, to one with x-goog-if-generation-match. Google Cloud
// Storage rejects that beside x-amz- headers, so this renames them and signs the request with GOOG4-HMAC-SHA256.
void convert_to_generation_match(Aws::Http::HttpRequest& request, const Aws::Auth::AWSCredentials& credentials);

}  // namespace exactsplit
