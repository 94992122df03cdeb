#pragma once

#include <filesystem>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// The secrets that all workers and clients of one cluster share. Every connection proves the token. A connection to a
// host other than loopback also uses mutual TLS, in which the certificate identifies the cluster and not a host.
//
// The file holds one line of JSON (cluster_id, format_version, token), followed by the certificate, the CA certificate
// and the private key in PEM. So other TLS clients can use it as both their certificate file and their CA file.
struct Credentials {
  std::string cluster_id;
  std::string token;
  std::string certificate_pem;
  std::string ca_certificate_pem;
  std::string private_key_pem;

  bool operator==(const Credentials&) const = default;
};

// Returns credentials for a new cluster.
Credentials generate_credentials();

Bytes encode_credentials(const Credentials& credentials);

// Throws kRefused if `bytes` are malformed.
Credentials decode_credentials(ByteView bytes);

// Throws kRefused if the file is missing, malformed, or accessible to other users.
Credentials load_credentials(const std::filesystem::path& path);

// Loads the file, after creating it durably with mode 0600 if it is absent. Concurrent callers get equal credentials.
Credentials load_or_create_credentials(const std::filesystem::path& path);

}  // namespace exactsplit
