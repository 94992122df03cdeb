#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/bytes.h"

namespace exactsplit {

// The steps of replacing the workers' secrets. Workers whose credentials are one step apart accept each other.
enum class RotationStep {
  kAdd,     // Accepts new secrets too.
  kSwitch,  // Presents the new secrets, and still accepts the old ones.
  kFinish,  // Accepts only the secrets that it presents.
};

// The secrets that all workers of one cluster share, or a user's token file, which has only a token and the CA
// certificates. Every connection proves the token. A connection to a host other than loopback also uses TLS, in which
// the certificate identifies the cluster and not a host.
//
// The file holds one line of JSON (cluster_id, format_version, token), followed by the certificate, the CA certificate
// and the private key in PEM. So other TLS clients can use it as both their certificate file and their CA file. During
// a rotation, the other secrets follow in the same form.
struct Credentials {
  std::string cluster_id;
  std::string token;
  std::string certificate_pem;
  std::string ca_certificate_pem;  // A token file may have several.
  std::string private_key_pem;
  RotationStep last_rotation_step = RotationStep::kFinish;
  std::vector<Credentials> other_secrets;  // One during a rotation: accepted, and not presented.

  bool operator==(const Credentials&) const = default;

  [[nodiscard]] bool is_token_file() const { return private_key_pem.empty(); }
  // These include other_secrets.
  [[nodiscard]] std::vector<std::string> list_accepted_tokens() const;
  [[nodiscard]] std::string join_ca_certificates() const;
};

// Begins a user's token, unlike the workers'.
inline constexpr std::string_view kUserTokenPrefix = "exactsplit_";

// Returns a token file with a new token, for the cluster of `credentials`.
Credentials generate_token_file(const Credentials& credentials);

// Returns the workers' `credentials` after `step`, which may repeat the last one. Throws kRefused if it skips one.
Credentials rotate_credentials(Credentials credentials, RotationStep step);

// Returns credentials for a new cluster.
Credentials generate_credentials();

Bytes encode_credentials(const Credentials& credentials);

// Throws kRefused if `bytes` are malformed.
Credentials decode_credentials(ByteView bytes);

// Throws kRefused if the file is missing, malformed, or accessible to other users.
Credentials load_credentials(const std::filesystem::path& path);

// Also throws kRefused for a token file.
Credentials load_worker_credentials(const std::filesystem::path& path);

// Loads the workers' file, after creating it durably with mode 0600 if it is absent. Concurrent callers get equal
// credentials.
Credentials load_or_create_credentials(const std::filesystem::path& path);

}  // namespace exactsplit
