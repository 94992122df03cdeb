#pragma once

#include <filesystem>
#include <memory>

#include "common/error.h"

namespace exactsplit {

class PathScope;
class S3Client;
class Store;

// What a process needs to reach the files that URIs name. The default value reaches only plain paths.
struct InputStorage {
  [[nodiscard]] S3Client& get_s3_client() const {
    if (!s3_client) throw_internal("cannot access S3: InputStorage::s3_client is null");
    return *s3_client;
  }

  std::filesystem::path data_directory;    // Root of local:// paths, or empty.
  std::shared_ptr<S3Client> s3_client;     // From create_input_s3_client. Also for output.
  Store* store = nullptr;                  // The cluster's, if readers may keep derived data in it.
  std::shared_ptr<const PathScope> scope;  // If set, files outside it are neither listed, pinned nor opened.
};

}  // namespace exactsplit
