#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "worker/access/user_token.h"

namespace exactsplit {

class Store;

// All tokens of a cluster.
struct TokenTable {
  std::map<std::string, UserToken> tokens_by_digest;
  std::vector<std::string> unreadable_digests;  // A worker that read such a token earlier still accepts it.
};

// The tokens in the store. Both a token and its revocation are write-once objects, so one listing shows all changes.
// Thread-safe. Methods throw kUnavailable if they need the store and cannot use it.
class TokenRegistry {
 public:
  static constexpr std::chrono::seconds kMaxRevocationDelay{5};

  // `store` must outlive the registry.
  TokenRegistry(Store& store, const std::string& cluster_id);

  // Returns the token with `secret` as of at most kMaxRevocationDelay ago, or null if the store has none now.
  std::shared_ptr<const UserToken> find_token(const std::string& secret);

  // Returns the tokens as of at most `max_age` before the call. Lists the store at most ten times a second.
  std::shared_ptr<const TokenTable> load_tokens(std::chrono::milliseconds max_age = {});

  // These are durable and idempotent. A revocation is in effect on this worker after the next load_tokens.
  void add_token(const UserToken& token);
  void revoke_token(const UserToken& token);
  // Revokes the token with `digest` if it has `name`, which only the workers that can read it know.
  void revoke_unreadable_token(const std::string& digest, const std::string& name);

 private:
  using Clock = std::chrono::steady_clock;

  // Returns null unless the last listing began at or after `min_time`.
  std::shared_ptr<const TokenTable> find_recent_tokens(Clock::time_point min_time);
  TokenTable read_tokens(const TokenTable& known_table);

  Store& store_;
  const std::string prefix_;
  std::timed_mutex listing_mutex_;
  Clock::time_point attempt_time_;  // Guarded by listing_mutex_.
  std::mutex mutex_;                // Guards the members below, which only the holder of listing_mutex_ changes.
  std::shared_ptr<const TokenTable> tokens_ = std::make_shared<TokenTable>();
  Clock::time_point listing_time_ = Clock::time_point::min();
};

}  // namespace exactsplit
