#pragma once

#include <aws/s3/S3Client.h>

#include <memory>

#include "store/s3_client.h"
#include "store/s3_credentials.h"

namespace exactsplit {

// The first call initializes the SDK for the rest of the process. Thread-safe.
std::shared_ptr<S3CredentialsProvider> create_credentials_provider(const S3Options& options);

// Returns an AWS SDK client that makes one attempt for each request. An empty `region` is that of the AWS variables and
// profile. Thread-safe.
std::unique_ptr<Aws::S3::S3Client> create_sdk_client(const S3Options& options, const std::string& region,
                                                     const std::shared_ptr<S3CredentialsProvider>& credentials);

}  // namespace exactsplit
