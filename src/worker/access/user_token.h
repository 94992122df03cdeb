#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "worker/job_store/owner_index.h"

namespace exactsplit {

class JsonField;

// Each role may use the routes of those before it.
enum class UserRole { kReader, kAnalyst, kAdmin };

// What a token allows. The store has only the digest of its secret.
struct UserToken {
  std::string digest;  // The SHA-256 of the secret.
  std::string name;
  UserRole role = UserRole::kReader;
  // Sorted results of normalize_prefix. There is at least one input prefix.
  std::vector<std::string> input_prefixes;
  std::vector<std::string> output_prefixes;
  int64_t expiry_time_ms = 0;
  bool is_revoked = false;  // Not encoded.

  bool operator==(const UserToken&) const = default;

  static std::string get_id(const std::string& digest) { return digest.substr(0, 16); }
  [[nodiscard]] std::string get_id() const { return get_id(digest); }
  [[nodiscard]] Owner get_owner() const { return {name, input_prefixes}; }
};

// Throws kRefused unless `field` can be part of the store's keys.
std::string parse_token_name(const JsonField& field);

// Parses the body of POST /v1/tokens, which is also the stored form. Throws kRefused.
UserToken parse_user_token(std::string_view text);
std::string encode_user_token(const UserToken& token);

// Returns the Token of docs/openapi.yaml.
nlohmann::json describe_user_token(const UserToken& token);

}  // namespace exactsplit
