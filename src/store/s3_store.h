#pragma once

#include <memory>

#include "store/s3_client.h"
#include "store/store.h"

namespace exactsplit {

// Returns a store whose objects lie under `root`. `client` must outlive it. See open_store for `marker_key`.
std::unique_ptr<Store> open_s3_store(S3Client& client, S3Location root, const std::string& marker_key = "");

}  // namespace exactsplit
